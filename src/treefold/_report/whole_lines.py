"""The script and treefold's thread write to the same streams. One `print` is several writes, so they take turns."""

import contextlib
import os
import select
import sys
import threading
import time
import types
import weakref
from collections.abc import Iterator
from typing import Any

from treefold._python.other_threads import make_safe_in_threads, modules_in
from treefold._report.log_handlers import is_the_console, is_the_processes_own

LONGEST_LINE_S = 5.0
"""If its thread waits for something, since that may be the job."""
LONGEST_BUSY_LINE_S = 100.0
"""If it is not seen to wait. It may yet be polling something that the job is to change."""
_A_PRINT_S = 0.05
STUCK_S = 3.0
"""A stream or a log handler that takes so long may want a lock that the script holds."""
_WAITING = {"threading", "selectors", "treefold._system.waiting", "treefold._driver.yielder"}
"""A thread that waits has its innermost frame in one of these."""
_WAITING_FOR_OUTPUT = {"treefold._driver.imap", "treefold._driver.printing"}
writing: Any = threading.RLock()
"""Held by treefold's thread while it is inside a stream, whose own lock a fork must not inherit taken."""


class _Turns:
    """Stands in for a stream's `write`. The script begins no line while workers' lines are being written."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._write = weakref.ref(stream), type(stream).write  # A cycle would keep a dropped file open.
        self.reset()

    def reset(self) -> None:
        self.open_lines: dict[int, float] = {}
        """When each began, by its thread."""
        self.polling: set[int] = set()
        self._workers_turn = threading.RLock()

    def __reduce__(self) -> Any:
        return getattr, (self._stream(), "write")

    def __call__(self, text: str, *arguments: Any, **options: Any) -> Any:
        if is_new := (thread := threading.get_ident()) not in self.open_lines:
            # It may hold a lock that the stream needs, so it does not wait for ever.
            while not (has_the_turn := self._workers_turn.acquire(timeout=STUCK_S)) and has_a_slow_reader():
                pass
            try:
                self.polling.discard(thread)
                self.open_lines[thread] = time.monotonic()
            finally:
                if has_the_turn:
                    self._workers_turn.release()
        try:
            return self._write(self._stream(), text, *arguments, **options)
        finally:
            # A progress bar never ends its line.
            if (text[-1] in "\r\n" or text[0] == "\r") if isinstance(text, str) and text else is_new:
                self.open_lines.pop(thread, None)

    @contextlib.contextmanager
    def between_lines(self) -> Iterator[None]:
        self.open_lines.pop(own := threading.get_ident(), None)
        while True:
            with self._workers_turn:
                while (lines := self.open_lines.copy()) and time.monotonic() < max(lines.values()) + _A_PRINT_S:
                    time.sleep(0.0002)
                if not lines:
                    try:
                        yield
                    finally:
                        self.open_lines.pop(own, None)
                    return
            for thread, began_at in lines.items():  # The script's other threads may print meanwhile.
                if self._is_overdue(thread, time.monotonic() - began_at) and self.open_lines.get(thread) == began_at:
                    self.open_lines.pop(thread, None)
            time.sleep(_A_PRINT_S / 5)

    def _is_overdue(self, thread: int, open_s: float) -> bool:
        modules = modules_in(thread)
        if not modules or (modules[0] in _WAITING and not _WAITING_FOR_OUTPUT.isdisjoint(modules)):
            return True
        return open_s > (LONGEST_LINE_S if modules[0] in _WAITING or thread in self.polling else LONGEST_BUSY_LINE_S)


_all: weakref.WeakSet[_Turns] = weakref.WeakSet()


def take_turns() -> None:
    """As a job starts. A loop's rows would follow a line that the script has left open, too."""
    for stream in (sys.stdout, sys.stderr):
        make_safe_in_threads(stream)
        is_plain = type(getattr(type(stream), "write", None)) in (types.FunctionType, types.MethodDescriptorType)
        if is_plain and (is_the_processes_own(stream) or not is_the_console(stream)):
            with contextlib.suppress(AttributeError, TypeError):  # It takes no attributes.
                if "write" not in (own := vars(stream)):
                    own["write"] = turns = _Turns(stream)
                    _all.add(turns)
    note_a_wait()


def _in_use() -> list[_Turns]:
    while True:
        with contextlib.suppress(RuntimeError):  # Another thread has added one.
            return [*_all]


def note_a_wait() -> None:
    """This thread will not end its line before a job has ended."""
    for turns in _in_use():
        turns.open_lines.pop(threading.get_ident(), None)


def note_a_poll() -> None:
    """This thread has asked whether a job is done."""
    for turns in _in_use():
        turns.polling |= turns.open_lines.keys() & {threading.get_ident()}


@contextlib.contextmanager
def between_lines(stream: Any) -> Iterator[None]:
    turns = getattr(stream, "write", None)
    with turns.between_lines() if isinstance(turns, _Turns) else contextlib.nullcontext(), writing:
        yield


def has_a_slow_reader() -> bool:
    return any(map(_is_full, (1, 2, sys.stdout, sys.stderr)))


def _is_full(stream: Any) -> bool:
    try:
        return not select.select([], [stream], [], 0)[1]
    except (AttributeError, OSError, TypeError, ValueError):  # It has no descriptor.
        return False


def _before_a_fork() -> None:
    while not writing.acquire(timeout=STUCK_S) and has_a_slow_reader():
        pass


def _after_a_fork() -> None:
    with contextlib.suppress(RuntimeError):  # It has gone ahead without.
        writing.release()


def _in_the_fork() -> None:
    _after_a_fork()
    if not writing._is_owned():
        writing._at_fork_reinit()
    for turns in _all:
        turns.reset()


os.register_at_fork(before=_before_a_fork, after_in_parent=_after_a_fork, after_in_child=_in_the_fork)
