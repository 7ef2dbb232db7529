"""Splits a value into its large arrays, which nodes combine, and its *side*: all the rest, which only `op` can combine.

In the side, each of those arrays is left empty. Which arrays are taken out affects only the speed.
"""

import copy
from collections.abc import Callable, Iterator
from math import prod
from typing import Any

import numpy as np

from treefold._proof.prove import SIDE
from treefold._values.arrays import is_plain
from treefold._values.containers import ATOMS, Kind, build, container_kind, is_literal, put, take_apart
from treefold._values.layout import SCALAR_CODES
from treefold._values.window import Window

LEAST_BYTES = 64 << 10
"""With no array this large, one pickle is as good."""
_MOST_PARTS = 10_000
_DEEPEST = 16

Path = tuple[Any, ...]
"""The keys, positions and field names that lead to a part."""


class Survey:
    """Where a value's plain arrays are."""

    def __init__(self, value: Any, kind_of: Callable[[type], Kind | None]) -> None:
        self.arrays: dict[Path, Any] = {}
        self.dict_lengths: dict[Path, int] = {}
        self.has_more = False
        """Whether it has something that is no number, or a list or dict without an array. Either may be gathered."""
        self._kind_of, self._parts = kind_of, 0
        self._visit(value, ())
        self.largest = max(map(dense_bytes, self.arrays.values()), default=0)

    def dicts_above(self, path: Path) -> Iterator[tuple[Path, Any]]:
        """The path of each, and the key that leads on."""
        return ((path[:depth], key) for depth, key in enumerate(path) if path[:depth] in self.dict_lengths)

    def _visit(self, part: Any, path: Path) -> None:
        if type(part) is Window or (type(part) is np.ndarray and part.ndim and is_plain(part.dtype)):
            self.arrays[path] = part
            return
        kind = self._kind_of(part.__class__)
        if kind is None:
            self.has_more |= type(part) not in SCALAR_CODES
            return
        found, size = len(self.arrays), 1 if kind == "dataclass" else len(part)
        if kind == "mapping":
            self.dict_lengths[path] = size
        # A long container inside another is a gathered one, and must not use up the count before the arrays are found.
        is_long = bool(path) and self._parts + size > _MOST_PARTS
        if not (is_long or len(path) > _DEEPEST or (isinstance(part, tuple) and getattr(part, "__dict__", None))):
            self._parts += size * bool(path)
            for key, child in zip(*take_apart(part, kind), strict=True):
                if type(child) in ATOMS:
                    self.has_more |= type(child) not in SCALAR_CODES
                elif kind != "mapping" or is_literal(key):
                    self._visit(child, (*path, key))
        self.has_more |= len(self.arrays) == found and not (kind == "dataclass" or hasattr(part, "_fields"))


def dense_bytes(array: Any) -> int:
    return prod(array.shape) * int(array.dtype.itemsize)


def replaced(value: Any, parts: dict[Path, Any], *, others: Any = None) -> Any:
    """`value` with these parts, and with `others` for all that is beside them if it is given. It changes nothing."""
    if () in parts:
        return parts[()]
    below: dict[Any, dict[Path, Any]] = {}
    for path, part in parts.items():
        below.setdefault(path[0], {})[path[1:]] = part
    kind = container_kind(value.__class__)
    assert kind
    keys, children = take_apart(value, kind)
    changed = {
        key: replaced(child, below[key], others=others) if key in below else others
        for key, child in zip(keys, children, strict=True)
        if key in below or others
    }
    if isinstance(value, tuple):
        return build(type(value), keys, [changed.get(key, child) for key, child in enumerate(children)])
    result = copy.copy(value)
    for key, child in changed.items():
        put(result, key, child)
    return result


def outline(pattern: Any) -> Any:
    """A pattern's containers and keys, or a TypeError if `repr` would not tell them from others."""
    if not (kind := container_kind(pattern.__class__)):
        return pattern is SIDE
    keys, children = take_apart(pattern, kind)
    if not all(map(is_literal, keys)):
        raise TypeError
    return type(pattern), keys, list(map(outline, children))
