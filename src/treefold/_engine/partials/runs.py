"""An array that is zero outside some runs of consecutive elements, which are numbered in memory order."""

from functools import lru_cache
from math import prod
from operator import mul
from typing import NamedTuple

import numpy as np

from treefold._engine.partials.float_flags import noting_flags
from treefold._engine.partials.formulas import evaluate, stretches
from treefold._engine.partials.layout import ArrayLeaf
from treefold._native.kernels import TILE_ELEMENTS, find_nonzero, normalize
from treefold._native.kernels import fold as fold_tiles
from treefold._values.arrays import Array, Index, array_over, usable_array_over
from treefold._values.boxes import boxes_around
from treefold._values.window import Window, transposed, window_of

_SEARCHED_BYTES = 1 << 20
"""A smaller array is quicker to copy than to search for zeros."""
_ENTRY_BYTES = 24
"""What a run takes in its table."""
LEAST_RUN_BYTES = 4 * _ENTRY_BYTES
_SMALL_TABLE_BYTES = 1 << 20
"""A node sorts the tables that it adds, in memory that it does not count."""
LEAST_HELD_WINDOW_BYTES = 128 << 10
"""Smaller Windows are added box by box in their worker."""


class Runs(NamedTuple):
    table: Array
    """Three rows: each run's start, its stop, and where it begins in `elements`. Runs are in order and apart."""
    elements: Array

    def part(self, first: int, length: int, size: int) -> Array | None:
        """These elements of an array of `size`, or None if no run holds any. It may be a view."""
        starts, stops, offsets = self.table
        if (at := stops.searchsorted(first, "right")) == len(stops) or starts[at] >= first + length:
            return None
        if starts[at] <= first and first + length <= stops[at]:
            return self.elements[offsets[at] + first - starts[at] :][:length]
        out = np.empty(length, self.elements.dtype)
        fold_tiles((one_run(first, first + length), out), [self], b"\0", size, (0, size))
        return out


@lru_cache(maxsize=64)
def one_run(start: int, stop: int) -> Array:
    return np.array([[start], [stop], [0]], np.int64)


