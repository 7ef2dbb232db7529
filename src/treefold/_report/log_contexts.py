"""The context variables under which a worker made a log record, since the caller's filters and formats read them."""

import contextlib
import functools
import json
import sys
import types
from collections.abc import Iterator
from contextvars import ContextVar, copy_context
from typing import Any

import numpy as np

_MOST_PARTS, _LONGEST_TEXT = 64, 4096


def capture() -> str:
    """Those that are globals of a module, and hold a little plain data."""
    found: list[tuple[str, str, Any]] = []
    for variable, value in copy_context().items():
        if _is_plain(plain := value.item() if isinstance(value, np.number | np.str_) else value):
            found += ((*home, plain) for home in _homes_of(variable))
    return json.dumps(found)


@contextlib.contextmanager
def in_force(captured: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for module, name, value in json.loads(captured):
            if type(variable := _globals_of(sys.modules.get(module)).get(name)) is ContextVar:
                stack.callback(variable.reset, variable.set(value))
        yield


def _is_plain(value: Any) -> bool:
    """Whether it comes out of JSON as it went in."""
    if type(value) is dict and len(value) <= _MOST_PARTS:
        return all(type(key) is str and _is_an_atom(part) for key, part in value.items())
    return _is_an_atom(value)


def _is_an_atom(value: Any) -> bool:
    return value is None or type(value) in (int, float, bool) or (type(value) is str and len(value) <= _LONGEST_TEXT)


@functools.lru_cache(maxsize=256)
def _homes_of(variable: ContextVar[Any]) -> list[tuple[str, str]]:
    """Each module that has it, with its name there."""
    spaces = ((at, _globals_of(module).copy()) for at, module in sys.modules.copy().items())
    homes = ((at, name) for at, space in spaces for name, held in space.items() if held is variable)
    return [(at, name) for at, name in homes if not at.startswith(("treefold.", "__"))]


def _globals_of(module: object) -> dict[str, Any]:
    """`vars` would load a lazy module."""
    return object.__getattribute__(module, "__dict__") if issubclass(type(module), types.ModuleType) else {}
