"""Times one node's silence by the heartbeats that the driver has had from the others meanwhile.

That clock stands still while the driver is paused, cut off or behind with its reading, and runs slow while all nodes
are starved. So none of those has to be guessed at.
"""

from collections import OrderedDict
from collections.abc import Iterator

from treefold._engine.core.job.member import Member


class Heartbeats:
    def __init__(self, beat_s: float) -> None:
        self._most_s = 2 * beat_s
        """A node vouches for no more of a gap in its own heartbeats."""
        self._now = 0.0
        self._clocks: dict[Member, float] = {}
        self._heard_at = OrderedDict[Member, float]()
        """The longest silent come first."""

    def expect(self, member: Member) -> None:
        self._heard_at[member] = self._now
        self._heard_at.move_to_end(member)

    def forget(self, member: Member) -> None:
        self._heard_at.pop(member, None)

    def heard(self, member: Member, clock: float) -> None:
        """`clock` is the node's own."""
        earlier, self._clocks[member] = self._clocks.get(member, clock), clock
        self.expect(member)
        self._now += min(clock - earlier, self._most_s) / max(len(self._heard_at) - 1, 1)

    def silences(self, least_s: float) -> Iterator[tuple[Member, float]]:
        for member, at in self._heard_at.items():
            if self._now - at <= least_s:
                return
            yield member, self._now - at
