"""Makes the pages of new blocks before their chunks come. A page that is made by a write is small, and slow to make."""

import contextlib
import mmap
import os
import threading
from collections import defaultdict, deque
from concurrent.futures import Executor

from .._system.libc import HUGE_PAGE_BYTES, prefault
from .arena import Arena, Segment, Storage

STRETCH_BYTES = 16 << 20
THREADS = 2


class Stretch:
    """Neighbouring memory, whose pages are made by whoever first gets to it."""

    def __init__(self, arena: Arena) -> None:
        self._arena = arena
        self._views: list[memoryview] = []
        self._huge_pages: list[tuple[int, int]] = []
        self._lock = threading.Lock()

    def add(self, view: memoryview, fd: int, offset: int) -> None:
        self._views.append(view)
        starts = range(offset + -offset % HUGE_PAGE_BYTES, offset + len(view), HUGE_PAGE_BYTES)
        self._huge_pages += ((fd, start) for start in starts)

    def make(self) -> None:
        if self._views:
            with self._lock:
                self._arena.settle()  # The ledger counts the memory of evicted blocks as free already.
                with contextlib.suppress(OSError):  # the pages are then small
                    while self._huge_pages:
                        os.posix_fallocate(*self._huge_pages.pop(), mmap.PAGESIZE)
                prefault(*self._views, is_seeded=True)
                self._views = []


class PagesAhead:
    def __init__(self, storage: Storage, chores: Executor) -> None:
        self._storage, self._chores = storage, chores
        self._due: deque[Stretch] = deque()
        self._turns = threading.Semaphore(THREADS)

    def begin(self, segments: list[Segment]) -> list[list[Stretch]]:
        """For each segment, the stretches to make before writing to it. They end where huge pages do."""
        stretches: dict[tuple[int, int], Stretch] = defaultdict(lambda: Stretch(self._storage.memory))
        needs: list[list[Stretch]] = []
        for segment in segments:
            assert segment.extent
            file, offset, nbytes = segment.extent
            needs.append([])
            for start in range(-(offset % STRETCH_BYTES), nbytes, STRETCH_BYTES):
                needs[-1].append(stretch := stretches[file, offset + start])
                part = segment.view[max(start, 0) : start + STRETCH_BYTES]
                stretch.add(part, self._storage.fds[file], offset + max(start, 0))
        self._due += stretches.values()
        for _ in range(min(len(stretches), THREADS)):
            self._chores.submit(self._make_all)
        return needs

    def _make_all(self) -> None:
        while self._due and self._turns.acquire(blocking=False):
            with contextlib.suppress(IndexError):  # the other thread took the last
                self._due.popleft().make()
            self._turns.release()
