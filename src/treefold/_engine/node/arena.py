"""Shared memory, as ranges of a few large sparse files that workers inherit. They vanish with their last process."""

import bisect
import fcntl
import functools
import itertools
import mmap
import os
import resource
import secrets
import threading
import time
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, Future
from dataclasses import dataclass
from typing import IO

import numpy as np

from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.tree import floor_power_of_two
from treefold._engine.node.disk import NoRoom, OnDisk, SpillFile
from treefold._engine.supervision.protocol import INLINE_BYTES, MOST_FILES, Extent
from treefold._sizes import format_size
from treefold._system.disk_files import temporary_file
from treefold._system.libc import HUGE_PAGE_BYTES, map_file, memfd_create, prefault, punch_hole, whole_pages
from treefold._system.machine import free_address_space, limit
from treefold._system.threads import Threads
from treefold._values.arrays import Array

SLAB_BYTES = 32 << 20  # the ranges inside one share a mapping, because a process may have only 65,530
LARGEST_FILE_BYTES = 1 << 43
SPARE_ADDRESS_BYTES = 128 << 20  # for the node's own heap and threads
POOL_S = 30.0
POOLED_BLOCK_BYTES = 256 << 10  # all but the last block of a large array are multiples of this
MOST_OVERSIZE = 64  # results differ in size, and making new pages takes several times as long as filling old ones
_serials = itertools.count(1)


@dataclass(frozen=True)
class Segment:
    """Its memory is given back when the last view of it goes."""

    view: memoryview
    extent: Extent | None = None
    """None for a small value that is not in shared memory."""
    serial: int = 0
    """The same for two segments if their pages are."""
    range_bytes: int = 0
    """Of the range that it is the start of."""
    is_fresh: bool = False
    """Whether its pages have yet to be made."""
    joins: tuple[ValueId, ...] = ()
    """In the head of a joined value: its operands."""
    page_bytes: int = 0
    """For a page of items, how much of the view it takes."""
    on_disk: OnDisk | None = None

    def seal(self) -> None:
        """Whoever has written it calls this, off the loop."""
        if self.on_disk:
            self.on_disk.seal()


def parts_of(value: ValueId, values: dict[ValueId, Segment]) -> list[Segment]:
    """Where a value's bytes are, in order."""
    segment = values[value]
    return [segment, *(part for operand in segment.joins for part in parts_of(operand, values))]


def check_on_disk(segments: Iterable[Segment], on_headway: Callable[[], object] = lambda: None) -> None:
    for segment in segments:
        if segment.on_disk:
            segment.on_disk.check(on_headway)


@dataclass(eq=False)
class _Range:
    start: int
    """Counted through all of the arena's files."""
    nbytes: int
    view: memoryview
    serial: int


class Gaps:
    """Free space. The smallest gap that fits is used, and neighbours join. A large range begins on a huge page."""

    def __init__(self) -> None:
        self._by_size: list[tuple[int, int]] = []
        self._stop_of: dict[int, int] = {}
        self._start_of: dict[int, int] = {}

    def take(self, nbytes: int) -> int | None:
        step = HUGE_PAGE_BYTES if nbytes >= HUGE_PAGE_BYTES else 1
        for index in range(bisect.bisect(self._by_size, (nbytes, -1)), len(self._by_size)):
            size, low = self._by_size[index]
            if (start := low + -low % step) + nbytes <= low + size:
                self._remove(low)
                for rest in ((low, start), (start + nbytes, low + size)):
                    if rest[0] < rest[1]:
                        self.give(*rest)
                return start
        return None

    def give(self, start: int, stop: int) -> None:
        if start in self._start_of:
            start = self._remove(self._start_of[start])[0]
        if stop in self._stop_of:
            stop = self._remove(stop)[1]
        self._stop_of[start], self._start_of[stop] = stop, start
        bisect.insort(self._by_size, (stop - start, start))

    def _remove(self, start: int) -> tuple[int, int]:
        stop = self._stop_of.pop(start)
        del self._start_of[stop], self._by_size[bisect.bisect_left(self._by_size, (stop - start, start))]
        return start, stop


