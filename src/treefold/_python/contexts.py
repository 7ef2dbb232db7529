"""`contextlib.contextmanager` for blocks that run the user's code.

The standard one assigns to the traceback of an exception that passes through it, and a frozen dataclass forbids that.
"""

import functools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from types import TracebackType
from typing import Any, ParamSpec

_Arguments = ParamSpec("_Arguments")


def around_users_code(
    steps: Callable[_Arguments, Iterator[None]],
) -> Callable[_Arguments, AbstractContextManager[None]]:
    @functools.wraps(steps)
    def make(*arguments: _Arguments.args, **keywords: _Arguments.kwargs) -> _Context:
        return _Context(steps(*arguments, **keywords))

    return make


class _Context:
    def __init__(self, steps: Any) -> None:
        self._steps = steps

    def __enter__(self) -> None:
        next(self._steps)

    def __exit__(self, _: object, error: BaseException | None, traceback: TracebackType | None) -> bool:
        if error is None:
            return bool(next(self._steps, False))
        try:
            self._steps.throw(error)
        except BaseException as raised:
            # A generator turns a StopIteration that leaves it into a RuntimeError.
            if raised is error or (isinstance(error, StopIteration) and raised.__cause__ is error):
                BaseException.with_traceback(error, traceback)
                return False
            if not isinstance(raised, StopIteration):
                raise
        return True
