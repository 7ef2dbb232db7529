"""The state of the calling thread at a call, for the threads that pickle and unpickle on its behalf later."""

import contextvars
import decimal
import os
import threading
from collections.abc import Callable
from typing import Any, TypeVar

Result = TypeVar("Result")
InThread = Callable[[Callable[[], Any]], Any]
"""Calls a function in some thread, and gives its value."""

_current: contextvars.ContextVar["Moment | None"] = contextvars.ContextVar("moment", default=None)


class Moment:
    def __init__(self, in_callers_thread: InThread | None = None) -> None:
        """`in_callers_thread` is for a caller that waits."""
        self.environment, self._in_callers_thread = live_environment().copy(), in_callers_thread
        self._thread, self._context = threading.get_ident(), contextvars.copy_context()
        self._context.run(decimal.setcontext, decimal.getcontext().copy())

    def run(self, function: Callable[..., Result], *arguments: Any) -> Result:
        def inside() -> Result:
            self.enter()
            return function(*arguments)

        return contextvars.Context().run(inside)

    def enter(self) -> None:
        """For the rest of this thread's life."""
        for variable, value in self._context.items():
            variable.set(value)
        _current.set(self)


def environment() -> dict[bytes, bytes]:
    """The variables as they were at the call that this thread works for, or else as they are."""
    return moment.environment if (moment := _current.get()) else live_environment()


def live_environment() -> dict[bytes, bytes]:
    return os.environ._data  # type: ignore[attr-defined, no-any-return]  # os.environ decodes every entry.


def is_callers_thread() -> bool:
    return not (moment := _current.get()) or moment._thread == threading.get_ident()


def held_by(local: threading.local) -> dict[str, Any]:
    """What the calling thread has in it, which no other can read."""
    moment = _current.get()
    if moment and moment._in_callers_thread and moment._thread != threading.get_ident():
        return dict(moment._in_callers_thread(lambda: vars(local)))
    return vars(local)
