"""`treefold.add`, and the walk over two containers that it shares with `treefold.elementwise`."""

import copy
import operator
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from treefold._python.containers import BUILTIN_ATOMS, Kind, build, summed_kind, take_apart
from treefold._python.objects import compares_by_identity
from treefold._values.collect import Collect
from treefold._values.in_place import SMALL_ARRAY_BYTES, Op, apply_in_place
from treefold._values.window import Window

_Path = tuple["_Path", Any] | None


class LeafByLeaf(NamedTuple):
    name: str
    kind_of: Callable[[type], Kind | None]
    on_leaves: Op
    on_owned_leaves: Op
    """It may overwrite both."""


def add(a: Any, b: Any) -> Any:
    """Sum tuples, lists, dicts and dataclasses leaf by leaf, and anything else with `+`. Changes neither argument.

    A key that only one dict has keeps its value, and `None` adds nothing.
    """
    return combine(ADD, False, a, b)


def _add_owned(left: Any, right: Any) -> Any:
    if type(left) is np.ndarray and left.nbytes < SMALL_ARRAY_BYTES:
        return left + right
    if type(left) is Window and _adds_nothing(right, left):
        return left
    if type(right) is Window and _adds_nothing(left, right):
        return right
    return apply_in_place(operator.add, left, right)


def _adds_nothing(number: Any, window: Window) -> bool:
    """A dead item's zero would make the whole image dense."""
    is_zero = type(number) in (int, float) and number == 0
    return is_zero and not window._has_nan and np.result_type(window.dtype, number) == window.dtype


ADD = LeafByLeaf("treefold.add", summed_kind, operator.add, _add_owned)


def combine(how: LeafByLeaf, owned: bool, left: Any, right: Any, path: _Path = None) -> Any:
    """Operands are `owned` once `Ownership` has made them private, and then no array is in them twice."""
    cls: type = type(left)
    other: type = type(right)
    if cls in BUILTIN_ATOMS and cls is other:
        return how.on_leaves(left, right)
    if left is None or right is None:
        return right if left is None else left
    if other is Collect:
        return left + right
    kind, other_kind = how.kind_of(left.__class__), how.kind_of(right.__class__)
    if kind is None and other_kind is None:
        try:
            return (how.on_owned_leaves if owned else how.on_leaves)(left, right)
        except Exception as error:
            if path is not None:
                error.add_note(f"{how.name} was combining the values{_where(path)}")
            raise
    if kind == other_kind == "mapping":
        total = left.copy() if cls is dict else copy.copy(left)
        for key, value in right.items():
            total[key] = combine(how, owned, left[key], value, (path, key)) if key in left else value
        return total
    if kind is None or cls is not other:
        raise TypeError(f"{how.name} cannot combine {cls.__name__} and {other.__name__}{_where(path)}")
    if kind == "sequence":
        if len(left) != len(right):
            raise ValueError(
                f"{how.name} cannot combine {cls.__name__}s of lengths {len(left)} and {len(right)}{_where(path)}; "
                "to join them, use operator.add"
            )
        sums = [combine(how, owned, child, right[i], (path, i)) for i, child in enumerate(left)]
        return tuple(sums) if cls is tuple else build(cls, (), sums)
    owned = owned and not (path and compares_by_identity(left))  # A private value may still hold such an object twice.
    names, children = take_apart(left, kind)
    pairs = zip(names, children, strict=True)
    return build(cls, names, [combine(how, owned, child, getattr(right, name), (path, name)) for name, child in pairs])


def _where(path: _Path) -> str:
    keys = ""
    while path is not None:
        path, key = path
        keys = f"[{key!r}]{keys}"
    return f" at {keys}" if keys else ""
