"""Names a cached call alike in every worker and job. Two calls that it cannot tell apart count as one."""

import dataclasses
import enum
import hashlib
from pathlib import PurePath
from typing import Any

from treefold._guards.checks.fills import as_compared
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS
from treefold._shipping.pack.lazy_fields import cached_properties
from treefold._shipping.pack.packages import is_library_module
from treefold._system.file_changes import SetUpCall

_DEEPEST, _MOST_PARTS = 4, 32


def describe(function: str, arguments: tuple[Any, ...]) -> SetUpCall:
    if not arguments:
        return SetUpCall(function)
    texts = (ascii(_plain(arguments, _DEEPEST, with_fields=each)) for each in (False, True))
    return SetUpCall(function, *(hashlib.blake2b(each.encode(), digest_size=16).digest() for each in texts))


def _plain(value: Any, depth: int, *, with_fields: bool) -> object:
    kind: Any = type(value)
    if kind in ATOMS or issubclass(kind, PurePath):
        return hex(value) if type(value := as_compared(value)) is int else value  # A long one has no repr.
    if issubclass(kind, enum.Enum):
        return value.name
    if not depth:
        return None
    parts: Any = ()
    if issubclass(kind, tuple):
        parts = tuple.__getitem__(value, slice(_MOST_PARTS))
    elif with_fields and not is_library_module(kind.__module__):
        held = attributes(value)
        parts = [held[name] for name in sorted(held.keys() - cached_properties(kind).keys(), key=str)[:_MOST_PARTS]]
    elif (how := vars(kind).get("__dataclass_params__")) and how.frozen and how.eq:
        parts = [attributes(value).get(each.name) for each in dataclasses.fields(kind) if each.compare]
    return [_plain(each, depth - 1, with_fields=with_fields) for each in parts]
