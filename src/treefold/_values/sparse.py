"""A Window's boxes as stored bytes, and any run of its dense elements from those bytes."""

from bisect import bisect_left
from collections.abc import Iterator
from math import prod
from operator import sub

import numpy as np

from treefold._values.arrays import Array, Index, array_over, usable_array_over
from treefold._values.boxes import Box, region
from treefold._values.layout import ArrayLeaf


def write_boxes(out: memoryview, leaf: ArrayLeaf, boxes: list[Box]) -> None:
    if boxes:
        boxes = sorted(boxes, key=lambda box: box[0])  # `SparseArray` bisects them
        array_over(out, np.int64, (len(boxes), 2, len(leaf.shape)))[...] = [box[:2] for box in boxes]
        elements = array_over(out[leaf.table_bytes :], leaf.code, (sum([box[2].size for box in boxes]),))
        np.concatenate([box[2].reshape(-1) for box in boxes], out=elements)


def read_boxes(stored: memoryview, leaf: ArrayLeaf) -> list[Box]:
    assert leaf.sparse is not None
    elements = usable_array_over(stored[leaf.table_bytes :], leaf.code, (leaf.sparse.elements,))
    boxes, start = [], 0
    for low, high in array_over(stored, np.int64, (leaf.sparse.boxes, 2, len(leaf.shape))).tolist():
        shape = tuple(map(sub, high, low))
        stop = start + prod(shape)
        boxes.append((tuple(low), tuple(high), elements[start:stop].reshape(shape)))
        start = stop
    return boxes


class SparseArray:
    """Elements are numbered as in the C-ordered dense array."""

    def __init__(self, stored: memoryview, leaf: ArrayLeaf) -> None:
        self._shape = leaf.shape
        self._strides = [prod(leaf.shape[axis + 1 :]) for axis in range(len(leaf.shape))]
        self._boxes = read_boxes(stored, leaf)
        corners = np.array([box[:2] for box in self._boxes], np.int64).reshape(-1, 2, len(leaf.shape))
        self._lows, self._highs = corners[:, 0].T.copy(), corners[:, 1].T.copy()
        self._firsts = np.dot(self._strides, self._lows).tolist()
        self._lasts_so_far = np.maximum.accumulate(np.dot(self._strides, self._highs - 1)).tolist()

    def near(self, first: int, length: int) -> range:
        """The boxes that may hold some of these elements."""
        return range(bisect_left(self._lasts_so_far, first), bisect_left(self._firsts, first + length))

    def render(self, first: int, out: Array) -> bool:
        """Copy the elements from `first` on into `out`, which is zero. Returns whether any box holds one."""
        near = self.near(first, len(out))
        lows, highs = self._lows[:, near.start : near.stop], self._highs[:, near.start : near.stop]
        touched, done = False, 0
        for low, high in self._blocks(first, first + len(out)):
            shape = tuple(map(sub, high, low))
            block = out[done : done + prod(shape)].reshape(shape)
            done += block.size
            overlapping = (lows < np.array(high)[:, None]) & (highs > np.array(low)[:, None])
            for hit in np.flatnonzero(overlapping.all(axis=0)).tolist():
                box_low, box_high, data = self._boxes[near.start + hit]
                start, stop = tuple(map(max, low, box_low)), tuple(map(min, high, box_high))
                block[region(start, stop, low)] = data[region(start, stop, box_low)]
                touched = True
        return touched

    def _blocks(self, first: int, stop: int) -> Iterator[tuple[Index, Index]]:
        """The low and high corners of a few boxes that, in order, make up a range of elements."""
        shape, strides = self._shape, self._strides
        while first < stop:
            axis = next(axis for axis, stride in enumerate(strides) if first % stride == 0 and first + stride <= stop)
            low = tuple(first // stride % size for stride, size in zip(strides, shape, strict=True))
            count = min((stop - first) // strides[axis], shape[axis] - low[axis])
            yield low, (*(index + 1 for index in low[:axis]), low[axis] + count, *shape[axis + 1 :])
            first += count * strides[axis]
