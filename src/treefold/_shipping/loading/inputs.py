"""A job's large inputs in a worker: one copy a node, writable, with writes kept private and visible."""

import bisect
import contextlib
import fcntl
import functools
import itertools
import mmap
import os
import re
import resource
import struct
import weakref
from collections.abc import Callable

import numpy as np
from blake3 import blake3

from treefold._native.kernels import describe
from treefold._python.references import other_references_to_attribute
from treefold._shipping.loading.gate import Flags, Gate
from treefold._shipping.pack.arrays import extent_of
from treefold._shipping.pack.snapshot import digest_of
from treefold._system.libc import HUGE_PAGE_BYTES, map_over, reserve, whole_pages
from treefold._system.lifetimes import Lifetime, State
from treefold._values.arrays import Array
from treefold._values.stream import gates

FileRange = tuple[int, int, int]
"""A descriptor, an offset and a length."""

_PAGE = mmap.PAGESIZE
_PAGES_A_READ = 8192
_BYTES_A_READ = 1 << 20
_GAP = -1  # It stands in the place of a descriptor.
_PAGEMAP_SCAN, _IS_FILE, _IS_PRESENT, _IS_SWAPPED = 0xC0606610, 4, 8, 16
_PAGEMAP = "/proc/self/pagemap"
_PRIVATE_KB = re.compile(rb"^(\w+)-(\w+) .*?^Anonymous: +(\d+).*?^Swap: +(\d+)", re.MULTILINE | re.DOTALL)
_MOST_RUNS = 50_000  # Linux allows a process 65,530 mappings.


def read_extents(extents: list[FileRange]) -> bytes:
    """For the manifest, whose extents are each short enough for one read."""
    return b"".join(os.pread(fd, nbytes, offset) for fd, offset, nbytes in extents)


def _runs(extents: list[FileRange]) -> list[FileRange]:
    """In whole pages, and with neighbours joined."""
    runs: list[FileRange] = []
    for fd, offset, nbytes in extents:
        before = runs.pop()[2] if runs and runs[-1][0] == fd and sum(runs[-1][1:]) == offset else 0
        runs.append((fd, offset - before, before + whole_pages(nbytes)))
    return runs


