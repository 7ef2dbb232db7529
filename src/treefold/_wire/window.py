"""How many bytes to have asked for and not yet received."""

from collections import deque

ASSUMED_RATE = 62.5e6  # of one flow, so that a distant source is busy from the first round trip
SLACK_S = 0.01  # for either end to be scheduled


class RequestWindow:
    """Enough to keep a link full whatever its delay, and no more, since a receiver reads it all before it can leave."""

    def __init__(self, least_bytes: int, round_trip_s: float) -> None:
        self._least_bytes = least_bytes + int(ASSUMED_RATE * round_trip_s)
        self._horizon_s = 2 * round_trip_s + SLACK_S  # so while the window is the limit, it doubles with each trip
        self._recent: deque[tuple[float, int]] = deque()
        self._recent_bytes = 0

    @property
    def nbytes(self) -> int:
        return max(self._least_bytes, self._recent_bytes)

    def arrived(self, nbytes: int, now: float) -> None:
        self._recent.append((now, nbytes))
        self._recent_bytes += nbytes
        while self._recent[0][0] < now - self._horizon_s:
            self._recent_bytes -= self._recent.popleft()[1]
