"""Most calls of a cached function that touches no file are not followed. One is from its first change of Python's."""

import contextlib
import os
import threading
from collections.abc import Callable
from types import TracebackType
from typing import Any

from treefold._shipping.loading.other_files import this_thread
from treefold._system.lifetimes import Lifetime, State


class _Innermost(threading.local, State):
    lifetime = Lifetime.WORKER
    call: "UnfollowedCall | None" = None


_innermost = _Innermost()
os.register_at_fork(after_in_child=lambda: setattr(_innermost, "call", None))


class UnfollowedCall:
    def __init__(self, following: Callable[[], contextlib.AbstractContextManager[None]]) -> None:
        self._following = following
        self._begun: contextlib.AbstractContextManager[None] | None = None

    def __enter__(self) -> None:
        self._outer, _innermost.call = _innermost.call, self

    def __exit__(self, kind: Any, error: BaseException | None, trace: TracebackType | None) -> None:
        try:
            if self._begun:
                self._begun.__exit__(kind, error, trace)
        finally:
            _innermost.call = self._outer

    def follow(self) -> None:
        _innermost.call = None
        try:
            (following := self._following()).__enter__()
        except BaseException:  # The change is not made, and nor is the next.
            _innermost.call = self
            raise
        self._begun = following


def follow_it_now() -> None:
    """The call that this thread is in, if any."""
    if _innermost.call and not this_thread.is_unnoticed:
        _innermost.call.follow()
