"""A run in its store. Starts and the end share one row of numbers, so one create-only write settles every race."""

import contextlib
import itertools
import os
from collections.abc import Iterator
from typing import Self

import msgspec
from blake3 import blake3
from msgspec import Struct

from treefold._engine.wire.run_messages import RunRow, RunState
from treefold._stores.places.attempts import Attempt
from treefold._stores.places.opening import open_store
from treefold._stores.places.store import Store

MOST_LOG_BYTES = 4 << 20
Position = tuple[int, int]
"""In the logs: an attempt, and one of its pieces."""


class Submission(Struct):
    argv: list[bytes]
    path: bytes
    text: bytes
    folder: bytes
    umask: int
    owner: str
    submitted_at: float


class Started(Struct, tag=True):
    host: str
    processor: str
    saves: str
    """A digest of those that it found."""


class Ended(Struct, tag=True):
    state: RunState
    exit_status: int
    reason: str = ""


def stopped(reason: str) -> Ended:
    return Ended("stopped", 1, reason.encode(errors="replace").decode())


class Record:
    def __init__(self, place: str, run: str, digest: str = "") -> None:
        """It raises `FileNotFoundError` if the store has no such run."""
        self.place, self.id = place, run
        self.store: Store = open_store(place) / run
        data = self.store.get("submission")
        self.digest = blake3(data).hexdigest()
        if digest not in ("", self.digest):
            raise ValueError(f"{self.store}/submission is not what was submitted")
        self.submission = msgspec.msgpack.decode(data, type=Submission)
        self.attempts, self.calls = self.store / "attempts", self.store / "calls"

    @classmethod
    def create(cls, place: str, submission: Submission) -> Self:
        store, data = open_store(place), msgspec.msgpack.encode(submission)
        while not (store / (run := f"run-{os.urandom(6).hex()}")).create("submission", data):
            pass
        return cls(place, run)

    def latest(self) -> Attempt:
        return Attempt.latest(self.attempts)

    def step(self, number: int) -> Started | Ended | None:
        if number < 1:
            return None
        step: Started | Ended = msgspec.json.decode(Attempt(self.attempts, number).record(), type=Started | Ended)
        return step

    def follow(self, attempt: Attempt, step: Started | Ended) -> Attempt | None:
        """Unless something else has followed that one."""
        return attempt.succeed(msgspec.json.encode(step))

    def end(self, ended: Ended) -> None:
        """Whoever drives it, unless it has ended."""
        while not isinstance(self.step((latest := self.latest()).number), Ended):
            self.follow(latest, ended)

    def row(self, *, with_space: bool = False) -> RunRow:
        given, number = self.submission, self.latest().number
        row = RunRow(self.id, os.path.basename(given.path), given.owner, given.submitted_at)
        if isinstance(step := self.step(number), Ended):
            row.state, row.exit_status, row.reason = step.state, step.exit_status, step.reason
            step = self.step(number := number - 1)
        elif step:
            row.state = "running"
        row.attempt, row.host = number, step.host if isinstance(step, Started) else ""
        row.saved_bytes = self.saved_bytes() if with_space else 0
        return row

    # Saves

    def saved_bytes(self) -> int:
        return sum(nbytes for _, nbytes in _files_below(self.calls))

    def digest_of_saves(self) -> str:
        """Values are named by their checksums, so a replay that saves them again changes nothing."""
        values = {(path[0], path[-1]) for path, _ in _files_below(self.calls) if path[-1].endswith(".value")}
        return blake3(repr(sorted(values)).encode()).hexdigest(16)

    def close(self, row: RunRow) -> None:
        """Once it has ended. It may be repeated, as for a driver that has woken since."""
        # A restart may have failed only for what an earlier attempt had left.
        if not (row.state == "stopped" or (row.state == "failed" and row.attempt > 1)):
            # Only a run that has finished has surely written again the rows that a restart cut off.
            for name in ("calls", "files", "beats", *["cut"] * (row.state == "finished")):
                with contextlib.suppress(OSError):  # That driver is still writing, and will come here too.
                    (self.store / name).clear()
        self.store.put("closed", b"")

    @property
    def is_closed(self) -> bool:
        return bool(self.store.stat("closed"))

    # Signs of life, for those who cannot hear the driver

    def beat(self, attempt: int) -> None:
        self.store.put(f"beats/{attempt}", os.urandom(8))

    def last_beat(self, attempt: int) -> bytes:
        with contextlib.suppress(FileNotFoundError):
            return self.store.get(f"beats/{attempt}")
        return b""

    # Logs

    def add_to_log(self, position: Position, text: bytes) -> None:
        self.store.put("logs/{}/{:06}".format(*position), text)

    def read_log(self, position: Position, last_attempt: int) -> tuple[bytes, Position]:
        """What follows that position, or its first few megabytes, and where to go on."""
        text, (attempt, first) = b"", position
        for piece in itertools.count(first):
            if len(text) >= MOST_LOG_BYTES:
                break
            try:
                text += self.store.get(f"logs/{attempt}/{piece:06}")
            except FileNotFoundError:
                if text or attempt >= last_attempt:
                    break
                return self.read_log((attempt + 1, 0), last_attempt)
        return text, (attempt, piece)


def _files_below(store: Store, *path: str) -> Iterator[tuple[tuple[str, ...], int]]:
    files, folders = store.list()
    yield from (((*path, name), stat.nbytes) for name, stat in files.items())
    for name in folders:
        yield from _files_below(store / name, *path, name)
