"""Cuts the accidental references that would keep a finished job's inputs mapped, and so cost a warm worker.

Many libraries keep an ImportError that they caught while loading. Its traceback keeps every frame that led to the
import, and those keep `fn` and all that it captures.
"""

import contextlib
import gc
import inspect
import types
from collections.abc import Callable, Iterable
from typing import Any

from treefold._usercode.reach import home_of
from treefold._usercode.variables import closure_values

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def clear_finished_frames() -> None:
    for obj in gc.get_objects():
        if type(obj) is types.FrameType and not obj.f_code.co_flags & _RESUMABLE:
            with contextlib.suppress(RuntimeError):  # it is still running
                obj.clear()


def cut_captures(functions: Iterable[types.FunctionType], holds_an_input: Callable[[Any], bool]) -> None:
    """`functions` are the job's own copies, which a cleared frame or a cache may still refer to."""
    for function in functions:
        for cell, value in zip(function.__closure__ or (), closure_values(function), strict=True):
            if holds_an_input(value):
                del cell.cell_contents
        if holds_an_input((function.__defaults__, function.__kwdefaults__)):
            function.__defaults__ = function.__kwdefaults__ = None
        if home_of(function) is None:
            for name, value in list(function.__globals__.items()):
                if (
                    name != "__builtins__"
                    and not isinstance(value, types.FunctionType | type)
                    and holds_an_input(value)
                ):
                    del function.__globals__[name]
