"""Ways to wait for a thread that Ctrl-C may interrupt at any instruction.

`threading`'s events and conditions, and so futures, are written in Python, and an interrupt can leave them locked.
"""

import contextlib
import os
import queue
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from math import inf
from typing import TypeVar

Value = TypeVar("Value")
_SIGNALS_S = 0.1


def seconds_until(deadline: float | None) -> float | None:
    return None if deadline is None else min(max(deadline - time.monotonic(), 0.0), threading.TIMEOUT_MAX)


def renew_after_fork(owner: object, name: str, make: Callable[[], object] = threading.RLock) -> None:
    """For a lock that lasts as long as the process. A child does not have the thread that may be holding it."""
    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=lambda: setattr(owner, name, make()))


def take(source: queue.SimpleQueue[Value], timeout: float | None = None) -> Value:
    """As its `get`, which sleeps through a signal that comes as it begins to wait, or that another thread receives."""
    if threading.get_ident() != threading.main_thread().ident:  # only that one runs handlers
        return source.get(timeout=timeout)
    deadline = time.monotonic() + (inf if timeout is None else timeout)
    while (left_s := deadline - time.monotonic()) > _SIGNALS_S:
        try:
            return source.get(timeout=_SIGNALS_S)
        except queue.Empty:  # `suppress` would run the handler, and Ctrl-C's traceback would begin with this
            continue
    return source.get(timeout=max(left_s, 0))


class Latch:
    """An event that is set once."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, timeout: float | None = None) -> bool:
        waiter = queue.SimpleQueue[None]()
        try:
            self._waiters.add(waiter)
            if not self.is_set:
                with contextlib.suppress(queue.Empty):
                    take(waiter, timeout and max(timeout, 0))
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
