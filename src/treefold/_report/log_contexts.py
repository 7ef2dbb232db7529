"""The context variables and thread-local data under which a worker made a log record, for the caller's filters."""

import contextlib
import functools
import sys
import threading
import types
from collections.abc import Callable
from contextvars import Context, ContextVar, copy_context
from typing import Any

from treefold._report.log_records import dumped, loaded
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.packages import is_library_module

Captured = list[tuple[str, str, bytes]]


def capture() -> Captured:
    """Those that are globals of a module."""
    found: Captured = []
    for variable, value in copy_context().items():
        if (homes := _homes_of(variable)) and (data := dumped(value)):
            found += ((*home, data) for home in homes)
    for module, name in _thread_locals(len(sys.modules)):
        held = getattr(_globals_of(sys.modules.get(module)).get(name), "__dict__", {})
        found += ((module, f"{name}.{key}", data) for key, value in held.items() if (data := dumped(value)))
    return found


def run_in(captured: Captured, handle: Callable[..., object], *arguments: Any) -> None:
    context = Context()
    with contextlib.ExitStack() as stack:
        for module, place, data in captured:
            name, _, key = place.partition(".")
            with contextlib.suppress(Exception):
                if type(variable := _globals_of(sys.modules.get(module)).get(name)) is ContextVar:
                    context.run(variable.set, loaded(data))
                elif isinstance(variable, threading.local):
                    stack.callback((held := vars(variable)).update, held.copy())
                    stack.callback(held.clear)
                    held[key] = loaded(data)
        context.run(handle, *arguments)


@functools.lru_cache(maxsize=1)
def _thread_locals(module_count: int) -> list[tuple[str, str]]:
    """The user's, each with its module."""
    spaces = ((at, _globals_of(sys.modules.get(at)).copy()) for at in [*sys.modules] if not is_library_module(at))
    return [(at, name) for at, space in spaces for name, it in space.items() if issubclass(type(it), threading.local)]


@functools.lru_cache(maxsize=256)
def _homes_of(variable: ContextVar[Any]) -> list[tuple[str, str]]:
    """Each module that has it, with its name there."""
    spaces = ((at, _globals_of(module).copy()) for at, module in sys.modules.copy().items())
    homes = ((at, name) for at, space in spaces for name, held in space.items() if held is variable)
    return [(at, name) for at, name in homes if not at.startswith("treefold.")]


def _globals_of(module: object) -> dict[str, Any]:
    """`vars` would load a lazy module, and make a worker fetch all of the caller's globals."""
    return globals_of(module) if issubclass(type(module), types.ModuleType) else {}
