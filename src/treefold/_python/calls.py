"""Which code really runs in a call, whatever leads to it."""

import os
import sys
import types
from collections.abc import Callable
from typing import Any, Protocol, TypeVar

Result = TypeVar("Result")
_READS_A_VARIABLE = type(os.environ).__getitem__.__code__


class Watcher(Protocol):
    def code(self, code: types.CodeType, namespace: dict[str, Any], arguments: list[Any]) -> None:
        """As each first runs. The arguments include what it captures."""

    def builtin(self, function: Any) -> None:
        """Those that an import calls are left out."""

    def variable(self, name: Any) -> None:
        """One of the environment's is read."""


def run_watched(function: Callable[[], Result], watcher: Watcher) -> Result:
    def see(frame: types.FrameType, event: str, called: Any) -> None:
        code = frame.f_code
        if event == "c_call" and not code.co_filename.startswith("<frozen importlib"):
            watcher.builtin(called)
        elif event == "call" and code is _READS_A_VARIABLE:
            watcher.variable(frame.f_locals["key"])
        elif event == "call" and id(code) not in seen:
            seen[id(code)] = code
            watcher.code(code, frame.f_globals, [*frame.f_locals.values()])

    seen: dict[int, types.CodeType] = {}
    before = sys.getprofile()
    sys.setprofile(see)
    try:
        return function()
    finally:
        sys.setprofile(before)


class FunctionsRun:
    """Those that begin in this thread while it is entered. It sees none under a debugger, whose hook it leaves."""

    def __init__(self) -> None:
        self._codes: set[int] = set()

    def __enter__(self) -> None:
        if sys.gettrace() is None:
            sys.settrace(self._see)

    def __exit__(self, *_: object) -> None:
        if sys.gettrace() == self._see:
            sys.settrace(None)

    def _see(self, frame: types.FrameType, event: str, argument: Any) -> None:
        self._codes.add(id(frame.f_code))

    def __contains__(self, function: Any) -> bool:
        return id(getattr(function, "__code__", None)) in self._codes
