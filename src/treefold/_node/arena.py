"""Shared memory, as ranges of a few large sparse files that workers inherit. They vanish with their last process."""

import mmap
import os
import tempfile
import threading
import time
import weakref
from collections import deque
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import IO

import numpy as np

from .._core.tree import floor_power_of_two
from .._libc import memfd_create, punch_hole
from .._worker.protocol import INLINE_BYTES, Extent

WINDOW_BYTES = 1 << 30  # one mapping serves many segments, because mappings and descriptors are limited
POOL_S = 30.0


@dataclass(frozen=True)
class Segment:
    """Its memory is given back when the last view of it goes."""

    view: memoryview
    extent: Extent | None = None
    """None for a small value that is not in shared memory."""


@dataclass(frozen=True)
class _Range:
    window: mmap.mmap
    window_offset: int
    offset: int
    nbytes: int


def _file_on_disk() -> IO[bytes]:
    folder = os.environ.get("TMPDIR") or "/var/tmp"  # /tmp is often memory
    try:
        return tempfile.TemporaryFile(dir=folder)
    except OSError as error:
        raise OSError(f"a node cannot write to {folder} ({error.strerror}): set $TMPDIR to a folder on disk") from None


class Arena:
    """One file. No offset is ever used for two ranges, so a mapping that a worker has kept cannot go stale."""

    def __init__(self, number: int, chores: Executor, *, on_disk: bool, pooled: bool = False) -> None:
        self._number, self._chores, self._on_disk, self._pooled = number, chores, on_disk, pooled
        self.file = _file_on_disk() if on_disk else open(memfd_create("treefold"), "r+b")  # noqa: SIM115
        weakref.finalize(self, self.file.close)
        self._lock = threading.Lock()
        self._window: mmap.mmap | None = None
        self._window_offset = self._top = self._end = 0
        self._freed: deque[tuple[_Range, float]] = deque()  # a finalizer may run anywhere, so it takes no lock
        self._pool: list[tuple[_Range, float]] = []

    def allocate(self, nbytes: int) -> Segment:
        step = max(floor_power_of_two(nbytes) // 32, mmap.PAGESIZE)
        rounded = -(-nbytes // step) * step if self._pooled else -(-nbytes // mmap.PAGESIZE) * mmap.PAGESIZE
        with self._lock:
            place = self._reuse(rounded) or self._extend(rounded)
        owner = np.frombuffer(place.window, np.uint8, nbytes, place.offset - place.window_offset)
        weakref.finalize(owner, self._release, place).atexit = False
        return Segment(owner.data, (self._number, place.offset, nbytes))

    def trim(self, most_bytes: int) -> int:
        """Give back pooled ranges beyond `most_bytes`, and old ones. Returns the bytes that stay pooled."""
        with self._lock:
            return self._trim(most_bytes)

    def close(self) -> None:
        self._pooled = False
        self.trim(0)

    def _release(self, place: _Range) -> None:
        if self._pooled:
            self._freed.append((place, time.monotonic()))
        else:
            self._chores.submit(self._punch, place)

    def _punch(self, place: _Range) -> None:
        punch_hole(self.file.fileno(), place.offset, place.nbytes)

    def _pooled_bytes(self) -> int:
        while self._freed:
            self._pool.append(self._freed.popleft())
        return sum(place.nbytes for place, _ in self._pool)

    def _trim(self, most_bytes: int) -> int:
        pooled = self._pooled_bytes()
        while self._pool and (pooled > most_bytes or time.monotonic() - self._pool[0][1] > POOL_S):
            place, _ = self._pool.pop(0)
            pooled -= place.nbytes
            self._chores.submit(self._punch, place)
        return pooled

    def _reuse(self, nbytes: int) -> _Range | None:
        pooled = self._pooled_bytes()
        for index in reversed(range(len(self._pool))):
            if self._pool[index][0].nbytes == nbytes:
                return self._pool.pop(index)[0]
        self._trim(pooled - nbytes)  # so that pooling never raises the peak
        return None

    def _extend(self, nbytes: int) -> _Range:
        if self._window is None or self._top + nbytes > self._end:
            size = max(nbytes, WINDOW_BYTES)
            os.ftruncate(self.file.fileno(), self._end + size)
            self._window = mmap.mmap(self.file.fileno(), size, offset=self._end)
            self._window_offset, self._top, self._end = self._end, self._end, self._end + size
        if self._on_disk:
            os.posix_fallocate(self.file.fileno(), self._top, nbytes)  # a full disk is then an error, not a SIGBUS
        self._top += nbytes
        return _Range(self._window, self._window_offset, self._top - nbytes, nbytes)


class Storage:
    """Memory, and disk for when that is short. A worker knows them as files `first` and `first + 1`."""

    def __init__(self, first: int, chores: Executor, *, pooled: bool) -> None:
        self.memory = Arena(first, chores, on_disk=False, pooled=pooled)
        self.disk = Arena(first + 1, chores, on_disk=True)

    @property
    def fds(self) -> list[int]:
        return [self.memory.file.fileno(), self.disk.file.fileno()]

    def allocate_value(self, nbytes: int, on_disk: bool) -> Segment:
        if nbytes <= INLINE_BYTES:
            return Segment(memoryview(bytearray(nbytes)))
        return (self.disk if on_disk else self.memory).allocate(nbytes)

    def copy_to_disk(self, segment: Segment) -> Segment:
        if segment.extent is None:
            return segment
        copy = self.disk.allocate(len(segment.view))
        np.copyto(np.asarray(copy.view), np.asarray(segment.view))
        return copy
