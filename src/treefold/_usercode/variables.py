"""The names that a user would give to the things a function captures, for error messages."""

import functools
import types
from collections import deque
from collections.abc import Iterable, Iterator
from typing import Any

from treefold._usercode.sources import code_facts, is_library_module

_MOST_PARTS = 32
_MOST_VARIABLES = 500


def variables(roots: Iterable[tuple[str, Any]], with_globals: bool = True) -> Iterator[tuple[str, Any]]:
    """Take the user's functions and objects, and small containers, apart into named leaves."""
    pending = deque(roots)
    seen: dict[int, Any] = {}
    while pending:
        name, value = pending.popleft()
        if id(value) in seen:
            continue
        parts = _parts(name, value, with_globals) if len(seen) < _MOST_VARIABLES else None
        if parts is None:
            yield name, value
        else:
            seen[id(value)] = value
            pending.extend(parts)


def _parts(name: str, value: Any, with_globals: bool) -> list[tuple[str, Any]] | None:
    kind = type(value)
    if kind is types.FunctionType:
        return _captured(value, with_globals)
    if kind is types.MethodType:
        return [(name, value.__func__), ("self", value.__self__)]
    if kind is functools.partial:
        arguments = [(f"{name}.args[{index}]", part) for index, part in enumerate(value.args)]
        return [(name, value.func), *arguments, *value.keywords.items()]
    if kind in (list, tuple) and 0 < len(value) <= _MOST_PARTS:
        return [(f"{name}[{index}]", part) for index, part in enumerate(value)]
    if kind is dict and 0 < len(value) <= _MOST_PARTS:
        return [(f"{name}[{key!r}]", part) for key, part in value.items()]
    if kind is types.SimpleNamespace or _is_plain_user_object(value):
        return [(f"{name}.{key}", part) for key, part in vars(value).items()]
    return None


def _is_plain_user_object(value: Any) -> bool:
    kind = type(value)
    return (
        kind.__base__ is object
        and not is_library_module(kind.__module__)
        and not {"__getstate__", "__reduce__", "__reduce_ex__", "__slots__"} & vars(kind).keys()
    )


def _captured(function: types.FunctionType, with_globals: bool) -> list[tuple[str, Any]]:
    code, defaults = function.__code__, function.__defaults__ or ()
    if is_library_module(function.__globals__.get("__name__")) and not function.__closure__:
        return []
    found = list(zip(reversed(code.co_varnames[: code.co_argcount]), reversed(defaults), strict=False))
    found += (function.__kwdefaults__ or {}).items()
    found += [(f"{function.__name__}.{key}", value) for key, value in vars(function).items()]
    found += zip(code.co_freevars, closure_values(function), strict=True)
    if with_globals and not is_library_module(function.__globals__.get("__name__")):
        found += [
            (name, function.__globals__[name]) for name in code_facts(code).globals if name in function.__globals__
        ]
    return found


def closure_values(function: types.FunctionType) -> list[Any]:
    """A variable that has no value yet counts as None."""
    values = []
    for cell in function.__closure__ or ():
        try:
            values.append(cell.cell_contents)
        except ValueError:
            values.append(None)
    return values
