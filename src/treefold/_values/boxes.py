"""An array that is zero outside some boxes, and the sum of two such arrays.

The boxes of one array never overlap. There is either one box of any size, or a grid with at most one box in each
cell. Two arrays on one grid meet only in the cells that they share, so the arithmetic of a sum follows their overlap,
however far apart the boxes are.
"""

import itertools
from collections.abc import Container, Iterator
from functools import lru_cache
from math import prod
from operator import floordiv, lt, sub, truediv
from typing import Any

import numpy as np

from treefold._values.arrays import Array, Index

Box = tuple[Index, Index, Array]
"""The low corner, the high corner (exclusive), and the values between them."""

_BOXES_A_CELL = 2
_CELL_ELEMENTS = (1 << 12, 1 << 16)
"""The least and the most. Small cells cost many numpy calls, and large ones hold many zeros."""


class Boxes(dict[Index, Box]):
    """Boxes by their place in a grid of cells of shape `cell`. With no grid, `cell` and the only key are `()`."""

    __slots__ = ("cell",)
    cell: Index


def boxes_of(boxes: dict[Index, Box], cell: Index) -> Boxes:
    result = Boxes(boxes)
    result.cell = cell
    return result


def single(low: Index, high: Index, data: Array) -> Boxes:
    return boxes_of({(): (low, high, data)} if data.size else {}, ())


