"""Combining stored partials chunk by chunk. This runs in the node, so it unpickles nothing and calls no user code."""

import operator
from collections.abc import Callable, Iterable
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from treefold._values.arrays import Array
from treefold._values.elementwise import ELEMENTWISE, IN_PLACE_ADD
from treefold._values.layout import (
    Layout,
    dense_layout,
    places_of,
    read_index,
    read_scalar,
    write_scalar,
)
from treefold._values.sparse import SparseArray

SLICE_BYTES = 8 << 20
CUT_ELEMENTS = 4096
"""Which of two NaNs survives depends on their place in numpy's vector loop. Cutting an array only at multiples of
this, into runs at least this long, keeps each element's place."""


class _Run(NamedTuple):
    """Consecutive elements of one array, inside one chunk."""

    array: int
    first: int
    length: int
    dtype: np.dtype[Any]
    offset: int
    """In bytes, from the start of the chunk."""

    def over(self, chunk: memoryview) -> Array:
        return np.frombuffer(chunk, self.dtype, self.length, self.offset)


class Stripes:
    """The dense form of a stored partial that has a signature, in chunks. Chunk 0 is the header. Thread-safe."""

    def __init__(self, partial: memoryview, chunk_bytes: int) -> None:
        layout, _ = read_index(partial)
        if not isinstance(layout, Layout):
            raise ValueError("only a partial with a signature can be cut into stripes")
        self._partial, self._layout, self._places = partial, layout, places_of(layout)
        self._ufunc = ELEMENTWISE[layout.op_name].ufunc
        dense = dense_layout(layout)
        self._dense_places = places_of(dense)
        bounds, self._runs = _cut(dense, chunk_bytes)
        self.bounds = list(bounds)
        """Each chunk's start and stop in the dense form. Only padding lies between chunks."""
        self._sparse = {
            number: SparseArray(partial[self._places.arrays[number] :], leaf)
            for number, leaf in enumerate(layout.arrays)
            if leaf.sparse
        }

    def read(self, i: int) -> memoryview | None:
        """Chunk `i` of this partial, or None if it is all zeros because no window touches it."""
        start, stop = self.bounds[i]
        if not self._sparse:
            return self._partial[start:stop]
        if i == 0:
            rest = self._partial[len(self._places.prefix) : self._places.scalars.stop]
            return memoryview(bytearray(self._dense_places.prefix) + rest)
        runs = self._runs[i]
        if len(runs) == 1 and runs[0].array not in self._sparse:
            return self._stored(runs[0])
        if not any(
            run.array not in self._sparse or self._sparse[run.array].near(run.first, run.length) for run in runs
        ):
            return None
        chunk = np.zeros(stop - start, np.uint8).data
        touched = False
        for run in runs:
            if run.array in self._sparse:
                touched |= self._sparse[run.array].render(run.first, run.over(chunk))
            else:
                stored = self._stored(run)
                chunk[run.offset : run.offset + len(stored)] = stored
                touched = True
        return chunk if touched else None

    def combine(self, i: int, left: memoryview | None, right: memoryview | None, out: memoryview) -> memoryview | None:
        """Chunk `i` of `op(left, right)`, where None is all zeros. `out` may be an operand, or longer than a chunk."""
        if left is None and right is None:
            return None
        start, stop = self.bounds[i]
        out = out[: stop - start]
        with np.errstate(all="ignore"):
            if i == 0:
                assert left is not None and right is not None, "a header is never all zeros"
                self._combine_headers(left, right, out)
            for run in self._runs[i]:
                # Zeros are really added: the other operand may come from a dense array, and -0.0 + 0.0 is +0.0.
                first = _zeros(run.length, run.dtype) if left is None else run.over(left)
                second = _zeros(run.length, run.dtype) if right is None else run.over(right)
                if run.length > 1:
                    self._ufunc(first, second, out=run.over(out))
                else:  # numpy has another loop for one element in place, so do just what `op` does
                    first = first.copy()
                    in_place = self._layout.op_name == IN_PLACE_ADD
                    run.over(out)[...] = self._ufunc(first, second, out=first if in_place else None)
        return out

    def _combine_headers(self, left: memoryview, right: memoryview, out: memoryview) -> None:
        starts = self._dense_places.scalars
        out[: starts.start] = left[: starts.start]
        for start, code in zip(starts, self._layout.scalars, strict=True):
            write_scalar(out, start, operator.add(read_scalar(left, start, code), read_scalar(right, start, code)))

    def _stored(self, run: _Run) -> memoryview:
        start = self._places.arrays[run.array] + run.first * run.dtype.itemsize
        return self._partial[start : start + run.length * run.dtype.itemsize]


def combine_in_place(left: memoryview, right: memoryview, each: Callable[..., Iterable[None]] = map) -> None:
    """Make `left` hold `op(left, right)`. Both are stored densely and have one signature.

    `each` is `map`, or an executor's, to share the work among threads.
    """
    stripes = Stripes(left, SLICE_BYTES)
    if stripes._sparse or read_index(right)[0] != stripes._layout:
        raise ValueError("only dense partials of one signature can be combined in place")

    def combine(i: int) -> None:
        start, stop = stripes.bounds[i]
        stripes.combine(i, left[start:stop], right[start:stop], left[start:stop])

    list((each if len(left) > SLICE_BYTES else map)(combine, range(len(stripes.bounds))))


@lru_cache(maxsize=4)
def _zeros(length: int, dtype: np.dtype[Any]) -> Array:
    return np.zeros(length, dtype)


@lru_cache(maxsize=16)
def _cut(layout: Layout, chunk_bytes: int) -> tuple[list[tuple[int, int]], list[list[_Run]]]:
    """Each chunk's bounds and runs. A large array is cut, and small ones share a chunk."""
    places = places_of(layout)
    bounds = [(0, places.scalars.stop)]
    runs: list[list[_Run]] = [[]]
    for number, (leaf, array_start) in enumerate(zip(layout.arrays, places.arrays, strict=True)):
        dtype, size = np.dtype(leaf.code), prod(leaf.shape)
        if not size:
            continue
        step = max(1, chunk_bytes // dtype.itemsize // CUT_ELEMENTS) * CUT_ELEMENTS
        firsts = range(0, max(1, size - CUT_ELEMENTS + 1), step)
        for first, last in zip(firsts, [*firsts[1:], size], strict=True):
            start, stop = array_start + first * dtype.itemsize, array_start + last * dtype.itemsize
            if len(bounds) > 1 and stop - bounds[-1][0] <= chunk_bytes:
                bounds[-1] = bounds[-1][0], stop
            else:
                bounds.append((start, stop))
                runs.append([])
            runs[-1].append(_Run(number, first, last - first, dtype, start - bounds[-1][0]))
    return bounds, runs
