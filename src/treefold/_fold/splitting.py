"""Splits a value into its large arrays, which nodes combine, and its *side*: all the rest, which `op` combines.

In the side, each of those arrays is left empty. Which arrays are taken out affects only the speed.
"""

import copy
from collections.abc import Callable
from itertools import islice
from math import prod
from typing import Any

import numpy as np

from treefold._values.arrays import is_plain
from treefold._values.containers import ATOMS, Kind, build, container_kind, is_literal, put, take_apart
from treefold._values.flat import MAX_PARTS
from treefold._values.layout import SCALAR_CODES
from treefold._values.window import Window

_DEEPEST = 16
_SMALL_SHARE, _TINY_SHARE = 16, 256

Path = tuple[Any, ...]
"""The keys, positions and field names that lead to a part."""


class Survey:
    """Where a value's plain arrays are."""

    def __init__(self, value: Any, kind_of: Callable[[type], Kind | None]) -> None:
        self.arrays: dict[Path, Any] = {}
        self.dict_lengths: dict[Path, int] = {}
        self.has_more = False
        """Whether it has a leaf that is no number, or a collection without an array. Either may be gathered."""
        self.has_repeats = False
        """Whether two paths lead to one array."""
        self._kind_of, self._holds_arrays = kind_of, dict[int, bool]()
        self._visit(value, ())
        self._sizes = {path: prod(array.shape) * array.dtype.itemsize for path, array in self.arrays.items()}
        self.largest = max(self._sizes.values(), default=0)

    def large(self) -> list[Path]:
        return [path for path, size in self._sizes.items() if size * _SMALL_SHARE >= self.largest]

    def likely_in_all(self, items: int, gathered: dict[Path, bool]) -> list[Path]:
        """The arrays under keys that every partial seems to have. This one is of so many `items`.

        `gathered` remembers whether each dict had one entry for each item when it was first seen.
        """
        for path, length in islice(self.dict_lengths.items(), max(MAX_PARTS - len(gathered), 0)):
            gathered.setdefault(path, length == items)
        paths = []
        for path, size in self._sizes.items():
            keys = [(path[:depth], key) for depth, key in enumerate(path) if path[:depth] in self.dict_lengths]
            if not keys or size * _TINY_SHARE > self.largest:
                is_an_items = any(gathered.get(above) and not _is_a_name(key) for above, key in keys)
                is_small = size * _SMALL_SHARE < self.largest and any(type(key) is not str for _, key in keys)
                paths += [] if is_an_items or is_small else [path]
        return paths

    def _visit(self, part: Any, path: Path) -> None:
        is_array = type(part) is Window or (type(part) is np.ndarray and part.ndim and is_plain(part.dtype))
        if not (is_array or (kind := self._kind_of(part.__class__))):
            self.has_more |= type(part) not in SCALAR_CODES
            return
        if id(part) in self._holds_arrays:
            self.has_repeats |= self._holds_arrays[id(part)]
            return
        self._holds_arrays[id(part)], found = True, len(self.arrays)
        if is_array:
            self.arrays[path] = part
            return
        assert kind
        if kind == "mapping":
            self.dict_lengths[path] = len(part)
        is_long = bool(path) and kind != "dataclass" and len(part) > MAX_PARTS
        if not (is_long or len(path) > _DEEPEST or (isinstance(part, tuple) and getattr(part, "__dict__", None))):
            for key, child in islice(zip(*take_apart(part, kind), strict=True), MAX_PARTS):
                if type(child) in ATOMS:
                    self.has_more |= type(child) not in SCALAR_CODES
                elif kind != "mapping" or is_literal(key):
                    self._visit(child, (*path, key))
        if len(self.arrays) == found:
            self._holds_arrays[id(part)] = False
            self.has_more |= not (kind == "dataclass" or hasattr(part, "_fields"))


def _is_a_name(key: Any) -> bool:
    return type(key) is str and key.isidentifier() and not any(map(str.isdigit, key))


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
        if others or key in below
    }
    if isinstance(value, tuple):
        return build(type(value), keys, [changed.get(key, child) for key, child in enumerate(children)])
    result = copy.copy(value)
    for key, child in changed.items():
        put(result, key, child)
    return result
