"""`speculate=True`: an item that is overdue also runs on an idle node, and the first to finish counts."""

from collections import Counter

from treefold._engine.core import ranges
from treefold._engine.core.job.assignment import Assignment
from treefold._engine.core.job.attempts import Attempts
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.messages import Admit
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import LEAST_OVERDUE_S
from treefold._engine.core.tree import Span, length


class SpeculativeAssignment(Assignment):
    def __init__(
        self, admit: Admit, roster: Roster, attempts: Attempts, sections: Sections, policy: Policy, link_rate: float
    ) -> None:
        super().__init__(admit, roster, attempts, sections, policy, link_rate)
        self._copies: Counter[tuple[Member, Span]] = Counter()

    def _help(self, member: Member, idle: list[Member], overdue_s: float, now: float) -> None:
        super()._help(member, idle, overdue_s, now)
        for task in member.heard.running:
            # Each further copy waits twice as long, so an item that is merely long costs few.
            is_due = task.age_s >= overdue_s * 2 ** self._copies[member, task.span]
            if is_due and ranges.contains(member.ordered.wanted, task.span) and not self._is_spare(member, task.span):
                self._race(member, task.span, idle, overdue_s, now)

    def _race(self, member: Member, items: Span, idle: list[Member], overdue_s: float, now: float) -> None:
        free = [other for other in idle if not other.unstarted and other.has_free_slot and not other.is_doubted]
        takers = [other for other in free if self._is_new_to(other, items)]
        unhindered = [other for other in takers if not other.heard.is_hindered(overdue_s)]
        # If a copy has stuck as well, the fault may be common, and a node that has finished something is free of it.
        proven = [other for other in unhindered if other.heard.pieces] if self._copies[member, items] else []
        if takers:
            self._copies[member, items] += 1
            self._give_spares([items], proven or unhindered or takers, now)

    def _is_spare(self, holder: Member, items: Span) -> bool:
        """Whether the node that had these items first is still at them. Its clock then paces the copies."""
        return bool(ranges.intersect([items], ranges.union(holder.spares))) and any(
            ranges.contains(member.ordered.wanted, items) and not ranges.contains(ranges.union(member.spares), items)
            for member in self._roster.live
            if member is not holder
        )

    def _drop(self, member: Member, needless: Ranges, live: list[Member], now: float) -> None:
        if not self._rebalance:
            needless = ranges.subtract(needless, self._merely_long(member, live))
        its_own = ranges.subtract(needless, ranges.union(member.spares))
        super()._drop(member, needless, live, now)
        # A copy that began later has finished first, so it is the node that is slow and not the item.
        is_beaten = any(ranges.contains(its_own, task.span) for task in member.heard.running)
        if is_beaten and member.heard.stalled_s >= LEAST_OVERDUE_S and (waiting := member.unstarted):
            takers = [m for m in live if m.heard.may_map and not (m.heard.is_hindered(LEAST_OVERDUE_S) or m.is_doubted)]
            if takers:
                self._roster.take(member, waiting)
                self._give_spares(waiting, takers, now)

    def _merely_long(self, member: Member, live: list[Member]) -> Ranges:
        """Its tasks that a copy may have beaten only by sharing their items among several workers."""
        item_s = max(other.heard.work.longest_item_s for other in live)
        workers = sum(other.slots for other in live)
        return ranges.union(t.span for t in member.heard.running if t.age_s < min(length(t.span), workers) * item_s)
