"""In the tracer of a submitted script: the notes that one attempt leaves for the next, and its fence."""

import functools
import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

from treefold._engine.core.timings import PING_S, RETRY_S
from treefold._runs.record import Record
from treefold._runs.trails import Notes, encoded, notes_in
from treefold._stores.places.attempts import Attempt

_Answer = TypeVar("_Answer")
_BURST = 100
"""So many writes in a row get a note each, and then one for each `PING_S`. A note waits for the store."""


class Notebook:
    def __init__(self, record: Record, attempt: int) -> None:
        self._record, self._store, self._attempt = record, record.store / "files", Attempt(record.attempts, attempt)
        self.attempt, self.news = attempt, Notes()
        self.epoch = self.changes = 0
        """The script's place in its course. The first counts its calls, and the second its changes and jobs since."""
        self._serial, self._copies, self._checked_at = 0, 0, -math.inf
        self._due_at, self._has_a_timer = {False: -math.inf, True: -math.inf}, False
        self.lock = threading.Lock()
        """For all that goes into a note, since a timer writes those that have waited."""

    def earlier_notes(self) -> list[tuple[int, Notes]]:
        return self._surely(lambda: [*notes_in(self._store)])

    def add_to(self, attempt: int, notes: Notes) -> None:
        """What has been found out about an earlier one."""
        name = f"{attempt:06}-found-by-{self.attempt}"
        self._surely(lambda: self._store.put(name, encoded(notes)))

    def next_epoch(self) -> None:
        self.epoch, self.changes = self.epoch + 1, 0

    def write(self) -> bool:
        """Whether there was anything to write."""
        if has_news := self.news != Notes():
            self.news.progress = self.epoch, self.changes
            name, data = f"{self.attempt:06}-{self._serial:09}", encoded(self.news)
            self._surely(lambda: self._store.put(name, data))
            self.news, self._serial = Notes(), self._serial + 1
        return has_news

    def write_if_due(self, *, is_of_rows: bool = False) -> None:
        """A restart that comes while a note waits takes less back. Only one of rows stops it, so those count apart."""
        if (due_at := self._due_at[is_of_rows]) <= (now := time.monotonic()):
            self._due_at[is_of_rows] = max(due_at, now - _BURST * PING_S) + PING_S
            self.write_before_a_change()
        elif not self._has_a_timer:
            self._has_a_timer = True
            threading.Timer(PING_S, self._write_late).start()

    def _write_late(self) -> None:
        with self.lock:
            self._has_a_timer = False
            self.write_before_a_change()

    def write_before_a_change(self) -> None:
        if self.write():  # The fence follows the note, so that a successor either finds that or is found.
            self._checked_at = -math.inf
        self.yield_to_a_successor()

    def yield_to_a_successor(self) -> None:
        """A pause that lets one begin is longer than `PING_S`."""
        if time.monotonic() > self._checked_at + PING_S:
            self._checked_at = time.monotonic()
            if self._surely(self._attempt.is_superseded):
                os._exit(1)  # The kernel then kills all that it traces.

    def keep_a_copy(self, path: str, start: int, pieces: Iterator[bytes]) -> None:
        """This attempt may end before it has written those bytes again."""
        copy, self._copies = self._record.store / "cut" / f"{self.attempt}-{self._copies}", self._copies + 1
        for number, piece in enumerate(pieces):
            self._surely(functools.partial(copy.put, f"{number:06}", piece))
        self.announce(f"cutting {path} back to {start} bytes; a copy of the rest is in {copy}")

    def announce(self, change: str) -> None:
        self.yield_to_a_successor()
        os.write(2, os.fsencode(f"treefold: {change}\n"))

    def _surely(self, request: Callable[[], _Answer]) -> _Answer:
        """The script waits meanwhile."""
        has_said = False
        while True:
            try:
                return request()
            except OSError as error:
                if not has_said:
                    os.write(2, f"treefold: the script waits for its store: {error!a}\n".encode())
                has_said = True
                time.sleep(RETRY_S)
