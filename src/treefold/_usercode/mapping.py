"""A broadcast input in a worker's memory: one copy a node, writable, with writes kept private and visible."""

import ctypes
import mmap
import os
import sys

import numpy as np

Extent = tuple[int, int, int]
"""A descriptor, an offset and a length."""

_PAGE = mmap.PAGESIZE
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_PROTECTION = mmap.PROT_READ | mmap.PROT_WRITE
_PAGES_A_READ = 8192
_HELD_ONLY_HERE = 2
_BYTES_HEADER = bytes.__basicsize__ - 1

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_int64)


def read_extents(extents: list[Extent]) -> bytearray:
    data = bytearray(sum(nbytes for _, _, nbytes in extents))
    rest = memoryview(data)
    for fd, offset, nbytes in extents:
        while nbytes:
            got = os.preadv(fd, [rest[:nbytes]], offset)
            if not got:
                raise EOFError("an input is shorter than its extents")
            rest, offset, nbytes = rest[got:], offset + got, nbytes - got
    return data


class Mapping:
    def __init__(self, extents: list[Extent]) -> None:
        self.nbytes = sum(nbytes for _, _, nbytes in extents)
        self._bytes: bytes | None = None
        # A spare page on each side makes room for the header and the final zero of a `bytes` object.
        self._region = mmap.mmap(-1, self.nbytes + 3 * _PAGE, mmap.MAP_PRIVATE | _MAP_NORESERVE)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self._region)) + _PAGE
        self._watched_pages = -(-self.nbytes // _PAGE)
        address = self.address
        for fd, offset, nbytes in extents:
            flags = mmap.MAP_PRIVATE | _MAP_FIXED | _MAP_NORESERVE
            if _libc.mmap(address, nbytes, _PROTECTION, flags, fd, offset) == -1:
                raise OSError(ctypes.get_errno(), f"cannot map an input: {os.strerror(ctypes.get_errno())}")
            address += nbytes

    def view(self) -> memoryview:
        return memoryview(self._region)[_PAGE : _PAGE + self.nbytes]

    def as_bytes(self) -> bytes:
        """A real `bytes` object whose content is the mapping. No API makes one, so its header is written by hand."""
        if self._bytes is None:
            start, template = self.address - _BYTES_HEADER, bytes(2)
            ctypes.memmove(start, id(template), _BYTES_HEADER)
            # The copied reference count stands for a holder that never lets go, so Python never frees the object.
            ctypes.c_ssize_t.from_address(start + object.__basicsize__).value = self.nbytes
            self._region[_PAGE + self.nbytes] = 0
            self._watched_pages = self.nbytes // _PAGE
            self._bytes = ctypes.cast(start, ctypes.py_object).value
            self._idle_count = sys.getrefcount(self._bytes)
        assert self._bytes is not None
        return self._bytes

    def written_share(self) -> float:
        """The share of its pages that this process has written to."""
        written = 0
        with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
            for first in range(0, self._watched_pages, _PAGES_A_READ):
                count = min(_PAGES_A_READ, self._watched_pages - first)
                entries = os.pread(pagemap.fileno(), 8 * count, 8 * (self.address // _PAGE + first))
                # Bits 63, 62 and 61 say present, swapped and file page. A written page is no longer a file's.
                flags = np.frombuffer(entries, np.uint64) >> np.uint64(61)
                written += int(np.count_nonzero((flags == 0b100) | (flags == 0b010)))
        return written / self._watched_pages

    def undo_writes(self) -> None:
        self._region.madvise(mmap.MADV_DONTNEED, _PAGE, self._watched_pages * _PAGE)

    def release(self) -> bool:
        """Unmap it, unless something still uses it."""
        # numpy keeps a reference to the region but no buffer, so `close` would succeed under a live array.
        if sys.getrefcount(self._region) > _HELD_ONLY_HERE or (
            self._bytes is not None and sys.getrefcount(self._bytes) > self._idle_count
        ):
            return False
        self._bytes = None
        self._region.close()
        return True
