"""A job's large inputs in a worker: one copy a node, writable, with writes kept private."""

import mmap
import os
import sys

import numpy as np

from treefold._libc import MAP_NORESERVE, map_privately
from treefold._ship.arrays import extent_of

Extent = tuple[int, int, int]
"""A descriptor, an offset and a length."""

_HELD_ONLY_HERE = 2


def read_extents(extents: list[Extent]) -> bytes:
    """For the manifest, whose extents are each short enough for one read."""
    return b"".join(os.pread(fd, nbytes, offset) for fd, offset, nbytes in extents)


class Mapping:
    def __init__(self, extents: list[Extent]) -> None:
        self.nbytes = sum(nbytes for _, _, nbytes in extents)
        self._region = mmap.mmap(-1, self.nbytes, mmap.MAP_PRIVATE | MAP_NORESERVE)
        self._address = address = extent_of(np.frombuffer(self._region, np.uint8))[0]
        for fd, offset, nbytes in extents:
            map_privately(address, fd, offset, nbytes)
            address += nbytes

    def view(self) -> memoryview:
        return memoryview(self._region)

    def written_pages(self) -> int:
        """Bits 63 and 61 of a page's entry say present and file page. A written page is no longer a file's."""
        with open("/proc/self/pagemap", "rb") as pagemap:
            pagemap.seek(self._address // mmap.PAGESIZE * 8)
            entries = np.frombuffer(pagemap.read(-(-self.nbytes // mmap.PAGESIZE) * 8), np.uint64)
        return int(np.count_nonzero(entries >> np.uint64(61) == 0b100))

    def is_in_use(self) -> bool:
        return sys.getrefcount(self._region) > _HELD_ONLY_HERE
