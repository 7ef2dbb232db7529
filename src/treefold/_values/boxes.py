"""An array that is zero outside some boxes, and the sum of two such arrays.

The boxes of one array never overlap. It is either one box of any size, or is cut along a grid that depends on the
array's shape alone, with at most one box in each cell. Two arrays on the grid meet only in the cells they share, so a
sum costs what the smaller one holds, however far apart the boxes are.
"""

import itertools
from collections.abc import Iterable, Iterator
from functools import lru_cache
from math import prod
from operator import floordiv, lt, sub

import numpy as np

from treefold._values.arrays import Array, Index

Box = tuple[Index, Index, Array]
"""The low corner, the high corner (exclusive), and the values between them."""
Boxes = dict[Index | None, Box]
"""Boxes by their grid cell, or a single uncut box under None."""

CELL_ELEMENTS = 16384
ROW_STRETCH = 4
"""How much longer a cell is along the last axis, where numpy copies and adds fastest."""


@lru_cache(maxsize=64)
def cell_shape(shape: Index) -> Index:
    edges = list(shape)
    while prod(edges) > CELL_ELEMENTS:
        lengths = [*edges[:-1], edges[-1] / ROW_STRETCH]
        longest = lengths.index(max(lengths))
        edges[longest] = (edges[longest] + 1) // 2
    return tuple(edges)


def region(low: Index, high: Index, origin: Index) -> tuple[slice, ...]:
    """The index of a box inside an array whose first element is at `origin`."""
    return tuple(map(slice, map(sub, low, origin), map(sub, high, origin)))


def paint(image: Array, boxes: Iterable[Box]) -> None:
    for low, high, data in boxes:
        image[tuple(map(slice, low, high))] = data


def index_boxes(boxes: list[Box], shape: Index) -> Boxes:
    """Rebuild `Boxes` from its values."""
    if len(boxes) == 1:
        return {None: boxes[0]}
    cell = cell_shape(shape)
    return {tuple(map(floordiv, box[0], cell)): box for box in boxes}


def add_boxes(left: Boxes, right: Boxes, shape: Index, *, own_left: bool, own_right: bool) -> Boxes:
    """The sum. It may reuse and overwrite an owned operand, and shares no memory with any other."""
    if not right or not left:
        boxes, owned = (left, own_left) if left else (right, own_right)
        return boxes if owned else _copy(boxes)
    if None in left and None in right:
        first, second = left[None], right[None]
        low, high = _hull(first, second)
        if prod(map(sub, high, low)) <= first[2].size + second[2].size:
            return {None: _add_pair(first, second, low, high, own_left, own_right)}
    left, right = _on_grid(left, shape, own_left), _on_grid(right, shape, own_right)
    shared = left.keys() & right.keys()
    sums = {key: _add_pair(left[key], right[key], *_hull(left[key], right[key]), own_left, own_right) for key in shared}
    total = left if own_left else _copy(left, skip=shared)
    total.update(right if own_right else _copy(right, skip=shared))
    total.update(sums)
    return total


def overlaps(left: Boxes, right: Boxes, shape: Index) -> Iterator[tuple[Array, Array]]:
    """Each side's values in the places where both have a box."""
    left, right = _on_grid(left, shape, False), _on_grid(right, shape, False)
    for key in left.keys() & right.keys():
        first, second = left[key], right[key]
        low, high = tuple(map(max, first[0], second[0])), tuple(map(min, first[1], second[1]))
        if all(map(lt, low, high)):
            yield first[2][region(low, high, first[0])], second[2][region(low, high, second[0])]


def _copy(boxes: Boxes, skip: Iterable[Index | None] = ()) -> Boxes:
    return {key: (low, high, data.copy()) for key, (low, high, data) in boxes.items() if key not in skip}


def _hull(first: Box, second: Box) -> tuple[Index, Index]:
    return tuple(map(min, first[0], second[0])), tuple(map(max, first[1], second[1]))


def _add_pair(left: Box, right: Box, low: Index, high: Index, own_left: bool, own_right: bool) -> Box:
    """The sum over the boxes' hull, from `low` to `high`."""
    if own_left and left[0] == low and left[1] == high:
        total, rest = left[2], right
    elif own_right and right[0] == low and right[1] == high:
        total, rest = right[2], left
    else:
        total, rest = np.zeros(tuple(map(sub, high, low)), left[2].dtype), right
        total[region(left[0], left[1], low)] = left[2]
    part = total[region(rest[0], rest[1], low)]
    part += rest[2]
    return low, high, total


def _on_grid(boxes: Boxes, shape: Index, owned: bool) -> Boxes:
    """Cut along the grid. An owned box is cut into copies, since one cell's view would keep all of it alive."""
    if None not in boxes:
        return boxes
    low, high, data = box = boxes[None]
    cell = cell_shape(shape)
    first = tuple(map(floordiv, low, cell))
    if first == tuple(map(floordiv, [stop - 1 for stop in high], cell)):
        return {first: box}
    cells, starts, stops, slices = [], [], [], []
    for start, stop, edge in zip(low, high, cell, strict=True):
        cuts = [start, *range(start - start % edge + edge, stop, edge), stop]
        cells.append(range(start // edge, (stop - 1) // edge + 1))
        starts.append(cuts[:-1])
        stops.append(cuts[1:])
        slices.append([slice(a - start, b - start) for a, b in itertools.pairwise(cuts)])
    parts = [data[index].copy() if owned else data[index] for index in itertools.product(*slices)]
    cut = zip(itertools.product(*starts), itertools.product(*stops), parts, strict=True)
    return dict(zip(itertools.product(*cells), cut, strict=True))
