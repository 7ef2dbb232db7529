"""An array's cells, cut into boxes of one shape."""

import itertools
from collections.abc import Iterator
from math import prod

from msgspec import Struct

Index = tuple[int, ...]


class Box(Struct, frozen=True, array_like=True):
    start: Index
    shape: Index

    @property
    def slices(self) -> tuple[slice, ...]:
        return tuple(slice(start, start + edge) for start, edge in zip(self.start, self.shape, strict=True))

    def parts(self, cell: Index) -> Iterator[tuple["Box", "Box"]]:
        """Each as it lies in this box, and in the array."""
        for part in Grid(self.shape, cell):
            yield part, Box(tuple(map(sum, zip(self.start, part.start, strict=True))), part.shape)


class Grid(Struct, frozen=True, array_like=True):
    """Its boxes are numbered in C order. Those at the far edges are cut short."""

    shape: Index
    cell: Index

    @property
    def counts(self) -> Index:
        return tuple(-(-size // edge) for size, edge in zip(self.shape, self.cell, strict=True))

    def __len__(self) -> int:
        return prod(self.counts)

    def __getitem__(self, number: int) -> Box:
        counts = self.counts
        return self._at(tuple(number // prod(counts[axis + 1 :]) % count for axis, count in enumerate(counts)))

    def __iter__(self) -> Iterator[Box]:
        return map(self._at, itertools.product(*map(range, self.counts)))

    def touching(self, low: Index, high: Index) -> Iterator[Box]:
        places = (
            range(start // edge, -(-stop // edge)) for start, stop, edge in zip(low, high, self.cell, strict=True)
        )
        return map(self._at, itertools.product(*places))

    def _at(self, place: Index) -> Box:
        start = tuple(at * edge for at, edge in zip(place, self.cell, strict=True))
        return Box(
            start, tuple(min(edge, size - at) for at, edge, size in zip(start, self.cell, self.shape, strict=True))
        )


def grown(unit: Index, shape: Index, elements: int, order: Index = ()) -> Index:
    """A cell of whole units, with at most so many elements unless one unit has more.

    It grows along the axes that come last in `order`, so that it is a few long runs in memory.
    """
    cell = list(unit)
    for axis in reversed(order or range(len(shape))):
        needed = max(-(-shape[axis] // unit[axis]), 1)
        times = max(elements // max(prod(map(min, cell, shape)), 1), 1)
        cell[axis] *= -(-needed // -(-needed // times))  # as even as that many parts can be
        if times < needed:
            break
    return tuple(cell)


class Stage(Struct, frozen=True, array_like=True):
    """How one attempt at a box of a Zarr array is to be staged."""

    prefix: bytes
    """Of its files' paths. No other attempt has it."""
    description: bytes
    unit: Index
    skips_zeros: bool

    def path_of(self, unit: int) -> bytes:
        return b"%s-%d" % (self.prefix, unit)