def fold_runs(leaf: ArrayLeaf, target: Runs, operands: list[Runs], merges: bytes, tiles: tuple[int, int]) -> int:
    """Writes those tiles of a subtree's value, and gives the floating-point flags. `merges` follow each operand."""
    how, size = leaf.operation, prod(leaf.shape)
    if not how.is_formula:
        return fold_tiles(target, [*operands], merges, size, tiles, how.ufunc, how.swapped, how.keeps_zeros)
    if len(operands) == 1 or not target.table.size:
        return fold_tiles(target, [operands[0]], b"\0", size, tiles)
    starts, stops, _ = target.table
    count = max(size // TILE_ELEMENTS, 1)  # the last takes in a shorter rest
    first = max(tiles[0], min(int(starts[0]) // TILE_ELEMENTS, count - 1))
    last = min(tiles[1], -(-int(stops[-1]) // TILE_ELEMENTS), count)
    end = size if last == count else last * TILE_ELEMENTS
    with noting_flags() as flags:
        for start, stop in stretches(first * TILE_ELEMENTS, end) if first < last else ():
            if starts.searchsorted(stop) > stops.searchsorted(start, "right"):
                stack: list[Array] = []
                for runs, following in zip(operands, merges, strict=True):
                    part = runs.part(start, stop - start, size)
                    stack.append(np.zeros(stop - start, leaf.code) if part is None else part)
                    for _ in range(following):
                        stack.append(evaluate(how.name, stack.pop(-2), stack.pop()))
                within = start // TILE_ELEMENTS, stop // TILE_ELEMENTS or 1
                fold_tiles(target, [Runs(one_run(start, stop), stack.pop())], b"\0", size, within)
    return flags.bits


def packed(starts: Array, stops: Array) -> Array:
    """The table of runs whose elements follow each other."""
    lengths = stops - starts
    return np.array([starts, stops, lengths.cumsum() - lengths], np.int64)


def union(tables: list[Array]) -> Array:
    starts, stops = tables[0][:2] if len(tables) == 1 else np.sort(np.concatenate(tables, axis=1)[:2], kind="stable")
    apart = starts[1:] > stops[:-1]
    return packed(np.concatenate([starts[:1], starts[1:][apart]]), np.concatenate([stops[:-1][apart], stops[-1:]]))


def runs_of_array(array: Array, order: Index) -> tuple[Runs, int]:
    """And the memory that it takes. Pages of +0.0 are left out, and those never written to are not even read."""
    elements = (array.transpose(order) if order else array).ravel()
    if array.nbytes < _SEARCHED_BYTES:
        return Runs(one_run(0, array.size), elements), array.nbytes
    found, held_bytes = find_nonzero(elements)
    starts, stops = np.frombuffer(found, np.int64).reshape(-1, 2).T
    table = np.stack([starts // array.itemsize, -(-stops // array.itemsize), starts // array.itemsize])
    return Runs(table, elements), held_bytes


def table_bytes(box: Array) -> int:
    """In C order, with a run for each row."""
    return prod(box.shape[:-1]) * _ENTRY_BYTES


def order_for(window: Window) -> Index:
    """The order in which to store the axes of a leaf. Empty for C order.

    A box that is thin along the last axes would be a run for every few elements, so those axes are stored first.
    """
    box = window._boxes.get(())
    if box is None or box[2].nbytes < LEAST_HELD_WINDOW_BYTES:
        return ()
    if box[2].shape[-1] * window.dtype.itemsize >= LEAST_RUN_BYTES:
        return ()
    if table_bytes(box[2]) <= min(box[2].nbytes, _SMALL_TABLE_BYTES):
        return ()  # It costs little, and suits the job's wide Windows and those with a NaN.
    for first in (0, *range(len(window.shape) - 1, 0, -1)):
        order = (*range(first, len(window.shape)), *range(first))
        edges, shape = (tuple(each[axis] for axis in order) for each in (box[2].shape, window.shape))
        if prod(edges[_inner_axis(edges, shape) :]) * window.dtype.itemsize >= LEAST_RUN_BYTES:
            return order if first else ()
    return ()


def runs_of_window(window: Window) -> Runs:
    strides = [prod(window.shape[axis + 1 :]) for axis in range(len(window.shape))]
    tables, parts, offset = [np.zeros((3, 0), np.int64)], [np.zeros(0, window.dtype)], 0
    for low, _, data in window._boxes.values():
        first = sum(map(mul, low, strides))
        tables.append(rows_of_box(data.shape, window.shape) + np.array([[first], [first], [offset]]))
        parts.append(data.ravel())
        offset += data.size
    if len(parts) == 2:
        return Runs(tables[1], parts[1])
    table = np.concatenate(tables, axis=1)
    return Runs(table.take(table[0].argsort(kind="stable"), axis=1), np.concatenate(parts))


def _inner_axis(box: Index, shape: Index) -> int:
    return next((axis for axis in reversed(range(len(shape))) if box[axis] < shape[axis]), 0)


@lru_cache(maxsize=16)
def rows_of_box(box: Index, shape: Index) -> Array:
    """The table of a box at the origin. The axes that it fills are part of its runs."""
    inner, starts = _inner_axis(box, shape), np.zeros(1, np.int64)
    for axis in range(inner):
        starts = np.add.outer(starts, np.arange(box[axis]) * prod(shape[axis + 1 :])).ravel()
    return packed(starts, starts + prod(box[inner:]))


def stored_runs(stored: memoryview, leaf: ArrayLeaf) -> Runs:
    """Over the bytes themselves."""
    if leaf.sparse is None:
        return Runs(one_run(0, prod(leaf.shape)), array_over(stored, leaf.code, (prod(leaf.shape),)))
    table = array_over(stored, np.int64, (3, leaf.sparse.runs))
    elements = array_over(stored[leaf.table_bytes :], leaf.code, (leaf.sparse.elements,))
    return Runs(table, elements)


def read_array(stored: memoryview, leaf: ArrayLeaf) -> Array | Window:
    if leaf.is_transposed:
        shape, back = tuple(leaf.shape[axis] for axis in leaf.order), tuple(np.argsort(leaf.order).tolist())
        value = read_array(stored, ArrayLeaf(leaf.operation, leaf.code, shape, sparse=leaf.sparse))
        return transposed(value, back) if isinstance(value, Window) else value.transpose(back).copy()
    if leaf.sparse is None:
        return usable_array_over(stored, leaf.code, leaf.shape, leaf.order)
    runs, size = stored_runs(stored, leaf), prod(leaf.shape)
    if leaf.sparse.is_window:
        return _window(runs, leaf.shape)
    elements = (whole := np.zeros(leaf.shape, leaf.code)).reshape(-1)
    fold_tiles((runs.table[[0, 1, 0]], elements), [runs], b"\0", size, (0, size))
    return array_over(elements.view(np.uint8).data, leaf.code, leaf.shape, leaf.order) if leaf.order else whole


def _window(runs: Runs, shape: Index) -> Window:
    boxes = boxes_around(runs.table[0], runs.table[1], shape, runs.elements.dtype)
    window = window_of(boxes, shape, runs.elements.dtype, has_nan=False)
    fold_tiles(filled := runs_of_window(window), [runs], b"\0", prod(shape), (0, prod(shape)))
    window._has_nan, offset = normalize(filled.elements, filled.elements), 0
    for _, _, data in boxes.values():  # numpy skips this for one box, which is the same memory.
        data[...] = filled.elements[offset : (offset := offset + data.size)].reshape(data.shape)
    return window