class _FreeRanges:
    """Ranges that keep their pages for the next value. There may be many thousands, so nothing here scans them."""

    def __init__(self, is_in_order: bool) -> None:
        """Blocks are taken in their file's order, so that a worker maps a model as a few runs of huge pages."""
        self.nbytes, self._is_in_order = 0, is_in_order
        self._freed_at: OrderedDict[_Range, float] = OrderedDict()
        self._by_size: list[_Range] = []

    def add(self, place: _Range, freed_at: float) -> None:
        self._freed_at[place] = freed_at
        self.nbytes += place.nbytes
        bisect.insort(self._by_size, place, key=self._key)

    def oldest(self) -> tuple[_Range, float]:
        return next(iter(self._freed_at.items()))

    def smallest(self, least_bytes: int = 0) -> _Range | None:
        """Of several, it is the first in order, or else the one that was used last."""
        index = bisect.bisect_left(self._by_size, least_bytes, key=lambda place: place.nbytes)
        return self._by_size[index] if index < len(self._by_size) else None

    def take(self, place: _Range) -> _Range:
        del self._by_size[bisect.bisect_left(self._by_size, self._key(place), key=self._key)]
        del self._freed_at[place]
        self.nbytes -= place.nbytes
        return place

    def _key(self, place: _Range) -> tuple[float, ...]:
        return place.nbytes, 0 if self._is_in_order else -self._freed_at[place], place.start


@functools.cache
def disk_chores() -> Threads:
    """A slow disk must not hold up the threads that give back memory."""
    return Threads(1, "treefold-disk")


def _file_bytes() -> int:
    return min(limit(resource.RLIMIT_FSIZE), LARGEST_FILE_BYTES) // mmap.PAGESIZE * mmap.PAGESIZE