def boxes_around(starts: Array, stops: Array, shape: Index, dtype: np.dtype[Any]) -> Boxes:
    """Unfilled boxes that cover these runs of elements in C order, and little else."""
    if not len(starts):
        return boxes_of({}, ())
    # The last axes, as far as every run fills them, count as one element.
    step = np.gcd.reduce(np.concatenate([starts, stops]))
    axes = next(axis for axis in range(1, len(shape) + 1) if step % prod(shape[axis:]) == 0)
    rest, width = shape[axes:], shape[axes - 1]
    _, starts, stops = _cut_runs(starts // prod(rest), stops // prod(rest), width)
    typical = int(np.median(stops - starts))
    cell = _cell_for((*[min(typical, edge) for edge in shape[:axes]], *rest), shape)[:axes]
    rows = starts // width
    whose, starts, stops = _cut_runs(starts - rows * width, stops - rows * width, cell[-1])
    lows = np.array(np.unravel_index(rows[whose] * width + starts, shape[:axes]))
    highs = np.vstack([lows[:-1] + 1, stops])

    def box(low: list[int], high: list[int]) -> Box:
        return (*low, *[0] * len(rest)), (*high, *rest), np.empty((*map(sub, high, low), *rest), dtype)

    if prod((high := highs.max(axis=1)) - (low := lows.min(axis=1))) <= 2 * (stops - starts).sum():
        return single(*box(low.tolist(), high.tolist()))
    cells = np.ravel_multi_index(tuple(lows // np.array(cell)[:, None]), shape[:axes])
    order = cells.argsort(kind="stable")
    firsts = np.flatnonzero(np.diff(cells[order], prepend=-1))
    lows, highs = np.minimum.reduceat(lows[:, order], firsts, 1), np.maximum.reduceat(highs[:, order], firsts, 1)
    boxes, cell = map(box, lows.T.tolist(), highs.T.tolist()), (*cell, *rest)
    return boxes_of({tuple(map(floordiv, each[0], cell)): each for each in boxes}, cell)


def _cut_runs(starts: Array, stops: Array, edge: int) -> tuple[Array, Array, Array]:
    """At each multiple of `edge`. For each part: the run that it is from, its start and its stop."""
    counts = (stops - 1) // edge - starts // edge + 1
    whose = np.arange(len(starts)).repeat(counts)
    lows = ((starts // edge - counts.cumsum() + counts)[whose] + np.arange(len(whose))) * edge
    return whose, np.maximum(starts[whose], lows), np.minimum(stops[whose], lows + edge)


def region(low: Index, high: Index, origin: Index) -> tuple[slice, ...]:
    """The index of a box inside an array whose first element is at `origin`."""
    return tuple(map(slice, map(sub, low, origin), map(sub, high, origin)))


def paint(image: Array, boxes: Boxes) -> None:
    for low, high, data in boxes.values():
        image[tuple(map(slice, low, high))] = data


def add_boxes(left: Boxes, right: Boxes, shape: Index, *, own_left: bool, own_right: bool) -> Boxes:
    """The sum. It may reuse and overwrite an owned operand, and shares no memory with any other."""
    if not right or not left:
        boxes, owned = (left, own_left) if left else (right, own_right)
        return boxes if owned else _copy(boxes)
    if not left.cell and not right.cell:
        first, second = left[()], right[()]
        low, high = _hull(first, second)
        if prod(map(sub, high, low)) <= first[2].size + second[2].size:
            return boxes_of({(): _add_pair(first, second, low, high, own_left, own_right)}, ())
    cell = _common_cell(left, right, shape)
    left, right = _on_grid(left, cell, own_left), _on_grid(right, cell, own_right)
    sums = {
        key: _add_pair(left[key], right[key], *_hull(left[key], right[key]), own_left, own_right)
        for key in left.keys() & right.keys()
    }
    total = left if own_left else _copy(left, skip=sums)
    total.update(right if own_right else _copy(right, skip=sums))
    total.update(sums)
    return total


def overlaps(left: Boxes, right: Boxes, shape: Index) -> Iterator[tuple[Array, Array]]:
    """Each side's values in the places where both have a box."""
    if not left or not right:
        return
    cell = _common_cell(left, right, shape)
    left, right = _on_grid(left, cell, False), _on_grid(right, cell, False)
    for key in left.keys() & right.keys():
        first, second = left[key], right[key]
        low, high = tuple(map(max, first[0], second[0])), tuple(map(min, first[1], second[1]))
        if all(map(lt, low, high)):
            yield first[2][region(low, high, first[0])], second[2][region(low, high, second[0])]


def _copy(boxes: Boxes, skip: Container[Index] = ()) -> Boxes:
    copies = {key: (low, high, data.copy()) for key, (low, high, data) in boxes.items() if key not in skip}
    return boxes_of(copies, boxes.cell)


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


def _common_cell(left: Boxes, right: Boxes, shape: Index) -> Index:
    """The coarser grid wins, so that windows of mixed sizes soon agree on one and are not cut again at each level."""
    if left.cell and left.cell == right.cell:
        return left.cell
    cells = [boxes.cell for boxes in (left, right) if boxes.cell]
    cells = cells or [_cell_for(boxes[()][2].shape, shape) for boxes in (left, right)]
    return max(cells, key=lambda cell: (prod(cell), cell))


@lru_cache(maxsize=256)
def _cell_for(box_shape: Index, shape: Index) -> Index:
    """A cell of about the box's proportions. Both are rounded, so that similar windows choose the same grid."""
    rounded = [min(1 << (edge - 1).bit_length(), whole) for edge, whole in zip(box_shape, shape, strict=True)]
    least, most = _CELL_ELEMENTS
    elements = min(max(_BOXES_A_CELL * prod(rounded), least), most)
    edges = list(shape)
    while prod(edges) > elements:
        # Rows are cut last, since numpy is fastest along them.
        lengths = [*map(truediv, edges[:-1], rounded), edges[-1] / rounded[-1] / 2]
        axis = max((axis for axis, edge in enumerate(edges) if edge > 1), key=lengths.__getitem__)
        edges[axis] = (edges[axis] + 1) // 2
    return tuple(edges)


def _on_grid(boxes: Boxes, cell: Index, owned: bool) -> Boxes:
    if boxes.cell == cell:
        return boxes
    moved = boxes_of({}, cell)
    for box in boxes.values():
        for key, part in _cut(box, cell, owned):
            moved[key] = _add_pair(moved[key], part, *_hull(moved[key], part), owned, owned) if key in moved else part
    return moved


def _cut(box: Box, cell: Index, owned: bool) -> Iterator[tuple[Index, Box]]:
    """The part in each cell. An owned box is cut into copies, since one cell's view would keep all of it alive."""
    low, high, data = box
    first = tuple(map(floordiv, low, cell))
    if first == tuple(map(floordiv, [stop - 1 for stop in high], cell)):
        return iter([(first, box)])
    cells, starts, stops, slices = [], [], [], []
    for start, stop, edge in zip(low, high, cell, strict=True):
        cuts = [start, *range(start - start % edge + edge, stop, edge), stop]
        cells.append(range(start // edge, (stop - 1) // edge + 1))
        starts.append(cuts[:-1])
        stops.append(cuts[1:])
        slices.append([slice(a - start, b - start) for a, b in itertools.pairwise(cuts)])
    parts = [data[index].copy() if owned else data[index] for index in itertools.product(*slices)]
    cut = zip(itertools.product(*starts), itertools.product(*stops), parts, strict=True)
    return zip(itertools.product(*cells), cut, strict=True)
