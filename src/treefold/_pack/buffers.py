"""Many small arrays as one buffer. They are copied together only a stretch at a time, as it is hashed or sent."""

from dataclasses import dataclass, replace

import numpy as np

from treefold._native.kernels import describe, join_pieces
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

    def __getitem__(self, part: slice) -> "Concatenated":
        return replace(self, stretch=self.stretch[part])


Buffer = memoryview | Concatenated


def concatenated(arrays: list[Array]) -> Buffer:
    """Contiguous arrays, each aligned."""
    addresses, sizes, _, _ = describe(arrays).T
    stops = np.cumsum(room := sizes + -sizes % ALIGNMENT)
    whole = Concatenated(arrays, np.column_stack([stops - room, addresses, sizes]), range(stops[-1]))
    return whole if len(whole) > AT_ONCE_BYTES else memory_of(whole)


def memory_of(buffer: Buffer) -> memoryview:
    if not isinstance(buffer, Concatenated):
        return buffer
    return memoryview(join_pieces(buffer.table.data, buffer.stretch.start, buffer.stretch.stop))