class _Mapped(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.runs = 0


_mapped = _Mapped()


class Mapping:
    """Extents in a row, each beginning on a page."""

    def __init__(self, extents: list[FileRange], before_copying: Callable[[], None] = lambda: None) -> None:
        self._runs = _runs(extents)
        self._starts = [0, *itertools.accumulate(nbytes for _, _, nbytes in self._runs)]
        self.nbytes = self._starts[-1] - -extents[-1][2] % _PAGE
        self._region, self.address = reserve(self.nbytes)
        placed = (each for each in zip(self._starts, self._runs, strict=False) if each[1][0] != _GAP)
        by_size = sorted(placed, key=lambda each: -each[1][2])
        count = min(len(by_size), max(_MOST_RUNS - _mapped.runs, 0))
        for start, run in by_size[:count]:
            map_over(self.address + start, *run, shared=False)
        Mapping._count(count)
        weakref.finalize(self._region, Mapping._count, -count)
        for start, (fd, offset, nbytes) in by_size[count:]:
            before_copying()
            for at in range(0, nbytes, _BYTES_A_READ):
                data = os.pread(fd, min(_BYTES_A_READ, nbytes - at, self.nbytes - start - at), offset + at)
                if data != bytes(len(data)):
                    self.view()[start + at : start + at + len(data)] = data
        self.written: Array = np.zeros(0, int)
        """The numbers of the pages that this process had written to at the last scan."""

    @staticmethod
    def _count(runs: int) -> None:
        _mapped.runs += runs

    def view(self) -> memoryview:
        return self._region.data

    def replace(self, extents: list[FileRange]) -> None:
        """Others of the same sizes, at the same addresses."""
        self._runs = _runs(extents)
        self._starts = [0, *itertools.accumulate(nbytes for _, _, nbytes in self._runs)]
        for start, run in zip(self._starts, self._runs, strict=False):
            if run[0] != _GAP:
                map_over(self.address + start, *run, shared=False)

    def guard(self, gate: Gate) -> None:
        gates.add(gate)
        weakref.finalize(self._region, gates.discard, gate)

    def scan(self) -> None:
        pages, found = -(-self.nbytes // _PAGE), []
        if not _has_pagemap():
            self.written = np.arange(pages)  # Any may have been written to, so digests compare them all.
            return
        if not len(self.written) and is_surely_unwritten(self.address, self.nbytes):
            return
        with open(_PAGEMAP, "rb", buffering=0) as pagemap:
            for first in range(0, pages, _PAGES_A_READ):
                entries = os.pread(
                    pagemap.fileno(), 8 * min(_PAGES_A_READ, pages - first), 8 * (self.address // _PAGE + first)
                )
                # Bits 63, 62 and 61 say present, swapped and file page. A written page is no longer a file's.
                flags = np.frombuffer(entries, np.uint64) >> np.uint64(61)
                found.append(first + np.flatnonzero((flags == 0b100) | (flags == 0b010)))
        self.written = np.concatenate(found)
        # Before Linux 6.7, a file's huge page lacks the file bit, and so looks like 512 written pages.
        if len(self.written) >= HUGE_PAGE_BYTES // _PAGE and not _has_private_pages(self.address, self.nbytes):
            self.written = self.written[:0]

    def digest_of_writes(self, start: int, stop: int) -> bytes:
        """Empty if these bytes are as they came."""
        pages = self.written[slice(*np.searchsorted(self.written, (start // _PAGE, -(-stop // _PAGE))))]
        if not len(pages):
            return b""
        first, last = (bisect.bisect(self._starts, page * _PAGE) - 1 for page in pages[[0, -1]].tolist())
        extents, low, high = self._runs[first : last + 1], int(pages[0]) * _PAGE, (int(pages[-1]) + 1) * _PAGE
        extents[-1] = *extents[-1][:2], high - self._starts[last]
        fd, offset, nbytes = extents[0]
        extents[0] = fd, offset + low - self._starts[first], nbytes - low + self._starts[first]
        now, original = (np.frombuffer(each.view(), np.uint8) for each in (self, Mapping(extents)))
        runs = np.split(pages, np.flatnonzero(np.diff(pages) > 1) + 1)
        hasher, differs = blake3(), False
        for run in (slice(max(each[0] * _PAGE, start), min((each[-1] + 1) * _PAGE, stop)) for each in runs):
            if (digest := digest_of(now[run])) != digest_of(original[run.start - low : run.stop - low]):
                hasher.update(digest)
                differs = True
        return hasher.digest() if differs else b""

    def is_in_use(self) -> bool:
        return other_references_to_attribute(self, "_region") > 0


class Inputs:
    def __init__(self, buffers: list[list[FileRange]], flags: Flags | None = None) -> None:
        """With `flags`, some blocks may have yet to come."""
        self._buffers, self._flags = buffers, flags
        self._sizes = [sum(nbytes for _, _, nbytes in buffer) for buffer in buffers]
        self._starts: list[int] = []
        self._extents: list[FileRange] = []
        at = 0
        for buffer, nbytes in zip(buffers, self._sizes, strict=True):
            # A huge page can be mapped whole only where it lies as it does in its file.
            if gap := (buffer[0][1] - at) % HUGE_PAGE_BYTES if nbytes >= HUGE_PAGE_BYTES or not at else 0:
                self._extents.append((_GAP, 0, gap))
            self._extents += buffer
            self._starts.append(at + gap)
            at += gap + whole_pages(nbytes)
        self.mappings: list[Mapping] = []
        """One for all the buffers, once one is viewed."""
        self._faults = -1

    def view(self, number: int) -> memoryview:
        self.mappings = self.mappings or [self._map_all()]
        return self.mappings[0].view()[self._starts[number] :][: self._sizes[number]]

    def replace(self, buffers: list[list[FileRange]]) -> None:
        new = itertools.chain.from_iterable(self._buffers[:0] + buffers)
        self._buffers, self._extents = buffers, [each if each[0] == _GAP else next(new) for each in self._extents]
        for mapping in self.mappings:
            mapping.replace(self._extents)

    def _map_all(self) -> Mapping:
        if not self._flags:
            return Mapping(self._extents)
        mapping, starts = Mapping(self._extents, functools.partial(self._flags.wait_for, slice(None))), list[int]()
        for start, buffer in zip(self._starts, self._buffers, strict=True):
            starts += itertools.accumulate((nbytes for _, _, nbytes in buffer[:-1]), initial=mapping.address + start)
        mapping.guard(Gate(self._flags, starts, mapping.address + mapping.nbytes))
        return mapping

    def read(self, number: int) -> memoryview:
        """For a buffer that `fn` cannot reach."""
        return Mapping(self._buffers[number]).view()

    def scan(self) -> None:
        """Find the written pages, which takes up to 15 ms a GB.

        The first write to a page is a page fault, and makes a private copy of the page.
        """
        if self.mappings and (self._faults != _page_faults() or not _has_pagemap()):
            self.mappings[0].scan()
            self._faults = _page_faults()

    def digest(self, array: Array) -> bytes:
        """A value that changes when the array does. It reads an input only where the last scan found writes."""
        start, stop, first = extent_of(array)
        for mapping in self.mappings:
            if 0 <= (at := start - mapping.address) < mapping.nbytes:
                writes = mapping.digest_of_writes(at, at + stop - start) if len(mapping.written) else b""
                return struct.pack("q", first - mapping.address) + writes
        return digest_of(array)

    def digests(self, arrays: list[Array]) -> list[bytes]:
        """The same for many."""
        for mapping in self.mappings:
            places = describe(arrays)[:, 0] - mapping.address
            if not len(mapping.written) and ((places >= 0) & (places < mapping.nbytes)).all():
                return [*places.view("V8").tolist()]
        return [*map(self.digest, arrays)]


def is_surely_unwritten(address: int, nbytes: int) -> bool:
    """Of a copy-on-write mapping. Linux 6.7 can search for a private page itself, and takes a huge page in one step."""
    found = np.zeros(3, np.uint64)
    where = 96, 0, address, address + whole_pages(nbytes), 0, found.ctypes.data, 1, 1
    # The masks are: inverted, all of, any of, and to report.
    what = _IS_FILE, _IS_FILE, _IS_PRESENT | _IS_SWAPPED, _IS_PRESENT
    with contextlib.suppress(OSError), open(_PAGEMAP, "rb", buffering=0) as pagemap:
        return not fcntl.ioctl(pagemap, _PAGEMAP_SCAN, bytearray(struct.pack("12Q", *where, *what)))
    return False


@functools.cache
def _has_pagemap() -> bool:
    """gVisor has none."""
    try:
        os.close(os.open(_PAGEMAP, os.O_RDONLY))
    except (FileNotFoundError, PermissionError):
        return False
    return True


def _has_private_pages(address: int, nbytes: int) -> bool:
    """Whether any mapping in that range has a page of its own, in memory or swapped out."""
    with open("/proc/self/smaps", "rb") as smaps:
        found = _PRIVATE_KB.findall(smaps.read())
    inside = [each[2:] for each in found if int(each[0], 16) < address + nbytes and address < int(each[1], 16)]
    return not inside or any(int(kb) for sizes in inside for kb in sizes)


def _page_faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt
