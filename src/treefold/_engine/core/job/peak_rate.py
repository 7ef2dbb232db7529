"""What a link can carry, going by the best stretch of a round.

A round's mean rate is only a floor: it includes the start, and every wait for a processor or for a node that has gone.
"""

from collections import deque

from treefold._engine.core.messages import Round

LEAST_CHUNKS = 8
MOST_TIMES_MEAN = 4  # a burst may only have emptied the sockets' buffers


class PeakRate:
    def __init__(self, part: Round, now: float) -> None:
        self._chunk_bytes, self._began = part.chunk_bytes, now
        # Connections that share a link end their chunks together.
        self._stretch = max(2 * sum(flow.lanes for flow in part.inbound), LEAST_CHUNKS)
        self._looks = deque([(0, now)])
        self._peak = 0.0

    def note(self, chunks: int, now: float) -> float:
        """So many have come in all. Gives bytes a second, or 0 if there is no telling yet."""
        looks = self._looks
        looks.append((chunks, now))
        while chunks - looks[1][0] >= self._stretch:
            looks.popleft()
        before, since = looks[0]
        if chunks - before < self._stretch or now <= since:
            return 0.0
        self._peak = max(self._peak, (chunks - before) / (now - since))
        return self._chunk_bytes * min(self._peak, MOST_TIMES_MEAN * chunks / (now - self._began))
