"""Combining stored partials chunk by chunk. This runs in the node, so it unpickles nothing and calls no user code."""

from bisect import bisect_right
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from treefold._engine.core import ranges
from treefold._engine.partials.fused import stored_flat
from treefold._engine.partials.layout import Layout, combine_headers, places_of, read_index
from treefold._native.kernels import TILE_ELEMENTS
from treefold._values.arrays import Array


class _ChunkSlice(NamedTuple):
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
        self._groups: list[tuple[list[_ChunkSlice], range]] = []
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
                    runs.append(_ChunkSlice(number, 0, size, dtype, offset))
                    continue
            step = max(1, chunk_bytes // dtype.itemsize // TILE_ELEMENTS) * TILE_ELEMENTS
            firsts = range(0, max(1, size - TILE_ELEMENTS + 1), step)
            self._groups.append(([_ChunkSlice(number, 0, size, dtype, 0)], firsts))
            self._first_chunks.append(self._first_chunks[-1] + len(firsts))

    def __len__(self) -> int:
        return self._first_chunks[-1]

    def __getitem__(self, i: int) -> tuple[int, int]:
        if not (runs := self.runs(i)):
            return 0, self._header_bytes
        start = self._starts[runs[0].array] + runs[0].first * runs[0].dtype.itemsize
        return start, start + runs[-1].offset + runs[-1].length * runs[-1].dtype.itemsize

    def runs(self, i: int) -> list[_ChunkSlice]:
        if i == 0:
            return []
        group = bisect_right(self._first_chunks, i) - 1
        runs, firsts = self._groups[group]
        if len(firsts) == 1:
            return runs
        first = firsts[i - self._first_chunks[group]]
        length = runs[0].length - first if first == firsts[-1] else firsts.step
        return [_ChunkSlice(runs[0].array, first, length, runs[0].dtype, 0)]


_cut = lru_cache(maxsize=16)(_Bounds)


class Stripes:
    """The dense form of a stored partial that has a signature, in chunks. Chunk 0 is the header."""

    def __init__(self, partial: memoryview, chunk_bytes: int) -> None:
        self._partial, self._flat = partial, stored_flat(partial)
        self._layout = self._flat.layout
        self._is_sparse = read_index(partial)[0] != self._layout
        self.bounds = _cut(self._layout, chunk_bytes)
        self.only_adds = all(leaf.operation.name == "add" for leaf in self._layout.arrays)
        self._extents = self.extents()
        self.flags = 0
        """The floating-point flags that `combine` has raised in arrays."""

    def read(self, i: int) -> memoryview | None:
        """Chunk `i` of this partial, or None if it is all zeros because no run touches it."""
        start, stop = self.bounds[i]
        if not self._is_sparse:
            return self._partial[start:stop]
        if i == 0:
            return self._flat.header
        if not ranges.touching(self._extents, (start, stop)):
            return None
        parts = [(run, part) for run in self.bounds.runs(i) if (part := self._part(run)) is not None]
        if not parts:
            return None
        if parts[0][1].nbytes == stop - start:
            return parts[0][1].view(np.uint8).data
        chunk = np.zeros(stop - start, np.uint8).data
        for run, part in parts:
            run.over(chunk)[...] = part
        return chunk

    def extents(self) -> list[tuple[int, int]]:
        """The bytes of the dense form from each array's first run to its last."""
        arrays = zip(places_of(self._layout).arrays, self._flat.arrays, strict=True)
        return [
            (start + int(table[0, 0]) * elements.itemsize, start + int(table[1, -1]) * elements.itemsize)
            for start, (table, elements) in arrays
            if elements.size
        ]

    def combine(self, i: int, left: memoryview | None, right: memoryview | None, out: memoryview) -> memoryview | None:
        """Chunk `i` of `op(left, right)`, where None is all zeros. `out` may be an operand, or longer than a chunk."""
        if left is None and right is None:
            return None
        start, stop = self.bounds[i]
        out = out[: stop - start]
        if i == 0:
            assert left is not None and right is not None, "a header is never all zeros"
            combine_headers(self._layout, left, right, out)
        for run in self.bounds.runs(i):
            # Zeros are really added: the other operand may come from a dense array, and -0.0 + 0.0 is +0.0.
            first = _zeros(run.length, run.dtype) if left is None else run.over(left)
            second = _zeros(run.length, run.dtype) if right is None else run.over(right)
            self.flags |= self._layout.arrays[run.array].operation.on_arrays(first, second, run.over(out))
        return out

    def _part(self, run: _ChunkSlice) -> Array | None:
        return self._flat.arrays[run.array].part(run.first, run.length, prod(self._layout.arrays[run.array].shape))


@lru_cache(maxsize=4)
def _zeros(length: int, dtype: np.dtype[Any]) -> Array:
    return np.zeros(length, dtype)
