"""Splits a value under `treefold.add` into its large arrays, which nodes sum, and its *side*, which the caller sums.

The side is the value with those arrays left empty. The caller has other settings than the job, so a side may hold only
data whose sum runs no user code.
"""

from itertools import islice
from math import prod
from typing import Any, NamedTuple

import numpy as np

from treefold._partials.flat import MAX_PARTS
from treefold._partials.layout import SCALAR_CODES
from treefold._partials.plain_data import plain_bytes
from treefold._python.containers import (
    BUILTIN_ATOMS,
    container_kind,
    is_literal,
    summed_kind,
    take_apart,
    with_children,
)
from treefold._values.arrays import is_plain
from treefold._values.window import Window

_DEEPEST = 16
_LEAST_SPLIT_BYTES = 64 << 10
"""With no array this large, a side would cost more than it saves."""
_SIDE_SHARE, _SIDE_BYTES = 256, 1024
"""Each node sends its side to the caller. So an item may add only this share of the largest array, or so many bytes."""

KeyPath = tuple[Any, ...]
"""The keys, positions and field names that lead to a part."""


class Split(NamedTuple):
    arrays: dict[KeyPath, Any]
    """In one order, whichever order a dict has its keys in."""
    side: Any


def split(value: Any, items: int, *, only_if_it_may_vary: bool) -> Split | None:
    """For a value of so many items. A structure that cannot vary is better stored flat as a whole."""
    if not summed_kind(value.__class__):
        return None
    found = _ArrayFinder(value)
    sizes = {path: prod(array.shape) * array.dtype.itemsize for path, array in found.arrays.items()}
    largest = max(sizes.values(), default=0)
    if largest < _LEAST_SPLIT_BYTES or found.has_repeats or (only_if_it_may_vary and not found.may_vary):
        return None
    paths = sorted((path for path, size in sizes.items() if size * _SIDE_SHARE > largest), key=repr)
    arrays = {path: found.arrays[path] for path in paths}
    nbytes = plain_bytes(value, leaving_out=set(map(id, arrays.values())))
    if len(paths) >= MAX_PARTS or nbytes is None or nbytes > items * max(largest // _SIDE_SHARE, _SIDE_BYTES):
        return None
    return Split(arrays, replaced(value, {path: np.empty(0, array.dtype) for path, array in arrays.items()}))


class _ArrayFinder:
    """Where a value's plain arrays are."""

    def __init__(self, value: Any) -> None:
        self.arrays: dict[KeyPath, Any] = {}
        self.may_vary = False
        """Whether it has a dict, a leaf that is no number, or a collection without an array."""
        self.has_repeats = False
        """Whether two paths lead to one array."""
        self._holds_arrays: dict[int, bool] = {}
        self._visit(value, ())

    def _visit(self, part: Any, path: KeyPath) -> None:
        is_array = type(part) is Window or (type(part) is np.ndarray and part.ndim and is_plain(part.dtype))
        if not (is_array or (kind := summed_kind(part.__class__))):
            self.may_vary |= type(part) not in SCALAR_CODES
            return
        if id(part) in self._holds_arrays:
            self.has_repeats |= self._holds_arrays[id(part)]
            return
        self._holds_arrays[id(part)], found = True, len(self.arrays)
        if is_array:
            self.arrays[path] = part
            return
        assert kind
        self.may_vary |= kind == "mapping"
        if not (len(path) > _DEEPEST or (path and kind != "dataclass" and len(part) > MAX_PARTS)):
            for key, child in islice(zip(*take_apart(part, kind), strict=True), MAX_PARTS):
                if type(child) in BUILTIN_ATOMS:
                    self.may_vary |= type(child) not in SCALAR_CODES
                elif kind != "mapping" or is_literal(key):
                    self._visit(child, (*path, key))
        if len(self.arrays) == found:
            self._holds_arrays[id(part)] = False
            self.may_vary |= not (kind == "dataclass" or hasattr(part, "_fields"))


def replaced(value: Any, parts: dict[KeyPath, Any]) -> Any:
    """A copy of `value` with these parts. It changes nothing."""
    if () in parts:
        return parts[()]
    below: dict[Any, dict[KeyPath, Any]] = {}
    for path, part in parts.items():
        below.setdefault(path[0], {})[path[1:]] = part
    kind = container_kind(value.__class__)
    assert kind
    keys, children = take_apart(value, kind)
    pairs = zip(keys, children, strict=True)
    return with_children(value, keys, [replaced(child, below[key]) if key in below else child for key, child in pairs])
