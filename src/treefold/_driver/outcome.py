"""A future that the event loop can share with a thread that Ctrl-C may interrupt."""

import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, Future
from typing import Any, TypeVar

from treefold._system.waiting import Latch

Result = TypeVar("Result")


class _Guard(type(threading.RLock())):  # type: ignore[misc]
    """In the place of a future's condition. It is entered and left in C, so an interrupt cannot leave it taken."""

    notify_all: Callable[[], None]


class Outcome(Future[Result]):
    """Looking at it, or waiting for it, takes no lock."""

    def __init__(self) -> None:
        super().__init__()
        self._ended, guard = Latch(), _Guard()
        self._condition, guard.notify_all = guard, self._ended.set

    def done(self) -> bool:
        return self._state not in ("PENDING", "RUNNING")

    def cancelled(self) -> bool:
        return self._state.startswith("CANCELLED")

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not (self.done() or self._ended.wait(timeout)):
            raise TimeoutError
        if self.cancelled():
            raise CancelledError
        return self._exception

    def result(self, timeout: float | None = None) -> Result:
        try:
            if self.exception(timeout) is not None:  # an exception can be false, as one with a length of 0 is
                raise self._exception  # type: ignore[misc]
            return self._result  # type: ignore[return-value]
        finally:
            del self  # or the traceback would make a cycle

    def settle(self, work: Callable[..., Result], *arguments: Any) -> None:
        """With what `work` gives or raises."""
        try:
            self.set_result(work(*arguments))
        except BaseException as error:
            self.set_exception(error)
