"""Limits the bytes that are on their way to the driver.

Dozens of streams left to themselves overflow the queue of the driver's link, and heartbeats are lost with them.
"""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Iterator
from math import inf

QUEUE_BYTES = 2 << 20
LEAST_TURNS = 3


class Pacer:
    """Lets in what fills the link's delay twice over, or else its queue. Turns go only to frames that are ready."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._waiting: deque[tuple[int, threading.Event]] = deque()
        self._turns = self._in_flight = self._delivered = 0
        self._quickest_s, self._rate = inf, 0.0

    @contextlib.contextmanager
    def turn(self, nbytes: int) -> Iterator[None]:
        with self._lock:
            self._waiting.append((nbytes, granted := threading.Event()))
            self._grant()
        granted.wait()
        began, earlier = time.monotonic(), self._delivered
        try:
            yield
        finally:
            with self._lock:
                self._turns, self._in_flight = self._turns - 1, self._in_flight - nbytes
                self._delivered += nbytes
                seconds = max(time.monotonic() - began, 1e-6)
                self._quickest_s, self._rate = min(self._quickest_s, seconds), (self._delivered - earlier) / seconds
                self._grant()

    def _grant(self) -> None:
        window = max(2 * self._rate * self._quickest_s if self._rate else 0, QUEUE_BYTES)
        while self._waiting and (self._turns < LEAST_TURNS or self._in_flight + self._waiting[0][0] <= window):
            nbytes, granted = self._waiting.popleft()
            self._turns, self._in_flight = self._turns + 1, self._in_flight + nbytes
            granted.set()
