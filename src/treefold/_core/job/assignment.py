"""Keeps every item in the hands of a node that is getting on with it.

Work done twice is only a spare copy, so none of this needs a node's consent.
"""

from collections import Counter
from statistics import median

from .. import ranges
from ..messages import Admit, NodeId
from ..ranges import Ranges
from ..tree import Span
from .layout import Load, one_span_each, spread, steal
from .member import Member

OVERDUE_TIMES = 4  # the longest task that has finished
LEAST_OVERDUE_S = 2.0
BLIND_OVERDUE_S = 10.0  # while no task has finished


class Assignment:
    def __init__(self, admit: Admit, members: dict[NodeId, Member], touched: set[NodeId], rebalance: bool) -> None:
        self._count = admit.count
        self._model_bytes = sum(admit.buffer_sizes)
        self._members = members
        self._touched = touched
        self._rebalance = rebalance
        self._laid_out = False
        self._has_spares = False
        self._copies: Counter[tuple[NodeId, Span]] = Counter()
        self.last_try: list[Span] = []

    def cover_orphans(self, live: list[Member], now: float) -> None:
        """Give out the items that no live node holds or is working on."""
        if not self._laid_out:
            self._laid_out = True
            for node, span in one_span_each(self._count, {member.id: member.slots for member in live}).items():
                self._give(self._members[node], span)
            return
        kept = ranges.union(*(member.wanted for member in live), *(member.pieces for member in live))
        if orphans := ranges.subtract([(0, self._count)], kept):
            self._give_spares(orphans, [member for member in live if member.role != "slow"] or live, now)

    def drop_finished_elsewhere(self, live: list[Member]) -> None:
        """Where two nodes have the same items, the first to finish counts."""
        if self._has_spares:
            finished = ranges.union(*(member.pieces for member in live))
            for member in live:
                unfinished = ranges.subtract(member.wanted, ranges.union(member.pieces))
                self.take(member, ranges.intersect(unfinished, finished))

    def withdraw_spares(self, returned: Member) -> None:
        """A node is back, so what others have not yet begun in its place is its own again."""
        its_own = ranges.union(returned.wanted, returned.pieces)
        for member in self._members.values():
            if member is not returned:
                unneeded = [
                    span
                    for span in member.spares
                    if ranges.contains(its_own, span) and ranges.contains(member.unstarted, span)
                ]
                self.take(member, ranges.union(unneeded))

    def move_crashing_item(self, member: Member, item: Span, now: float) -> None:
        """The node may be at fault, so the last try is on another if there is one."""
        if item not in self.last_try:
            self.last_try.append(item)
            self._touched.update(self._members)
            if others := [other for other in self._members.values() if other.live and other is not member]:
                self.take(member, [item])
                self._give_spares([item], others, now)

    def help_the_late(self, live: list[Member], transfer_s: float, now: float) -> None:
        idle = [member for member in live if member.state == "ready" and not member.unstarted]
        if not idle:
            return
        if self._rebalance and any(member.unstarted for member in live):
            began = min(member.ready_at or now for member in idle)
            for move in steal(self._count, self._loads(live, now), now - began, transfer_s):
                self.take(self._members[move.victim], [move.span])
                self._give(self._members[move.thief], move.span)
        self._race_overdue(live, idle, now)

    def take(self, member: Member, items: Ranges) -> None:
        if items:
            member.take(items)
            self._touched.add(member.id)

    def _race_overdue(self, live: list[Member], idle: list[Member], now: float) -> None:
        statuses = [(member, member.status) for member in live if member.status and member.state == "ready"]
        longest_s = max(status.work.longest_task_s for _, status in statuses)
        overdue_s = max(LEAST_OVERDUE_S, OVERDUE_TIMES * longest_s) if longest_s else BLIND_OVERDUE_S
        for member, status in statuses:
            for items, age_s in [*status.running, *((items, status.quiet_s) for items in member.unstarted)]:
                # Each further copy waits twice as long, so an item that is merely long costs few.
                if age_s < overdue_s * 2 ** self._copies[member.id, items] or not ranges.contains(member.wanted, items):
                    continue
                if ranges.intersect([items], ranges.union(member.spares)) and self._is_raced(member, items, live):
                    continue
                takers = [
                    other
                    for other in idle
                    if not other.unstarted
                    and len(other.running) < other.slots
                    and not ranges.intersect([items], other.wanted)
                ]
                if takers:
                    self._copies[member.id, items] += 1
                    self._give_spares([items], takers, now)

    def _is_raced(self, spare_holder: Member, items: Span, live: list[Member]) -> bool:
        """Whether the node that had these items first is still at them. Its clock then paces the copies."""
        return any(
            ranges.contains(member.wanted, items) and not ranges.contains(ranges.union(member.spares), items)
            for member in live
            if member is not spare_holder
        )

    def _give_spares(self, items: Ranges, takers: list[Member], now: float) -> None:
        self._has_spares = True
        for node, span in spread(items, self._count, self._loads(takers, now)):
            self._members[node].spares.append(span)
            self._give(self._members[node], span)

    def _give(self, member: Member, span: Span) -> None:
        member.give(span)
        self._touched.add(member.id)

    def _loads(self, members: list[Member], now: float) -> list[Load]:
        known = [member.status.item_s for member in members if member.status and member.status.item_s]
        usual_item_s = median(known) if known else 1e-3
        return [member.load(self._count, self._model_bytes, usual_item_s, now) for member in members]
