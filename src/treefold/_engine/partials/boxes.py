"""One box of a flat partial's array: which boxes a piece touches, what it has in one, and the sum there.

It runs in the node. The sum is made by the tiles of the whole array, so it has the same bits as any other round's.
"""

from collections import Counter
from collections.abc import Callable
from itertools import product
from math import prod
from operator import mul

import numpy as np

from treefold._engine.core import ranges
from treefold._engine.core.grid import Box, Grid, grown
from treefold._engine.core.tree import Span, children
from treefold._engine.partials.layout import ArrayLeaf
from treefold._engine.partials.runs import Runs, fold_runs, packed, rows_of_box
from treefold._native.kernels import fold as fold_tiles
from treefold._values.arrays import Array, Index

SLAB_BYTES = 2 << 20
"""A box is summed so much at a time, however many pieces touch it."""
_RUNS_AT_ONCE = 1 << 16


def _as_stored(index: Index, leaf: ArrayLeaf) -> Index:
    return tuple(index[axis] for axis in leaf.order) if leaf.order else index


def shaped(elements: Array, shape: Index, leaf: ArrayLeaf) -> Array:
    """A view of a box's elements, which are in the leaf's order."""
    stored = elements.reshape(_as_stored(shape, leaf))
    return stored.transpose(np.argsort(leaf.order)) if leaf.order else stored


def touched_boxes(runs: Runs, leaf: ArrayLeaf, grid: Grid) -> dict[int, int]:
    """About how many bytes it has in each. It may name a box where it has none, but leaves out no other."""
    if not leaf.shape:  # a tensor with no axes
        return {0: leaf.itemsize}
    shape, cell = _as_stored(leaf.shape, leaf), np.array(_as_stored(grid.cell, leaf))[:, None]
    steps = _as_stored(tuple(prod(grid.counts[axis + 1 :]) for axis in range(len(shape))), leaf)
    found = Counter[int]()
    for at in range(0, runs.table.shape[1] if len(grid) else 0, _RUNS_AT_ONCE):
        starts, stops, _ = runs.table[:, at : at + _RUNS_AT_ONCE]
        low, high = np.array(np.unravel_index(starts, shape)), np.array(np.unravel_index(stops - 1, shape))
        is_spanned = np.logical_or.accumulate(low != high)[:-1]  # behind an axis along which the run moves
        low[1:][is_spanned] = 0
        high[1:] = np.where(is_spanned, np.array(shape)[1:, None] - 1, high[1:])
        corners = np.concatenate([low // cell, high // cell])
        (firsts,) = np.append(True, (corners[:, 1:] != corners[:, :-1]).any(axis=0)).nonzero()
        hulls, which = np.unique(corners[:, firsts], axis=1, return_inverse=True)
        sizes = np.bincount(which.ravel(), np.add.reduceat(stops - starts, firsts) * leaf.itemsize)
        for hull, nbytes in zip(hulls.T.tolist(), sizes.tolist(), strict=True):
            axes = [range(first, last + 1) for first, last in zip(hull, hull[len(shape) :], strict=False)]
            share = int(nbytes / prod(map(len, axes))) + 1
            for place in product(*axes):
                found[sum(map(mul, place, steps))] += share
    return found


def _table_of(box: Box, leaf: ArrayLeaf) -> Array:
    shape = _as_stored(leaf.shape, leaf)
    first = sum(at * prod(shape[axis + 1 :]) for axis, at in enumerate(_as_stored(box.start, leaf)))
    table: Array = rows_of_box(_as_stored(box.shape, leaf), shape) + np.array([[first], [first], [0]])
    return table


def runs_within(runs: Runs, leaf: ArrayLeaf, box: Box) -> Runs:
    """Over the same elements."""
    (starts, stops, offsets), (lows, highs, _) = runs.table, _table_of(box, leaf)
    firsts = stops.searchsorted(lows, "right")
    counts = starts.searchsorted(highs) - firsts
    row = np.repeat(np.arange(len(lows)), counts)
    run = np.arange(len(row)) + (firsts - counts.cumsum() + counts)[row]
    begins = np.maximum(starts[run], lows[row])
    table = np.array([begins, np.minimum(stops[run], highs[row]), offsets[run] + begins - starts[run]], np.int64)
    return Runs(table, runs.elements)


def compacted(runs: Runs, leaf: ArrayLeaf) -> Runs:
    """With only the elements that its runs have."""
    table, size = packed(*runs.table[:2]), prod(leaf.shape)
    count, first = int((table[1] - table[0]).sum()), int(runs.table[2, 0]) if table.size else 0
    if np.array_equal(runs.table[2], table[2] + first):
        return Runs(table, runs.elements[first : first + count])
    fold_tiles(out := Runs(table, np.empty(count, leaf.code)), [runs], b"\0", size, (0, size))
    return out


class BoxSum:
    def __init__(
        self, leaf: ArrayLeaf, goal: Span, pieces: list[Span], absent: list[Span], read: Callable[[Span, Box], Runs]
    ) -> None:
        """`pieces` are those that touch the box. `read` gives the runs that one has within a part of it."""
        self._leaf, self._goal, self._pieces, self._absent = leaf, goal, pieces, ranges.union(absent)
        self._read, self._zeros = read, Runs(np.zeros((3, 0), np.int64), np.zeros(0, leaf.code))
        self.flags = 0

    def compute(self, box: Box) -> Array:
        """Its elements, in the leaf's order."""
        leaf, at = self._leaf, 0
        elements = np.empty(prod(box.shape), leaf.code)
        cell = grown((1,) * len(box.shape), box.shape, SLAB_BYTES // leaf.itemsize, leaf.order)
        for slab in sorted((slab for _, slab in box.parts(cell)), key=lambda slab: _as_stored(slab.start, leaf)):
            self._fold(self._steps(self._goal, slab), slab, elements[at : (at := at + prod(slab.shape))])
        return elements

    def _steps(self, span: Span, slab: Box) -> list[tuple[Runs, int]]:
        """The operands of its value, each with the number of merges that follow it."""
        if self._absent and ranges.contains(self._absent, span):
            return []
        if not (inside := ranges.touching(self._pieces, span)):
            return [(self._zeros, 0)]  # They are really added, since -0.0 + 0.0 is +0.0.
        if inside == [span]:
            return [(self._read(span, slab), 0)]
        left, right = (self._steps(child, slab) for child in children(span))
        if not (left and right):
            return left or right
        steps, size = [*left, *right[:-1], (right[-1][0], right[-1][1] + 1)], prod(slab.shape)
        if span != self._goal and sum(min(runs.elements.size, size) for runs, _ in steps) > size:
            return [(self._fold(steps, slab, np.empty(size, self._leaf.code)), 0)]
        return steps

    def _fold(self, steps: list[tuple[Runs, int]], slab: Box, elements: Array) -> Runs:
        out, how, size = Runs(_table_of(slab, self._leaf), elements), self._leaf.operation, prod(self._leaf.shape)
        if size == 1 and len(steps) > 1:  # numpy has another loop for that
            stack: list[Array] = []
            for runs, merges in steps:
                stack.append(runs.elements.copy() if runs.table.size else np.zeros(1, elements.dtype))
                for _ in range(merges):
                    self.flags |= how.on_arrays(stack[-2], stack.pop(), stack[-1])
            elements[...] = stack[0]
            return out
        operands, counts = zip(*steps, strict=True)
        self.flags |= fold_runs(self._leaf, out, [*operands], bytes(counts), (0, size))
        return out
