"""Makes the pages of new blocks before their chunks come. A page that is made by a write is small, and slow to make."""

import contextlib
import threading
from collections import defaultdict, deque
from concurrent.futures import Executor

from .._libc import prefault
from .arena import Segment

STRETCH_BYTES = 16 << 20
THREADS = 2


class Stretch:
    """Neighbouring memory, whose pages are made by whoever first gets to it."""

    def __init__(self) -> None:
        self.views: list[memoryview] = []
        self._lock = threading.Lock()

    def make(self) -> None:
        if self.views:
            with self._lock:
                prefault(*self.views)
                self.views = []


class PagesAhead:
    def __init__(self, chores: Executor) -> None:
        self._chores = chores
        self._due: deque[Stretch] = deque()
        self._turns = threading.Semaphore(THREADS)

    def begin(self, segments: list[Segment]) -> list[list[Stretch]]:
        """For each segment, the stretches to make before writing to it. They end where huge pages do."""
        stretches: dict[tuple[int, int], Stretch] = defaultdict(Stretch)
        needs: list[list[Stretch]] = []
        for segment in segments:
            assert segment.extent
            file, offset, nbytes = segment.extent
            needs.append([])
            for start in range(-(offset % STRETCH_BYTES), nbytes, STRETCH_BYTES):
                needs[-1].append(stretch := stretches[file, offset + start])
                stretch.views.append(segment.view[max(start, 0) : start + STRETCH_BYTES])
        self._due += stretches.values()
        for _ in range(min(len(stretches), THREADS)):
            self._chores.submit(self._make_all)
        return needs

    def _make_all(self) -> None:
        while self._due and self._turns.acquire(blocking=False):
            with contextlib.suppress(IndexError):  # the other thread took the last
                self._due.popleft().make()
            self._turns.release()
