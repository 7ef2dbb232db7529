"""How many bytes to have asked for and not yet received."""

from collections import deque
from typing import NamedTuple

ASSUMED_RATE = 62.5e6  # of one flow, so that a distant source is busy from the first round trip
MOST_RATIO = 4  # a chunk that shrinks more says little about the next
SLACK_S = 0.01  # for either end to be scheduled


class RoundTrips(NamedTuple):
    least_s: float
    usual_s: float
    """With the time spent in queues. It also follows a change of route much sooner."""


class RequestWindow:
    """Enough to keep a link full whatever its delay, and no more, since a receiver reads it all before it can leave."""

    def __init__(self, least_bytes: int, round_trips: RoundTrips) -> None:
        """`least_bytes` are bytes on the link, and `nbytes` are decoded ones."""
        self._least_bytes, self.round_trips = least_bytes, round_trips
        self._recent: deque[tuple[float, int]] = deque()
        self._recent_bytes, self._ratio = 0, 1.0

    @property
    def nbytes(self) -> int:
        """What came in the last two round trips. So while the window is the limit, it doubles with each."""
        least_bytes = self._least_bytes + ASSUMED_RATE * self.round_trips.least_s
        return max(int(least_bytes * self._ratio), self._recent_bytes)

    def arrived(self, nbytes: int, on_wire: int, now: float) -> None:
        self._ratio = min(nbytes / on_wire, MOST_RATIO)
        self._recent.append((now, nbytes))
        self._recent_bytes += nbytes
        while self._recent[0][0] < now - 2 * self.round_trips.usual_s - SLACK_S:
            self._recent_bytes -= self._recent.popleft()[1]