def _file_count(memory: int) -> int:
    """One, unless `ulimit -f` keeps files small."""
    return min(-(-2 * memory // max(_file_bytes(), 1)), MOST_FILES)


def most_shared_bytes(memory: int) -> int:
    """What `ulimit -f` and `ulimit -v` leave for shared memory."""
    return min(_file_count(memory) * _file_bytes(), free_address_space() - SPARE_ADDRESS_BYTES)


def _new_file(on_disk: bool, name: str) -> IO[bytes]:
    file: IO[bytes]
    if on_disk:
        file = temporary_file()
    else:
        file = open(memfd_create(name), "r+b")  # noqa: SIM115
        file.truncate(_file_bytes())
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)  # so that a stray write() of fn's lands beyond every value
    return file


class Arena:
    def __init__(
        self, first: int, count: int, chores: Executor, *, on_disk: bool, pooled: bool = False, exact: bool = False
    ) -> None:
        """A worker knows its `count` files by the numbers from `first` on.

        An `exact` pool has only whole pages, and gives a range only for its own size. So the next owner, who
        may be another caller, overwrites every byte.
        """
        self.first, self._chores, self._on_disk, self._pooled, self._exact = first, chores, on_disk, pooled, exact
        self.name = f"treefold-{secrets.token_hex(16)}"
        self.files: list[IO[bytes]] = []
        weakref.finalize(self, lambda files: [file.close() for file in files], self.files)
        self._file_bytes, self._gaps = _file_bytes(), Gaps()
        self._stride = (self._file_bytes // SLAB_BYTES + 1) * SLAB_BYTES  # so that no gap or slab lies in two files
        for number in range(count):
            self.files.append(_new_file(on_disk, self.name))
            self._gaps.give(number * self._stride, number * self._stride + self._file_bytes)
        self._spill_files = [SpillFile(file) for file in self.files if on_disk]
        self._lock, self._punching = threading.Lock(), threading.Lock()
        self._slabs: weakref.WeakValueDictionary[int, Array] = weakref.WeakValueDictionary()
        self._freed: deque[tuple[_Range, float]] = deque()  # a finalizer may run anywhere, so it takes no lock
        self._unwanted: deque[_Range] = deque()
        self._pool = _FreeRanges(exact)
        self.is_budgeted = False
        """Whether `trim` keeps the pool within what the jobs could fill. If not, a new range replaces pooled ones."""
        self._oversized: dict[_Range, int] = {}
        """Ranges of which only so many bytes are in use. The rest counts as pooled."""
        self._unused_bytes = self._most_pooled_bytes = 0
        self._making: Future[None] | None = None

    def allocate(self, nbytes: int) -> Segment:
        step = max(floor_power_of_two(nbytes) // 32, mmap.PAGESIZE)
        rounded = -(-nbytes // step) * step if self._pooled and not self._exact else whole_pages(nbytes)
        reused = self._reuse(rounded) if self._may_pool(nbytes) else None
        try:
            place = reused or self._new_range(rounded)
        except NoRoom:
            self.trim(0)
            self._punch()
            place = self._new_range(rounded)
        owner = np.frombuffer(place.view, np.uint8, nbytes)
        weakref.finalize(owner, self._release, place).atexit = False
        file, offset = divmod(place.start, self._stride)
        extent = self.first + file, offset, nbytes
        on_disk = OnDisk(self._spill_files[file], offset, nbytes) if self._on_disk else None
        return Segment(owner.data, extent, place.serial, place.nbytes, not reused, on_disk=on_disk)

    def make_ahead(self, nbytes: int) -> None:
        """Another thread makes the pages for the next such value, if the pool has none and has room for them."""
        with self._lock:
            self._collect_freed()
            room = self._most_pooled_bytes - self._pool.nbytes - self._unused_bytes
            if self._pool.smallest(nbytes) or 2 * nbytes > room or not (self._making is None or self._making.done()):
                return
        self._making = self._chores.submit(lambda: prefault(self.allocate(nbytes).view))

    def stock(self, sizes: list[int], is_wanted: Callable[[], bool]) -> None:
        """Pools ranges of these sizes until the pool has their sum, as long as that leaves as much again free."""
        total = sum(sizes)
        for nbytes in filter(self._may_pool, sizes):
            with self._lock:
                self._collect_freed()
                if self._pool.nbytes + nbytes > total or 2 * total > self._most_pooled_bytes or not is_wanted():
                    return
            try:
                place = self._new_range(nbytes)
            except NoRoom:
                return
            prefault(place.view)
            self._release(place)

    def trim(self, most_bytes: int) -> int:
        """Give back pooled ranges beyond `most_bytes`, and old ones. Returns the bytes that stay pooled."""
        with self._lock:
            self._collect_freed()
            self._most_pooled_bytes = most_bytes
            pool, too_old = self._pool, time.monotonic() - POOL_S
            while pool.nbytes and (pool.nbytes + self._unused_bytes > most_bytes or pool.oldest()[1] < too_old):
                self._give_back(pool.take(pool.oldest()[0]))
            while self._oversized and pool.nbytes + self._unused_bytes > most_bytes:
                place, used = self._oversized.popitem()
                self._give_back(_Range(place.start + used, place.nbytes - used, place.view, 0))
                self._unused_bytes -= place.nbytes - used
                place.nbytes = used
            return pool.nbytes + self._unused_bytes

    def settle(self) -> None:
        """Returns once the system has back all that is beyond the last `trim`, also what was freed since."""
        self.trim(self._most_pooled_bytes)
        self._punch()

    def close(self) -> None:
        self.trim(0)  # first, or a range could be given back whole and then its end again
        self._pooled = False
        self.trim(0)

    def _may_pool(self, nbytes: int) -> bool:
        return self._pooled and not (self._exact and nbytes % POOLED_BLOCK_BYTES)

    def _release(self, place: _Range) -> None:
        if self._may_pool(place.nbytes):
            self._freed.append((place, time.monotonic()))
        else:
            self._give_back(place)

    def _give_back(self, place: _Range) -> None:
        self._unwanted.append(place)
        self._chores.submit(self._punch)

    def _punch(self) -> None:
        with self._punching:
            while self._unwanted:
                place = self._unwanted.popleft()
                self._free(place.start, place.nbytes)
                del place  # which unmaps it

    def _free(self, start: int, nbytes: int) -> None:
        file, offset = divmod(start, self._stride)
        punch_hole(self.files[file].fileno(), offset, nbytes)
        with self._lock:
            self._gaps.give(start, start + nbytes)

    def _collect_freed(self) -> None:
        while self._freed:
            place, freed_at = self._freed.popleft()
            self._unused_bytes -= place.nbytes - self._oversized.pop(place, place.nbytes)
            self._pool.add(place, freed_at)

    def _reuse(self, nbytes: int) -> _Range | None:
        with self._lock:
            self._collect_freed()
            best = self._pool.smallest(nbytes)
            if best is None or best.nbytes > (1 if self._exact else MOST_OVERSIZE) * nbytes:
                # The smallest go, and in time the rest fit any result.
                while nbytes > 0 and not self.is_budgeted and (smallest := self._pool.smallest()):
                    self._give_back(self._pool.take(smallest))
                    nbytes -= smallest.nbytes
                return None
            if best.nbytes > nbytes:
                self._oversized[best] = nbytes
                self._unused_bytes += best.nbytes - nbytes
            return self._pool.take(best)

    def _new_range(self, nbytes: int) -> _Range:
        with self._lock:
            start = self._gaps.take(nbytes)
        if start is None:
            most = format_size(self._file_bytes)
            raise NoRoom(f"{format_size(nbytes)} more do not fit in its files, which `ulimit -f` keeps to {most} each")
        try:
            if self._on_disk:
                self._spill_files[start // self._stride].reserve(start % self._stride, nbytes)
            slab, offset = divmod(start, SLAB_BYTES)
            if offset + nbytes > SLAB_BYTES:
                return _Range(start, nbytes, self._map(start, nbytes), next(_serials))
            if (mapping := self._slabs.get(slab)) is None:
                mapping = self._slabs[slab] = np.asarray(self._map(start - offset, SLAB_BYTES))
            return _Range(start, nbytes, mapping.data[offset : offset + nbytes], next(_serials))
        except NoRoom:
            self._free(start, nbytes)
            raise

    def _map(self, start: int, nbytes: int) -> memoryview:
        if nbytes + SPARE_ADDRESS_BYTES > free_address_space():
            most = format_size(limit(resource.RLIMIT_AS))
            raise NoRoom(
                f"{format_size(nbytes)} more do not fit in its address space, which `ulimit -v` keeps to {most}"
            )
        file, offset = divmod(start, self._stride)
        try:
            return map_file(self.files[file].fileno(), offset, nbytes, shared=True)
        except OSError as error:
            raise NoRoom(f"it cannot map {format_size(nbytes)} more: {error}") from None


class Storage:
    """Memory, and disk for when that is short. A worker gets the blocks' files, and then its driver's values'."""

    def __init__(self, memory: int, chores: Executor, *, for_values: bool) -> None:
        count = _file_count(memory)
        first = 2 * count * for_values
        self.memory = Arena(first, count, chores, on_disk=False, pooled=True, exact=not for_values)
        self.disk = Arena(first + count, count, disk_chores(), on_disk=True)

    @property
    def fds(self) -> list[int]:
        return [file.fileno() for file in (*self.memory.files, *self.disk.files)]

    def allocate_value(self, nbytes: int, on_disk: bool) -> Segment:
        if nbytes <= INLINE_BYTES:
            return Segment(memoryview(bytearray(nbytes)))
        return (self.disk if on_disk else self.memory).allocate(nbytes)

    def has_disk_to_spare(self, nbytes: int) -> bool:
        """Whether as much would stay free as it has taken. The rest is for the files of `fn`, and of others."""
        fds = [file.fileno() for file in self.disk.files]
        disk, taken = os.fstatvfs(fds[0]), sum(512 * os.fstat(fd).st_blocks for fd in fds)
        return taken + nbytes <= disk.f_bavail * disk.f_frsize - nbytes

    def copy_to_disk(self, segment: Segment) -> Segment:
        if segment.extent is None:
            return segment
        copy = self.disk.allocate(len(segment.view))
        assert copy.on_disk
        copy.on_disk.write(segment.view)
        return copy

    def copy_to_memory(self, segment: Segment) -> Segment:
        check_on_disk([segment])
        copy = self.allocate_value(len(segment.view), on_disk=False)
        np.copyto(np.asarray(copy.view), np.asarray(segment.view))
        return copy
