"""The script and treefold's thread write to the same streams. One `print` is several writes, so they take turns."""

import contextlib
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from typing import Any

LONGEST_LINE_S = 5.0
"""The script may leave a line open until the job has ended, as with `print("stacking", end="")`."""
writing = threading.RLock()
"""Held by treefold's thread while it is inside a stream, whose own lock a fork must not inherit taken."""


class _Turns:
    """Stands in for a stream's `write`. The script begins no line while workers' lines are being written."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._write = weakref.ref(stream), type(stream).write  # A cycle would keep a dropped file open.
        self.reset()

    def reset(self) -> None:
        self._line_began_at: float | None = None
        self._workers_turn = threading.RLock()

    def __call__(self, text: str) -> Any:
        # It may hold a lock that the stream needs, so it does not wait for ever.
        has_waited = self._line_began_at is None and self._workers_turn.acquire(timeout=LONGEST_LINE_S)
        try:
            began_at, self._line_began_at = self._line_began_at, self._line_began_at or time.monotonic()
        finally:
            if has_waited:
                self._workers_turn.release()
        try:
            return self._write(self._stream(), text)
        finally:
            if not (isinstance(text, str) and text):
                self._line_began_at = began_at
            elif text[-1] in "\r\n" or text[0] == "\r":  # A progress bar never ends its line.
                self._line_began_at = None

    @contextlib.contextmanager
    def between_lines(self) -> Iterator[None]:
        with self._workers_turn:
            while (began_at := self._line_began_at) and time.monotonic() < began_at + LONGEST_LINE_S:
                time.sleep(0.0002)
            try:
                yield
            finally:
                self._line_began_at = self._line_began_at and began_at

    def waive(self) -> None:
        self._line_began_at = None


_all: weakref.WeakSet[_Turns] = weakref.WeakSet()


def take_turns() -> None:
    """As a job starts. A loop's rows would follow a line that the script has left open, too."""
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, TypeError):  # It takes no attributes.
            if "write" not in vars(stream) and type(stream).__module__ == "_io":
                stream.write = turns = _Turns(stream)  # type: ignore[method-assign]
                _all.add(turns)
            elif isinstance(known := vars(stream).get("write"), _Turns):
                known.waive()


@contextlib.contextmanager
def between_lines(stream: Any) -> Iterator[None]:
    turns = getattr(stream, "write", None)
    with turns.between_lines() if isinstance(turns, _Turns) else contextlib.nullcontext(), writing:
        yield


def _after_a_fork() -> None:
    writing.release()
    for turns in _all:
        turns.reset()


os.register_at_fork(before=writing.acquire, after_in_parent=writing.release, after_in_child=_after_a_fork)
