"""Measures how late a process's own event loop runs, so that overload is not taken for a fault elsewhere."""

import asyncio
from collections import deque

TICK_S = 0.1
SAMPLES = 12
HALF_LIFE_S = 5.0
"""Load comes in bursts, so the figure outlasts the job that caused it."""


class Lag:
    def __init__(self) -> None:
        self.seconds = 0.0
        """The delay that a quarter of the latest ticks have had. One long gap, as after Ctrl-Z, does not count."""
        self._loop = asyncio.get_running_loop()
        self._delays = deque([0.0] * SAMPLES, SAMPLES)
        self._timer = self._loop.call_later(TICK_S, self._tick)

    def close(self) -> None:
        self._timer.cancel()

    def _tick(self) -> None:
        self._delays.append(self._loop.time() - self._timer.when())
        self.seconds = max(sorted(self._delays)[-SAMPLES // 4], self.seconds * 0.5 ** (TICK_S / HALF_LIFE_S))
        self._timer = self._loop.call_later(TICK_S, self._tick)
