"""The bytes that an array's elements lie in. What is in its gaps is another's, and neither travels nor is hashed."""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from treefold._values.arrays import Array
from treefold._values.forms import extent_of, runs_along


class Footprint(NamedTuple):
    low: int
    high: int
    levels: list[tuple[int, int]]
    """A stride and a count for each, from the widest to the bytes that lie side by side."""
    array: Array

    @classmethod
    def of(cls, array: Array) -> "Footprint":
        low, high, _ = extent_of(array)
        (_, count), *outer = runs_along(array)[0]
        return cls(low, high, [*reversed(outer), (1, count * array.itemsize)], array)

    def contains(self, other: "Footprint") -> bool:
        """It may say False wrongly, if the other's steps cut across its rows."""
        reached = np.array(self._digits(other.low - self.low))
        for stride, count in other.levels:
            reached += np.array(self._digits(stride)) * (count - 1)
        return other.low >= self.low and bool((reached < [count for _, count in self.levels]).all())

    def _digits(self, distance: int) -> list[int]:
        digits = []
        for stride, _ in self.levels:
            digit, distance = divmod(distance, stride)
            digits.append(digit)
        return digits

    def copy_into(self, out: Array, start: int) -> None:
        """`out` stands for the bytes from that address on."""
        strides, shape = zip(*self.levels, strict=True)
        _copy(as_strided(byte_at(self.low, self.array), shape, strides), out, start)


def byte_at(address: int, array: Array) -> Array:
    """`array` keeps it alive."""
    first = array[(*[slice(1)] * array.ndim, None)].reshape(1).view(np.uint8)
    return as_strided(first, (2,), (address - extent_of(first)[0],))[1:]


def have_gaps(footprints: list[Footprint]) -> bool:
    """False if those without gaps cover them all. They are in the order of their addresses."""
    reached = footprints[0].low
    for each in footprints:
        if len(each.levels) == 1 and each.low <= reached:
            reached = max(reached, each.high)
    return reached < max(each.high for each in footprints)


def _copy(rows: Array, out: Array, start: int) -> None:
    low, high, _ = extent_of(rows)
    stop, stride = start + len(out), rows.strides[0]
    if high <= start or stop <= low:
        return
    if start <= low and high <= stop:
        target = np.ndarray(rows.shape, np.uint8, out, low - start, rows.strides)
        cell = f"V{rows.shape[-1]}"  # A row of a few bytes is copied in one step.
        target.view(cell)[...] = rows.view(cell)
    elif rows.ndim == 1:
        _copy(rows[max(start - low, 0) : stop - low], out, start)
    else:
        row_bytes = high - low - (len(rows) - 1) * stride
        first, last = max((start - low - row_bytes) // stride + 1, 0), min(-((low - stop) // stride), len(rows))
        whole = range(max(-((low - start) // stride), first), min((stop - low - row_bytes) // stride + 1, last))
        if whole:
            _copy(rows[whole.start : whole.stop], out, start)
        for index in [*range(first, whole.start), *range(whole.stop, last)] if whole else range(first, last):
            _copy(rows[index], out, start)
