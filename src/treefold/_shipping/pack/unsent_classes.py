"""The user's classes that no code of a job's reaches. A library may still hand one over, as from a registry.

The caller describes them. A worker fetches each that a library holds, unless its import's has the same description.
"""

import sys
import types
from collections.abc import Container, Iterable
from typing import Any

from treefold._python.objects import TEXTS
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.members import is_users_member
from treefold._shipping.pack.packages import is_user_module

Descriptions = dict[tuple[str, str], str]
"""By module and global."""
_MOST_PARTS = 2000
_PLAIN = (int, float, complex, bool, str, bytes, type(None))


def describe_unsent(modules: Iterable[str], sent: Container[type]) -> Descriptions:
    return {
        (module, name): describe_class(value)
        for module in sorted(filter(is_user_module, modules))
        for name, value in list(globals_of(sys.modules[module]).items())
        if issubclass(type(value), type) and value.__module__ == module and value not in sent
    }


def describe_class(kind: type) -> str:
    """Its members, as text that another process can compare. It is empty if they are many, or not all plain."""
    words, parts = [], _members_of(kind)
    for part in parts:  # The list grows.
        word, inner = _opened(part, kind)
        if inner is None or len(parts) + len(inner) > _MOST_PARTS:
            return ""
        words.append(f"{word}:{len(inner)}")
        parts += inner
    return f"({' '.join(words)})"


def _members_of(kind: type) -> list[Any]:
    return [part for each in list(vars(kind).items()) if is_users_member(kind, *each) for part in each]


def _opened(part: Any, outermost: type) -> tuple[str, Any]:
    if (kind := type(part)) in TEXTS and len(part) > _MOST_PARTS:
        return "", None
    if kind in _PLAIN:
        return hex(part) if kind is int else ascii(part), ()
    if kind in (tuple, list, dict):
        return kind.__name__, part.items() if kind is dict else part
    if kind in (staticmethod, classmethod):
        return kind.__name__, [part.__func__]
    if kind is property:
        return kind.__name__, [part.fget, part.fset]
    if kind is types.FunctionType:
        code = part.__code__
        is_closed = {*code.co_freevars} <= {"__class__"}
        return f"{code.co_qualname}@{code.co_firstlineno}", [part.__defaults__, part.__kwdefaults__] * is_closed or None
    if issubclass(kind, type):
        is_nested = part.__qualname__.startswith(f"{outermost.__qualname__}.")
        return f"{part.__module__}.{part.__qualname__}", _members_of(part) if is_nested else ()
    return "", None
