"""The context variables under which a worker made a log record, since the caller's filters and formats read them."""

import contextlib
import functools
import sys
import types
from contextvars import Context, ContextVar, copy_context
from typing import Any

from treefold._report.log_records import dumped, loaded
from treefold._shipping.pack.identity import globals_of

Captured = list[tuple[str, str, bytes]]


def capture() -> Captured:
    """Those that are globals of a module."""
    found: Captured = []
    for variable, value in copy_context().items():
        if (homes := _homes_of(variable)) and (data := dumped(value)):
            found += ((*home, data) for home in homes)
    return found


def made_of(captured: Captured) -> Context:
    context = Context()
    for module, name, data in captured:
        if type(variable := _globals_of(sys.modules.get(module)).get(name)) is ContextVar:
            with contextlib.suppress(Exception):
                context.run(variable.set, loaded(data))
    return context


@functools.lru_cache(maxsize=256)
def _homes_of(variable: ContextVar[Any]) -> list[tuple[str, str]]:
    """Each module that has it, with its name there."""
    spaces = ((at, _globals_of(module).copy()) for at, module in sys.modules.copy().items())
    homes = ((at, name) for at, space in spaces for name, held in space.items() if held is variable)
    return [(at, name) for at, name in homes if not at.startswith("treefold.")]


def _globals_of(module: object) -> dict[str, Any]:
    """`vars` would load a lazy module, and make a worker fetch all of the caller's globals."""
    return globals_of(module) if issubclass(type(module), types.ModuleType) else {}
