"""A run in its store. Starts and the end share one row of numbers, so one create-only write settles every race."""

import contextlib
import errno
import itertools
import os
import re
import socket
import time
from typing import Self

import msgspec
from blake3 import blake3
from msgspec import Struct

from treefold._engine.wire.run_messages import RunRow, RunState
from treefold._stores.places.attempts import Attempt
from treefold._stores.places.opening import open_store
from treefold._stores.places.store import Store
from treefold._system.accounts import account_name

MOST_LOG_BYTES = 4 << 20
Position = tuple[int, int]
"""In the logs: an attempt, and one of its pieces."""
Reach = tuple[int, ...]
"""How far an attempt has got, by each of a few counts."""
_FULL, _STILL_S = "beats/full", 30.0
_NO_ROOM = errno.ENOSPC, errno.EDQUOT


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
    reach: Reach = (0, 0, 0)
    """For each count, the furthest of the earlier attempts'."""


class Ended(Struct, tag=True):
    state: RunState
    exit_status: int
    reason: str = ""


def stopped(reason: str) -> Ended:
    return Ended("stopped", 1, reason.encode(errors="replace").decode())


def who() -> str:
    return f"{account_name(os.geteuid())}@{socket.gethostname()}"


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
        if not (data := Attempt(self.attempts, number).record()):
            return Ended("cancelled", 130, "while its store was full")
        step: Started | Ended = msgspec.json.decode(data, type=Started | Ended)
        return step

    def follow(self, attempt: Attempt, step: Started | Ended) -> Attempt | None:
        """Unless something else has followed that one."""
        return attempt.succeed(msgspec.json.encode(step))

    def cancel(self, how: str) -> None:
        """Whoever drives it, unless it has ended."""
        while not isinstance(self.step((latest := self.latest()).number), Ended):
            try:
                self.follow(latest, Ended("cancelled", 130, how))
            except OSError as error:
                if error.errno not in _NO_ROOM:
                    raise
                latest.succeed(b"")  # An empty file takes no room.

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
        return _bytes_below(self.calls)

    def close(self, row: RunRow) -> None:
        """Once it has ended. It may be repeated, as for a driver that has woken since."""
        if row.state in ("finished", "cancelled"):
            # Only a run that has finished has surely written again the rows that a restart cut off.
            for name in ("calls", "files", "beats", *["cut"] * (row.state == "finished")):
                with contextlib.suppress(OSError):  # That driver is still writing, and will come here too.
                    (self.store / name).clear()
        self.store.put("closed", b"")

    @property
    def is_closed(self) -> bool:
        return bool(self.store.stat("closed"))

    # Signs of life, for those who cannot hear the driver

    def beat(self, attempt: int, reach: Reach) -> None:
        try:
            self.store.put(f"beats/{attempt}", "{} {} {} {}".format(*reach, os.urandom(8).hex()).encode())
        except OSError as error:
            if error.errno in _NO_ROOM:
                self.store.put(_FULL, b"")
            raise

    def reach_of(self, attempt: int) -> Reach:
        found = re.match(rb"(\d+) (\d+) (\d+) ", self.last_beat(attempt))
        return tuple(map(int, found.groups())) if found else (0, 0, 0)

    def why_it_waits(self, attempt: int) -> str:
        """As far as the store shows. It only words a message, so clocks may differ."""
        beat, full = self.store.stat(f"beats/{attempt}"), self.store.stat(_FULL)
        if full and not (beat and beat.written_at > full.written_at):
            return "its store has no space left"
        if beat and beat.written_at < time.time() - _STILL_S:
            return (
                f"its driver has not reached the store since {time.strftime('%F %R', time.localtime(beat.written_at))}."
                " It may be queued, lost or cut off, or the credentials of its submission may have expired"
            )
        return ""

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


def _bytes_below(store: Store) -> int:
    files, folders = store.list()
    return sum(stat.nbytes for stat in files.values()) + sum(_bytes_below(store / name) for name in folders)
