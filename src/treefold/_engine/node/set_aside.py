"""Keeps on disk what other callers' jobs push out of the cache, of each connected caller's last inputs.

No job depends on it. A block that comes back late, or without its digest, is fetched like any other.
"""

import errno
import os
import threading
import time
from collections.abc import Callable, Container, Iterable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from math import inf
from typing import IO

from treefold._engine.core.blocks import BlockKey, digest
from treefold._engine.core.messages import DriverId
from treefold._engine.core.node.ledger import CACHE_SHARE
from treefold._engine.node.arena import Segment
from treefold._system.disk_files import temporary_file
from treefold._system.file_stamps import is_in_memory
from treefold._system.threads import unawaited

LEAST_BYTES = 256 << 10
DISK_SHARE = 0.1  # of the free space
PATIENCE_S, LEAST_RATE = 1.0, 100e6  # for the read of a block


@dataclass(eq=False)
class _Inputs:
    keys: set[BlockKey]
    offsets: dict[BlockKey, int] = field(default_factory=dict)
    file: IO[bytes] | None = None
    nbytes: int = 0


class SetAside:
    def __init__(self, memory: int, disk: Executor) -> None:
        """`disk` has one thread, and only that touches the files."""
        self._disk, self._lock = disk, threading.RLock()
        self._most_bytes = CACHE_SHARE * memory
        """Of one caller. Larger inputs leave memory short, and then the disk is for spills."""
        self._last: dict[DriverId, _Inputs] = {}
        self._unwritten: dict[BlockKey, tuple[_Inputs, Segment]] = {}
        self._ahead: dict[BlockKey, tuple[_Inputs, Segment]] = {}
        """Also to be written, but still in the cache, so they take no memory of their own."""
        self._is_writing = False
        self._cleared_at = -inf

    def job_ended(self, driver: DriverId, keys: Iterable[BlockKey]) -> None:
        large = {key for key in keys if key[1] >= LEAST_BYTES}
        with self._lock:
            if sum(size for _, size in large) > self._most_bytes:
                self.forget(driver)
            elif large:  # A small call between two large ones changes nothing.
                if driver in self._last and not large.issuperset(self._last[driver].offsets):
                    self.forget(driver)
                self._last.setdefault(driver, _Inputs(large)).keys = large

    def forget(self, driver: DriverId) -> None:
        with self._lock:
            if inputs := self._last.pop(driver, None):
                self._unwritten = {key: each for key, each in self._unwritten.items() if each[0] is not inputs}
                self._ahead = {key: each for key, each in self._ahead.items() if each[0] is not inputs}
                self._disk.submit(lambda: inputs.file and inputs.file.close())

    def clear(self) -> None:
        with self._lock:
            had_any = any(each.nbytes for each in self._last.values())
            for driver in list(self._last):
                self.forget(driver)
            if had_any:
                self._cleared_at = inf
                self._disk.submit(lambda: setattr(self, "_cleared_at", time.monotonic()))

    def excuses(self, began_at: float) -> bool:
        """A task that began then has found a disk full, and gets it back. True if these files may have filled it."""
        self.clear()
        return began_at < self._cleared_at

    def evicted(self, key: BlockKey, segment: Segment, busy: Container[DriverId]) -> None:
        """A caller that is `busy` with a job has new inputs, so an inversion's old models are not written."""
        with self._lock:
            self._ahead.pop(key, None)
            owners = (each for driver, each in self._last.items() if key in each.keys and driver not in busy)
            if key[1] >= LEAST_BYTES and (inputs := next(owners, None)) and key not in self:
                self._unwritten[key] = inputs, segment

    def write_ahead(self, cached: Callable[[BlockKey], Segment | None]) -> None:
        """Of inputs that have begun to go, the rest may be evicted for a worker, which leaves no time to write it."""
        with self._lock:
            for inputs in {inputs for inputs, _ in self._unwritten.values()}:
                for key in inputs.keys - inputs.offsets.keys():
                    if segment := cached(key):
                        self._ahead[key] = inputs, segment

    def take_unwritten(self, key: BlockKey) -> Segment | None:
        with self._lock:
            return self._unwritten.pop(key, (None, None))[1]

    def trim(self, most_bytes: int) -> int:
        """Evicted blocks wait for the disk only in so much free memory. Returns what they take."""
        with self._lock:
            nbytes = sum(size for _, size in self._unwritten)
            while nbytes > max(most_bytes, 0):
                nbytes -= self._unwritten.popitem()[0][1]
            if nbytes and not self._is_writing:
                self._is_writing = True
                unawaited(self._disk.submit(self._write_next))
        return nbytes

    def __contains__(self, key: BlockKey) -> bool:
        return self._holder_of(key) is not None

    def read(self, key: BlockKey) -> bytes | None:
        """It waits for the disk, so not on the loop."""
        if not (inputs := self._holder_of(key)):
            return None
        try:
            return self._disk.submit(_read, inputs, key).result(PATIENCE_S + key[1] / LEAST_RATE)
        except (OSError, MemoryError):  # A timeout is an OSError too.
            self.clear()
            return None

    def _holder_of(self, key: BlockKey) -> _Inputs | None:
        with self._lock:
            return next((each for each in self._last.values() if key in each.offsets), None)

    def _write_next(self) -> None:
        """One block at a time, so that a read need not wait for them all."""
        with self._lock:
            self._is_writing = bool(waiting := self._unwritten or self._ahead)
            if not self._is_writing:
                return
            key, (inputs, segment) = next(iter(waiting.items()))
            taken = sum(each.nbytes for each in self._last.values())
        try:
            offset = _append(inputs, segment.view, taken)
            with self._lock:
                inputs.offsets[key] = offset
                self._unwritten.pop(key, None)
                self._ahead.pop(key, None)
        except (OSError, MemoryError):
            with self._lock:
                self._unwritten.clear()
                self._ahead.clear()
        unawaited(self._disk.submit(self._write_next))


def _append(inputs: _Inputs, data: memoryview, taken: int) -> int:
    file = inputs.file = inputs.file or temporary_file()
    disk, offset = os.fstatvfs(fd := file.fileno()), inputs.nbytes
    if is_in_memory(os.fstat(fd)) or taken + len(data) > DISK_SHARE * disk.f_bavail * disk.f_frsize:
        raise OSError(errno.ENOSPC, "no disk to spare")
    inputs.nbytes += os.pwrite(fd, data, offset)
    os.fdatasync(fd)  # The kernel can take back clean pages at once.
    return offset


def _read(inputs: _Inputs, key: BlockKey) -> bytes | None:
    if not inputs.file or inputs.file.closed:
        return None
    if digest(memoryview(data := os.pread(inputs.file.fileno(), key[1], inputs.offsets[key]))) != key[0]:
        raise OSError(errno.EIO, "other bytes than were written")
    return data
