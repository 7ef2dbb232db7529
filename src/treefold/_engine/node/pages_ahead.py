"""Makes the pages of new blocks before their chunks come. A page that is made by a write is small, and slow to make."""

import contextlib
import mmap
import os
import threading
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Executor

from treefold._engine.node.arena import Arena, Segment, Storage
from treefold._system.libc import HUGE_PAGE_BYTES, prefault

STRETCH_BYTES = 16 << 20
THREADS = 2
PACE = 2
"""Stretches that are made for each that comes into use. Making all at once slows the first chunks, and a relay's link
is too full to make up for that (journal/one-calls-timeline.md)."""
UNUSED_S = 0.1  # then one is made anyway, since it keeps its blocks' ranges until it is


class Stretch:
    """Neighbouring memory, whose pages are made by whoever first gets to it."""

    def __init__(self, arena: Arena, on_first_use: Callable[[], None], on_making: Callable[[int], None]) -> None:
        self._arena, self._on_making, self._unmade_bytes = arena, on_making, 0
        self._on_first_use: Callable[[], None] | None = on_first_use
        self._views: list[memoryview] = []
        self._huge_pages: list[tuple[int, int]] = []
        self._lock = threading.Lock()

    def add(self, view: memoryview, fd: int, offset: int) -> None:
        self._views.append(view)
        self._unmade_bytes += len(view)
        starts = range(offset + -offset % HUGE_PAGE_BYTES, offset + len(view), HUGE_PAGE_BYTES)
        self._huge_pages += ((fd, start) for start in starts)

    def use(self) -> None:
        """Before a write to it."""
        if on_first_use := self._on_first_use:
            self._on_first_use = None
            on_first_use()
        self.make()

    def make(self) -> None:
        if self._views:
            with self._lock:
                nbytes, self._unmade_bytes = self._unmade_bytes, 0
                self._on_making(nbytes)
                self._arena.settle()  # The ledger counts the memory of evicted blocks as free already.
                with contextlib.suppress(OSError):  # the pages are then small
                    while self._huge_pages:
                        os.posix_fallocate(*self._huge_pages.pop(), mmap.PAGESIZE)
                prefault(*self._views, is_seeded=True)
                self._views = []


class PagesAhead:
    def __init__(self, storage: Storage, chores: Executor, make_room: Callable[[], object]) -> None:
        """`make_room` is called before pages are made, once `unmade_bytes` has ceased to count them."""
        self._storage, self._chores, self._make_room = storage, chores, make_room
        self.unmade_bytes = 0
        self._due: deque[Stretch] = deque()
        self._turns = threading.Semaphore(THREADS)
        self._allowed, self._changed = 0, threading.Condition()

    def begin(self, segments: list[Segment]) -> list[list[Stretch]]:
        """For each segment, the stretches to make before writing to it. They end where huge pages do."""
        stretches: dict[tuple[int, int], Stretch] = defaultdict(
            lambda: Stretch(self._storage.memory, self._allow_more, self._making)
        )
        needs: list[list[Stretch]] = []
        for segment in segments:
            assert segment.extent
            file, offset, nbytes = segment.extent
            needs.append([])
            for start in range(-(offset % STRETCH_BYTES), nbytes, STRETCH_BYTES):
                needs[-1].append(stretch := stretches[file, offset + start])
                part = segment.view[max(start, 0) : start + STRETCH_BYTES]
                stretch.add(part, self._storage.fds[file], offset + max(start, 0))
        with self._changed:
            if not self._due:
                self._allowed = PACE
            self.unmade_bytes += sum(len(segment.view) for segment in segments)
            self._due += stretches.values()
            self._changed.notify_all()
        for _ in range(min(len(stretches), THREADS)):
            self._chores.submit(self._make_all)
        return needs

    def _making(self, nbytes: int) -> None:
        with self._changed:
            self.unmade_bytes -= nbytes
        self._make_room()

    def _allow_more(self) -> None:
        with self._changed:
            self._allowed += PACE
            self._changed.notify_all()

    def _make_all(self) -> None:
        while self._due and self._turns.acquire(blocking=False):
            with self._changed:
                self._changed.wait_for(lambda: self._allowed, UNUSED_S)
                self._allowed = max(self._allowed - 1, 0)
            # The other thread may have taken the last. Whoever writes to a stretch makes it again if this fails.
            with contextlib.suppress(IndexError, OSError, MemoryError):
                self._due.popleft().make()
            self._turns.release()
