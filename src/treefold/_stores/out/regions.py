"""The bytes that an array takes, in a file or in memory."""

import itertools
import mmap
from collections.abc import Callable, Iterator
from math import prod
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from treefold._system.memory_maps import MemoryMap

_MOST_WORK: Any = 10_000


class Region(msgspec.Struct, frozen=True):
    start: int
    axes: tuple[tuple[int, int], ...]
    """Each one's stride and length, the shortest stride first. None runs backwards."""
    itemsize: int

    @classmethod
    def of(cls, array: NDArray[Any], within: MemoryMap | None = None) -> "Region":
        """In memory, or in the file of the map that it lies `within`."""
        shift = within.offset - within.addresses.start if within else 0
        axes = [(stride, edge) for stride, edge in zip(array.strides, array.shape, strict=True) if edge != 1]
        start = array.ctypes.data + sum(min(stride * (edge - 1), 0) for stride, edge in axes if edge)
        return cls(start + shift, tuple(sorted((abs(stride), edge) for stride, edge in axes)), array.itemsize)

    @property
    def stop(self) -> int:
        return self.start + sum(stride * (edge - 1) for stride, edge in self.axes) + self.itemsize

    def overlaps(self, other: "Region") -> bool:
        """True also if that is too hard to tell."""
        try:
            return bool(np.shares_memory(self._outline(), other._outline(), _MOST_WORK))
        except np.exceptions.TooHardError:
            return True

    def covers(self, other: "Region") -> bool:
        is_solid = self.stop - self.start == prod(edge for _, edge in self.axes) * self.itemsize
        return self == other or (is_solid and self.start <= other.start and other.stop <= self.stop)

    def stretches(self) -> Iterator[tuple[int, int]]:
        """Starts and lengths that cover it, and take in no page that it does not touch."""
        length, axes = self.itemsize, list(self.axes)
        while axes and axes[0][0] - length < mmap.PAGESIZE:
            stride, edge = axes.pop(0)
            length += stride * (edge - 1)
        for steps in itertools.product(*(range(0, stride * edge, stride) for stride, edge in reversed(axes))):
            yield self.start + sum(steps), length

    def _outline(self) -> NDArray[Any]:
        """An array that must never be read. numpy takes no address of 0."""
        strides, shape = zip(*self.axes, (1, self.itemsize), strict=True)
        facts = {"data": (self.start + 1, True), "shape": shape, "strides": strides, "typestr": "|u1", "version": 3}
        return np.asarray(SimpleNamespace(__array_interface__=facts))


def map_under(array: NDArray[Any], maps: Callable[[], list[MemoryMap]]) -> MemoryMap | None:
    """That of a file."""
    if array.base is None or not array.size:
        return None
    address = array.ctypes.data
    return next((each for each in maps() if address in each.addresses and int(each.inode)), None)


def is_of_an_mmap(owner: Any) -> bool:
    """A library's static data lies in a map too, but nobody takes that for its file."""
    while isinstance(owner, np.ndarray | memoryview):
        owner = owner.base if isinstance(owner, np.ndarray) else owner.obj
    return isinstance(owner, mmap.mmap)
