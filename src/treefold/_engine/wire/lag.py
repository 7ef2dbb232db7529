"""Measures how late a process's own event loop runs, so that overload is not taken for a fault elsewhere."""

import asyncio
import os
import time
from collections import deque
from collections.abc import Callable

SAMPLE_EVERY_S = 0.1
SAMPLES = 12
WATCH_S = 0.2
LONG_TURN_SHARE = 0.1
"""One long turn of the loop counts as usual delays of this share of it."""
HALF_LIFE_S = 5.0
"""Load comes in bursts, so the figure outlasts the job that caused it."""
PRETENDED_LAG = "TREEFOLD_TESTS_LAG_S"
"""Tests that inject no fault set this least figure, so that a busy machine makes none. See journal/steady-tests.md."""


class Lag:
    def __init__(self) -> None:
        self.seconds = self._least_s = float(os.environ.get(PRETENDED_LAG, 0))
        """The delay that a quarter of the latest ticks have had. One long gap, as after Ctrl-Z, does not count."""
        self._loop = asyncio.get_running_loop()
        self._delays = deque([0.0] * SAMPLES, SAMPLES)
        self._timer = self._loop.call_later(SAMPLE_EVERY_S, self._tick)

    @property
    def is_pretended(self) -> bool:
        return self._least_s > 0

    def close(self) -> None:
        self._timer.cancel()

    def watch(self, on_long_turn: Callable[[], None]) -> None:
        """Run this on a thread. A burst of work can hold the loop for seconds, in which it measures and says nothing.

        A pause of the whole process stops this thread as well, so it never sees the same turn twice.
        """
        sightings = 0
        while not (timer := self._timer).cancelled():
            time.sleep(WATCH_S)
            sightings = sightings + 1 if timer is self._timer else 0
            if sightings > 1:
                self.seconds = max(self.seconds, LONG_TURN_SHARE * (self._loop.time() - timer.when()))
                on_long_turn()

    def _tick(self) -> None:
        self._delays.append(self._loop.time() - self._timer.when())
        fading_s = self.seconds * 0.5 ** (SAMPLE_EVERY_S / HALF_LIFE_S)
        self.seconds = max(sorted(self._delays)[-SAMPLES // 4], fading_s, self._least_s)
        self._timer = self._loop.call_later(SAMPLE_EVERY_S, self._tick)
