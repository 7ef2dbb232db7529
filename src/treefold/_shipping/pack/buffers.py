"""Arrays and the zeros between them as one buffer. It is made only a stretch at a time, as it is hashed or sent."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from treefold._native.kernels import describe, join_pieces
from treefold._shipping.pack.footprints import Footprint
from treefold._values.arrays import ALIGNMENT, Array

AT_ONCE_BYTES = 4 << 20
"""So much is copied or hashed in a millisecond or two, and is worth neither putting off nor another thread."""


@dataclass(frozen=True)
class Concatenated:
    arrays: list[Array]
    table: Array
    """Each array's start here, its address and its size."""
    stretch: range

    def __len__(self) -> int:
        return len(self.stretch)

    def __getitem__(self, part: slice) -> "Buffer":
        stretch, first = self.stretch[part], int(self.table[0, 0])
        if len(self.arrays) == 1 and first <= stretch.start and stretch.stop <= first + self.arrays[0].nbytes:
            return self.arrays[0].reshape(-1).view(np.uint8).data[stretch.start - first : stretch.stop - first]
        return replace(self, stretch=stretch)


@dataclass(frozen=True)
class Gapped:
    """The memory at some addresses, with zeros wherever these arrays have no element."""

    footprints: list[Footprint]
    stretch: range

    def __len__(self) -> int:
        return len(self.stretch)

    def __getitem__(self, part: slice) -> "Buffer":
        return replace(self, stretch=self.stretch[part])


Buffer = memoryview | Concatenated | Gapped


def concatenated(arrays: list[Array], starts: Any, nbytes: int = 0) -> Buffer:
    """Contiguous arrays at those places, with zeros between them, and after them up to `nbytes`."""
    addresses, sizes, _, _ = describe(arrays).T
    stretch = range(max(starts[-1] + sizes[-1], nbytes))
    whole = Concatenated(arrays, np.column_stack([starts, addresses, sizes]), stretch)[:]
    return whole if len(arrays) == 1 or len(whole) > AT_ONCE_BYTES else memory_of(whole)


def parts_of(buffer: Buffer) -> list[memoryview]:
    """Its memory, with no copy of an array that only a few zeros precede."""
    if isinstance(buffer, Concatenated) and len(buffer.arrays) == 1:
        return [memory_of(buffer[:ALIGNMENT]), memory_of(buffer[ALIGNMENT:])]
    return [memory_of(buffer)]


def memory_of(buffer: Buffer) -> memoryview:
    if isinstance(buffer, Gapped):
        memory = np.zeros(len(buffer), np.uint8)
        for each in buffer.footprints:
            each.copy_into(memory, buffer.stretch.start)
        return memory.data
    if not isinstance(buffer, Concatenated):
        return buffer
    return memoryview(join_pieces(buffer.table.data, buffer.stretch.start, buffer.stretch.stop))
