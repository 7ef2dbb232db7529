"""The containers that `treefold.add` looks into: how to take one apart and build another like it."""

import copy
import dataclasses
import operator
import types
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from typing import Any, Literal

import numpy as np

from treefold._libraries.xarray_datasets import is_a_dataset, slots_of_dataset

Kind = Literal["sequence", "mapping", "dataclass"]
Skeleton = tuple[type, Sequence[Any], list["Skeleton"]] | str | None
"""A container's class, keys and children, or a word for a leaf."""

BUILTIN_ATOMS = frozenset({int, float, complex, bool, str, bytes})
"""Immutable types that hold nothing else."""

STANDARD_CONTAINERS = (tuple, list, dict, OrderedDict, Counter)
_STANDARD_ADDS = (None, tuple.__add__, list.__add__, Counter.__add__)


@lru_cache(maxsize=256)
def container_kind(cls: type) -> Kind | None:
    if dataclasses.is_dataclass(cls):
        return "dataclass"
    if issubclass(cls, tuple | list):
        return "sequence"
    return "mapping" if issubclass(cls, dict) else None


@lru_cache(maxsize=256)
def summed_kind(cls: type) -> Kind | None:
    """As `container_kind`, but a class that defines its own `+` is a leaf."""
    return container_kind(cls) if getattr(cls, "__add__", None) in _STANDARD_ADDS else None


def is_literal(key: Any) -> bool:
    """Whether two such keys with the same `repr` are equal."""
    if type(key) is tuple:
        return all(map(is_literal, key))
    return key is None or ((type(key) in BUILTIN_ATOMS or isinstance(key, np.integer | np.str_)) and key == key)


def take_apart(value: Any, kind: Kind) -> tuple[list[Any], list[Any]]:
    """The container's keys (positions, or field names) and what it holds under each."""
    if kind == "sequence":
        return list(range(len(value))), list(value)
    if kind == "mapping":
        return list(value), list(value.values())
    names = [field.name for field in dataclasses.fields(value) if hasattr(value, field.name)]
    return names, [getattr(value, name) for name in names]


def children_of(value: Any) -> Iterable[tuple[Any, Any]]:
    """What it holds, with the keys, and with no copy of a long container. A leaf holds nothing."""
    if (kind := container_kind(value.__class__)) == "dataclass":
        return zip(*take_apart(value, kind), strict=True)
    return () if kind is None else enumerate(value) if kind == "sequence" else value.items()


def build(cls: Any, keys: Iterable[Any], children: Iterable[Any]) -> Any:
    """The inverse of `take_apart`. It calls no constructor of the user's, which might rescale or reject a sum."""
    if issubclass(cls, tuple):
        return tuple.__new__(cls, children)
    value = cls.__new__(cls) if issubclass(cls, list | dict) else object.__new__(cls)
    if container_kind(cls) == "sequence":
        value.extend(children)
    else:
        for key, child in zip(keys, children, strict=True):
            put(value, key, child)
    return value


def flatten(
    value: Any,
    take_leaf: Callable[[Any], str | None],
    check: Callable[[Any, Kind, list[Any]], object],
    kind_of: Callable[[type], Kind | None] = container_kind,
) -> Skeleton:
    """The value's structure. `take_leaf` gets each leaf, depth first, and gives the word that stands in its place.

    `check` is shown each container with its kind and its keys, and may raise.
    """
    if (kind := kind_of(value.__class__)) is None:
        return take_leaf(value)
    keys, children = take_apart(value, kind)
    check(value, kind, keys)
    skeletons = [flatten(child, take_leaf, check, kind_of) for child in children]
    return value.__class__, () if kind == "sequence" else keys, skeletons


def unflatten(
    skeleton: Skeleton, make_leaf: Callable[[str], Any], class_for: Callable[[type], type] = lambda cls: cls
) -> Any:
    """The inverse of `flatten`. A leaf whose word was None is None."""
    if skeleton is None or isinstance(skeleton, str):
        return skeleton and make_leaf(skeleton)
    cls, keys, children = skeleton
    return build(class_for(cls), keys, [unflatten(child, make_leaf, class_for) for child in children])


def replace_leaves(value: Any, replace: Callable[[Any], Any], seen: dict[int, Any] | None = None) -> Any:
    """`value` with `replace` of each leaf, which leaves atoms alone. A container is copied only if it would change."""
    kind = container_kind(value.__class__)
    if kind is None:
        return replace(value)
    seen = {} if seen is None else seen
    if id(value) in seen:
        return seen[id(value)]
    seen[id(value)] = value
    if kind != "dataclass" and BUILTIN_ATOMS.issuperset(map(type, value.values() if kind == "mapping" else value)):
        return value
    keys, children = take_apart(value, kind)
    replaced = [replace_leaves(child, replace, seen) for child in children]
    if not all(map(operator.is_, replaced, children)):
        seen[id(value)] = with_children(value, keys, replaced)
    return seen[id(value)]


def with_children(container: Any, keys: list[Any], children: list[Any]) -> Any:
    """A copy that holds these under its keys, and keeps whatever other state it has."""
    if isinstance(container, tuple):
        return build(type(container), keys, children)
    result = copy.copy(container)
    for key, child in zip(keys, children, strict=True):
        put(result, key, child)
    return result


def put(container: Any, key: Any, child: Any) -> None:
    if container_kind(container.__class__) == "dataclass":
        object.__setattr__(container, key, child)  # This works on frozen ones too.
    else:
        container[key] = child


def attributes(value: Any) -> dict[str, Any]:
    """What an object holds in its `__dict__` and its slots."""
    if is_a_dataset(type(value)):
        return slots_of_dataset(value)
    if hasattr(type(value), "__slots__") and hasattr(type(value), "__getattr__"):  # That may fill an empty slot.
        return dict_and_slots(value)
    state: Any = object.__getstate__(value)
    return {**(state[0] or {}), **state[1]} if type(state) is tuple else dict(state or {})


def dict_and_slots(value: Any) -> dict[str, Any]:
    """The same, more slowly. No code of its class runs."""
    kind: Any = type(value)
    held = {**object.__getattribute__(value, "__dict__")} if _has_a_dict(kind) else {}
    for name, slot in slots_of(kind).items():
        try:  # `suppress` would take three times as long.
            held[name] = slot.__get__(value)
        except AttributeError:
            continue
    return held


@lru_cache(maxsize=256)
def _has_a_dict(kind: type) -> bool:
    return any("__dict__" in vars(base) for base in kind.__mro__)


@lru_cache(maxsize=256)
def slots_of(kind: type) -> dict[str, Any]:
    members = (each for base in kind.__mro__ if "__slots__" in vars(base) for each in vars(base).items())
    return {name: each for name, each in members if type(each) is types.MemberDescriptorType}
