"""Under `on_error`, the search for a first item for which `fn` returns. Until then no failure is known to be an item's.

Failing nodes go on through all their items. These are kept as ranges, since a row for each in the table of attempts
would make the search quadratic.
"""

from collections.abc import Iterable

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import ABSENCE_S
from treefold._engine.core.tree import Span


class Search:
    def __init__(self, roster: Roster, retries: int) -> None:
        self._roster, self._nodes = roster, max(retries + 1, 2)
        self.tried: dict[Member, Ranges] = {}
        self.failed_at = 0.0
        """When any attempt last did."""
        self._has_started_again = False

    def note_failure(self, member: Member, item: Span) -> None:
        self.tried[member] = ranges.union(self.tried.get(member, []), [item])
        self._roster.take(member, [item])

    def give_back(self, *, is_over: bool) -> None:
        """They are handed out as if nobody had tried them. So are those of a node that no longer counts."""
        for member in [member for member in self.tried if is_over or not member.live]:
            del self.tried[member]
            self._roster.has_loose_items = True

    def goes_on(self, done: Ranges, retried: Iterable[Span], now: float) -> bool:
        """For when every item has been tried."""
        return self._asks_others(done, retried) or self._starts_again(now)

    def _asks_others(self, done: Ranges, retried: Iterable[Span]) -> bool:
        """Each goes to as many nodes as it has tries, since the first may be sick. False if none is left."""
        live, has_asked = self._roster.live, False
        tried_on: list[Ranges] = [[] for _ in range(self._nodes)]  # at least 1, 2, ... nodes
        for items in self.tried.values():
            for at, seen in enumerate(tried_on):
                tried_on[at], items = ranges.union(seen, items), ranges.intersect(seen, items)
        settled = ranges.union(done, retried, tried_on[-1])
        for member, other in zip(live, live[1:] + live[:1], strict=True):
            items = ranges.subtract(self.tried.get(member, []), ranges.union(settled, self.tried.get(other, [])))
            settled, has_asked = ranges.union(settled, items), has_asked or bool(items)
            for span in items:
                self._roster.give(other, span)
        return has_asked

    def _starts_again(self, now: float) -> bool:
        """Once, if the verdict has had to wait, as for a restart. A sick node may have recovered meanwhile."""
        if is_due := bool(self.tried) and now > self.failed_at + ABSENCE_S and not self._has_started_again:
            self._has_started_again = True
            self.give_back(is_over=True)
        return is_due
