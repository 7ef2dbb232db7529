"""Ways to wait for a thread that Ctrl-C may interrupt at any instruction.

`threading`'s events and conditions, and so futures, are written in Python, and an interrupt can leave them locked.
"""

import contextlib
import os
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from math import inf

_SIGNALS_S = 0.1


def seconds_until(deadline: float | None) -> float | None:
    return None if deadline is None else min(max(deadline - time.monotonic(), 0.0), threading.TIMEOUT_MAX)


def renew_after_fork(owner: object, name: str, make: Callable[[], object] = threading.RLock) -> None:
    """For a lock that lasts as long as the process. A child does not have the thread that may be holding it."""
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=lambda: setattr(owner, name, make()))


def longest_nap_s() -> float:
    """A wait sleeps through a signal that comes as it begins, or that another thread receives."""
    runs_handlers = threading.get_ident() == threading.main_thread().ident
    return _SIGNALS_S if runs_handlers else threading.TIMEOUT_MAX


class Latch:
    """An event that is set once."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: set[threading.Lock] = set()

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            with contextlib.suppress(RuntimeError):  # it has been set before
                waiter.release()

    def wait(self, timeout: float | None = None) -> bool:
        deadline = time.monotonic() + (inf if timeout is None else timeout)
        # Not a queue, which on Python 3.11 waits for ever if its time runs out in a signal's handler.
        (waiter := threading.Lock()).acquire()
        try:
            self._waiters.add(waiter)
            while not self.is_set and (left_s := deadline - time.monotonic()) > 0:
                waiter.acquire(timeout=min(left_s, longest_nap_s()))
        finally:
            self._waiters.discard(waiter)
        return self.is_set


class Readers:
    """The threads that are reading a caller's memory, which it may free as soon as its call is over."""

    def __init__(self) -> None:
        self._is_closed = False
        self._inside: set[Latch] = set()

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """It raises ConnectionAbortedError once the call is over."""
        self._inside.add(left := Latch())
        try:
            if self._is_closed:
                raise ConnectionAbortedError("the call is over")
            yield
        except OSError as error:
            traceback.clear_frames(error.__traceback__)  # they hold views of the memory
            raise
        finally:
            self._inside.discard(left)
            left.set()

    def close(self) -> None:
        """Let no more in, and wait for those that are."""
        self._is_closed = True
        for left in self._inside.copy():
            left.wait()
