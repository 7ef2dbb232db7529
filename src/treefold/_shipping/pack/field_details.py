"""What the fields of a module's class say beyond their names. A dataclass's travels, and limits are compared."""

import copy
import dataclasses
import enum
import re
import types
import typing
from typing import Any

import numpy as np

from treefold._libraries.pydantic import VALIDATORS
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS
from treefold._shipping.pack.model_defaults import is_plain
from treefold._shipping.pack.packages import top_of

_Details = dict[str, tuple[list[Any], dict[Any, Any]]]
"""By field: its default in a list, if that travels, and the entries of its metadata that do."""
_DEEPEST = 12


def details_of(kind: type) -> _Details:
    details = {}
    for name, field in _fields_of(kind).items():
        default = [field.default] * _is_data(field.default)
        metadata = {key: each for key, each in field.metadata.items() if _travels(key, each)}
        if default or metadata:
            details[name] = default, metadata
    return details


def set_details(kind: type, callers: _Details) -> None:
    for name, field in _fields_of(kind).items():
        default, metadata = copy.deepcopy(callers.get(name, ([], {})))  # The class outlives the job's memory.
        field.default = default[0] if default else field.default
        kept = {key: each for key, each in field.metadata.items() if key in metadata or not _travels(key, each)}
        field.metadata = types.MappingProxyType(kept | metadata)


def _fields_of(kind: type) -> dict[str, dataclasses.Field[Any]]:
    fields = vars(kind).get("__dataclass_fields__", {})
    return {name: each for name, each in fields.items() if issubclass(type(each), dataclasses.Field)}


def _travels(key: Any, value: Any) -> bool:
    return is_plain(key) and _is_data(value)


def _is_data(value: Any) -> bool:
    is_an_array = type(value) is np.ndarray and not value.dtype.hasobject
    return is_an_array or issubclass(type(value), np.number | enum.Enum) or is_plain(value)


def limits_of(kind: type) -> dict[str, str]:
    """Those that pydantic and attrs have built into validators, as the same text in every process.

    A field whose type has yet to be resolved is left out.
    """
    fields = vars(kind).get("__pydantic_fields__", {}).items()
    rules = {name: [each.annotation, *each.metadata] for name, each in fields if getattr(each, "_complete", True)}
    rules |= {each.name: [each.validator, *each.metadata.values()] for each in vars(kind).get("__attrs_attrs__", ())}
    return {f"limits for `{name}`": f"[{', '.join(sorted(_limits_in(each)))}]" for name, each in rules.items()}


def _limits_in(rule: Any, label: str = "", depth: int = 0) -> set[str]:
    """A set, since `typing` gives `Literal[1, 2]` for `Literal[2, 1]` if it has seen that first."""
    if type(rule) in ATOMS:
        return {label + repr(rule)}
    if type(rule) is re.Pattern:  # Its `repr` is cut short.
        return {f"{label}{rule.pattern!r} with flags {rule.flags}"}
    parts = _parts_of(rule) if depth < _DEEPEST else []
    return {limit for name, part in parts for limit in _limits_in(part, name or label, depth + 1)}


def _parts_of(rule: Any) -> list[tuple[str, Any]]:
    if issubclass(type(rule), type):
        return []
    if type(rule).__name__ == "FieldInfo":  # Its description changes no value.
        return [("", rule.metadata)]
    if top_of(str(type(rule).__module__)) in VALIDATORS:
        fields = attributes(rule) | {"_original_options": None}  # attrs keeps the program's list for its messages.
        return [(f"{name}=", part) for name, part in fields.items() if part is not None]
    return [("", part) for part in (rule if type(rule) in (list, tuple, set, frozenset) else typing.get_args(rule))]
