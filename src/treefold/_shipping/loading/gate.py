"""Keeps a worker's threads and forks from a streamed block until its node has checked the block's hash."""

import time
from bisect import bisect, bisect_left
from typing import NamedTuple

from treefold._engine.core.position import WAITED, WAITED_UNTIL
from treefold._engine.supervision.protocol import ABANDONED, COMING
from treefold._values.stream import gates

POLL_S, LONGEST_POLL_S = 0.003, 0.05
POLL_SHARE = 1 / 32  # of the wait so far


class Flags(NamedTuple):
    """A byte for each block, in memory that the node shares. See `LoadJob.arrivals`."""

    states: memoryview
    asked: memoryview
    position: memoryview

    @classmethod
    def of(cls, shared: memoryview, first: int, position: memoryview) -> "Flags":
        """From the block numbered `first` on. A fork releases `position`, but not this view of it."""
        count = len(shared) // 2
        return cls(shared[first:count], shared[count + first :], position[:])

    def wait_for(self, *parts: slice) -> None:
        """It polls, since a fork has no connection to the node."""
        for blocks in parts:
            self.asked[blocks] = b"\1" * len(self.asked[blocks])
        began = last = time.monotonic_ns()
        while COMING in (states := b"".join([self.states[blocks] for blocks in parts])):
            time.sleep(min(max(POLL_SHARE * (last - began) / 1e9, POLL_S), LONGEST_POLL_S))
            now, counted = time.monotonic_ns(), max(last, self.position[WAITED_UNTIL])  # Threads may wait together.
            self.position[WAITED] += max(now - counted, 0)
            self.position[WAITED_UNTIL] = last = now
        if ABANDONED in states:
            raise SystemExit("treefold: the job ended on this node before that part of the stream had come")


class Gate:
    def __init__(self, flags: Flags, starts: list[int], stop: int) -> None:
        """The blocks lie at the addresses `starts`, and end at `stop`."""
        self._flags, self._starts, self._stop = flags, starts, stop

    def __call__(self, stretches: list[tuple[int, int]]) -> None:
        starts = self._starts
        if own := [
            (max(start, starts[0]), stop) for start, stop in stretches if start < self._stop and starts[0] < stop
        ]:
            self._flags.wait_for(*(slice(bisect(starts, start) - 1, bisect_left(starts, stop)) for start, stop in own))
            if COMING not in (states := bytes(self._flags.states)) and ABANDONED not in states:
                gates.discard(self)
