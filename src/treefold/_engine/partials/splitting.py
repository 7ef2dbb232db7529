"""Splits a value under `treefold.add` into its large arrays, which nodes sum, and its *side*, which the caller sums.

The side is the value with those arrays left empty. The caller has other settings than the job, so a side may hold only
data whose sum runs no user code.
"""

from math import prod
from typing import Any, NamedTuple

import numpy as np

from treefold._engine.partials.flat import MAX_PARTS
from treefold._engine.partials.plain_data import KeyPath, PlainData
from treefold._python.containers import children_of, is_literal, summed_kind, with_children

_LEAST_SPLIT_BYTES = 64 << 10
"""With no array this large, a side would cost more than it saves."""
_SIDE_SHARE, _SIDE_BYTES = 256, 1024
"""Each node sends its side to the caller. So an item may add only this share of the largest array, or so many bytes."""


class Split(NamedTuple):
    arrays: dict[KeyPath, Any]
    """In one order, whichever order a dict has its keys in."""
    side: Any
    dense_bytes: int
    may_vary: bool
    """Whether other items' values may have another structure."""


def split(value: Any, items: int) -> Split | None:
    """For a value of so many items."""
    if not (summed_kind(value.__class__) and (data := PlainData(value)).is_plain):
        return None
    sizes = {path: prod(each.shape) * each.dtype.itemsize for path, each in data.arrays.items() if is_literal(path)}
    if (largest := max(sizes.values(), default=0)) < _LEAST_SPLIT_BYTES:
        return None
    paths = sorted((path for path, size in sizes.items() if size * _SIDE_SHARE > largest), key=repr)
    arrays = {path: data.arrays.pop(path) for path in paths}
    nbytes = data.other_bytes + sum(array.nbytes for array in data.arrays.values())
    if len(paths) >= MAX_PARTS or nbytes > items * max(largest // _SIDE_SHARE, _SIDE_BYTES):
        return None
    side = replaced(value, {path: np.empty(0, array.dtype) for path, array in arrays.items()})
    return Split(arrays, side, sum(sizes[path] for path in paths), data.may_vary)


def replaced(value: Any, parts: dict[KeyPath, Any]) -> Any:
    """A copy of `value` with these parts. It changes nothing."""
    if () in parts:
        return parts[()]
    below: dict[Any, dict[KeyPath, Any]] = {}
    for path, part in parts.items():
        below.setdefault(path[0], {})[path[1:]] = part
    children = {key: replaced(child, below[key]) if key in below else child for key, child in children_of(value)}
    return with_children(value, [*children], [*children.values()])
