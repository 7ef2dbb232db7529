"""Takes decoding and hashing off the threads that read connections, for as long as there are cores to spare."""

import os
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, wait

from treefold._engine.wire.chunks import HAND_OVER_BYTES
from treefold._system.threads import Threads

MOST_THREADS = 8  # they decode and hash about 14 GB/s


class SpareCores:
    def __init__(self) -> None:
        self.count = count = min(len(os.sched_getaffinity(0)), MOST_THREADS)
        self.threads = Threads(count, "treefold-spare")
        self.places = threading.Semaphore(count if count > 2 else 0)
        """One for each thread. They bound the memory that handed-over work holds, whatever the number of jobs."""


class HandedOver:
    """One thread's work on spare cores. An error is raised in that thread, at the latest when the block ends."""

    def __init__(self, cores: SpareCores) -> None:
        self._cores, self._futures = cores, deque[Future[None]]()

    def __enter__(self) -> "HandedOver":
        return self

    def __exit__(self, *_: object) -> None:
        wait(self._futures)
        self._raise_errors()

    def run(self, nbytes: int, work: Callable[..., None], *args: object) -> None:
        """It runs here and now if it is small, or if the cores are behind. That slows the sender to their pace."""
        if nbytes >= HAND_OVER_BYTES and self._cores.places.acquire(blocking=False):
            self._futures.append(self._cores.threads.submit(work, *args))
            self._futures[-1].add_done_callback(lambda _: self._cores.places.release())
        else:
            work(*args)
        self._raise_errors()

    def _raise_errors(self) -> None:
        while self._futures and self._futures[0].done():
            self._futures.popleft().result()
