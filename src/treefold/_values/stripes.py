"""Combining stored partials chunk by chunk. This runs in the node, so it unpickles nothing and calls no user code."""

from bisect import bisect_right
from collections.abc import Callable, Iterable
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from treefold._values.arrays import Array
from treefold._values.layout import Layout, combine_headers, dense_layout, places_of, read_index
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


class _Bounds:
    """Each chunk's start and stop in the dense form. Only padding lies between chunks.

    Small arrays share a chunk. A large one is cut by arithmetic, since a Window's shape may be of any size.
    """

    def __init__(self, layout: Layout, chunk_bytes: int) -> None:
        places = places_of(layout)
        self._header_bytes, self._starts = places.scalars.stop, places.arrays
        self._groups: list[tuple[list[_Run], range]] = []
        """Whole arrays, and where the chunks of the first begin. With several arrays there is one chunk."""
        self._first_chunks = [1]
        for number, (leaf, start) in enumerate(zip(layout.arrays, places.arrays, strict=True)):
            dtype, size = np.dtype(leaf.code), prod(leaf.shape)
            if not size:
                continue
            if self._groups:
                runs = self._groups[-1][0]
                offset = start - self._starts[runs[0].array]
                if offset + leaf.nbytes <= chunk_bytes:
                    runs.append(_Run(number, 0, size, dtype, offset))
                    continue
            step = max(1, chunk_bytes // dtype.itemsize // CUT_ELEMENTS) * CUT_ELEMENTS
            firsts = range(0, max(1, size - CUT_ELEMENTS + 1), step)
            self._groups.append(([_Run(number, 0, size, dtype, 0)], firsts))
            self._first_chunks.append(self._first_chunks[-1] + len(firsts))

    def __len__(self) -> int:
        return self._first_chunks[-1]

    def __getitem__(self, i: int) -> tuple[int, int]:
        if not (runs := self.runs(i)):
            return 0, self._header_bytes
        start = self._starts[runs[0].array] + runs[0].first * runs[0].dtype.itemsize
        return start, start + runs[-1].offset + runs[-1].length * runs[-1].dtype.itemsize

    def runs(self, i: int) -> list[_Run]:
        if i == 0:
            return []
        group = bisect_right(self._first_chunks, i) - 1
        runs, firsts = self._groups[group]
        if len(firsts) == 1:
            return runs
        first = firsts[i - self._first_chunks[group]]
        length = runs[0].length - first if first == firsts[-1] else firsts.step
        return [_Run(runs[0].array, first, length, runs[0].dtype, 0)]


_cut = lru_cache(maxsize=16)(_Bounds)


class Stripes:
    """The dense form of a stored partial that has a signature, in chunks. Chunk 0 is the header. Thread-safe."""

    def __init__(self, partial: memoryview, chunk_bytes: int) -> None:
        layout, _ = read_index(partial)
        if not isinstance(layout, Layout):
            raise ValueError("only a partial with a signature can be cut into stripes")
        self._partial, self._layout, self._places = partial, layout, places_of(layout)
        self._dense = dense = dense_layout(layout)
        self._dense_places = places_of(dense)
        self.bounds = _cut(dense, chunk_bytes)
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
        runs = self.bounds.runs(i)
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
                combine_headers(self._dense, left, right, out)
            for run in self.bounds.runs(i):
                # Zeros are really added: the other operand may come from a dense array, and -0.0 + 0.0 is +0.0.
                first = _zeros(run.length, run.dtype) if left is None else run.over(left)
                second = _zeros(run.length, run.dtype) if right is None else run.over(right)
                self._layout.arrays[run.array].operation.on_arrays(first, second, run.over(out))
        return out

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
