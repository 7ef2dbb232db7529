"""Keeps every item in the hands of a node that is getting on with it.

Work done twice is only a spare copy, so a repair needs no node's consent. A steal waits for the victim to say that it
had not begun, so that a healthy job maps each item once.
"""

from collections import Counter
from statistics import median
from typing import NamedTuple

from .. import ranges
from ..messages import Admit, NodeId
from ..node.folding import MOST_PAGE_FETCHES
from ..ranges import Ranges
from ..tree import Span, length
from .layout import Load, Move, one_span_each, spread, steal
from .member import PATIENCE_S, Member

OVERDUE_TIMES = 4  # the longest task that has finished
LEAST_OVERDUE_S = 2.0
BLIND_OVERDUE_S = 10.0  # while no task has finished
AWAITING_ITEMS_S = 60.0  # the link may be far slower than it is taken for
LAST_RESORT_S = 60.0  # before an item that is stuck goes back to the node where it crashed
ROBBED_S = 1.0  # or nodes that look idle but can start nothing would pass one item round and round
LOOK_S_PER_NODE = 500e-6  # looking for late nodes costs time for each, so on a large cluster it is done less often


class _Handover(NamedTuple):
    move: Move
    serial: int
    """That of the victim's last orders before it."""
    at: float


class Assignment:
    def __init__(self, admit: Admit, members: dict[NodeId, Member], touched: set[NodeId], rebalance: bool) -> None:
        self._count = admit.count
        self._model_bytes = sum(admit.buffer_sizes)
        self._page_bytes = admit.page_bytes
        self._members = members
        self._touched = touched
        self._rebalance = rebalance
        self._laid_out = False
        self._has_spares = False
        self._next_look_at = float("-inf")
        self._copies: Counter[tuple[NodeId, Span]] = Counter()
        self._handovers: list[_Handover] = []
        self.last_try: list[Span] = []
        self._crashed_on: dict[NodeId, Ranges] = {}

    def cover_orphans(self, live: list[Member], now: float) -> None:
        """Give out the items that no live node holds or is working on."""
        if not self._laid_out:
            self._laid_out = True
            for node, span in one_span_each(self._count, {member.id: member.slots for member in live}).items():
                self._give(self._members[node], span)
            return
        kept = ranges.union(*(member.wanted for member in live), *(member.pieces for member in live))
        kept = ranges.union(kept, (each.move.span for each in self._handovers))
        if orphans := ranges.subtract([(0, self._count)], kept):
            self._give_spares(orphans, self._worth_using(live, orphans) or live, now)

    def finish_steals(self, now: float) -> None:
        """Give each thief its span, or give it back if the victim had begun it. A lost victim leaves orphans."""
        waiting = [each for each in self._handovers if self._members[each.move.victim].live]
        self._handovers = []
        for handover in waiting:
            span = handover.move.span
            victim, thief = self._members[handover.move.victim], self._members[handover.move.thief]
            status = victim.status if victim.status and victim.status.serial > handover.serial else None
            begun = ranges.intersect([span], status.begun_unwanted) if status else []
            if status is None and now < handover.at + PATIENCE_S:
                self._handovers.append(handover)
            elif begun or not thief.live:
                self._give(victim, span)
                victim.unstarted = ranges.subtract(victim.unstarted, begun)
            else:
                self._give(thief, span)

    def drop_finished_elsewhere(self, live: list[Member], now: float) -> None:
        """Where two nodes have the same items, the first to finish counts."""
        if self._has_spares:
            finished = ranges.union(*(member.pieces for member in live))
            for member in live:
                needless = ranges.intersect(member.outstanding(LEAST_OVERDUE_S), finished)
                if needless and not self._rebalance:
                    needless = ranges.subtract(needless, self._merely_long(member, live))
                if needless:
                    its_own = ranges.subtract(needless, ranges.union(member.spares))
                    self.take(member, needless)
                    if any(ranges.contains(its_own, span) for span, _ in member.running):
                        self._relieve_the_beaten(member, live, now)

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
            self._crashed_on[member.id] = ranges.union(self._crashed_on.get(member.id, []), [item])
            self._touched.update(self._members)
            if others := [other for other in self._members.values() if other.live and other is not member]:
                self.take(member, [item])
                self._give_spares([item], others, now)

    def help_the_late(self, live: list[Member], link_rate: float, now: float) -> None:
        if now < self._next_look_at:
            return
        self._next_look_at = now + LOOK_S_PER_NODE * max(len(live) - 20, 0)
        self.drop_finished_elsewhere(live, now)
        ready = [member for member in live if member.state == "ready"]
        idle = [member for member in ready if not member.unstarted]
        if not idle:
            return
        longest_s = max(member.longest_task_s for member in ready)
        overdue_s = max(LEAST_OVERDUE_S, OVERDUE_TIMES * longest_s) if longest_s else BLIND_OVERDUE_S
        # All items come over the driver's link. To move those that are on their way would only load it further.
        supply_s = len(live) * MOST_PAGE_FETCHES * self._page_bytes / link_rate
        supplied = {
            member.id: member
            for member in ready
            if not (member.unstarted and member.has_free_slot and member.stalled_s + longest_s < supply_s)
        }
        if self._rebalance and any(member.unstarted for member in live):
            elapsed_s = now - min(member.ready_at or now for member in idle)
            transfer_s = max(member.status.work.partial_bytes for member in ready if member.status) / link_rate
            loads, useful = self._loads(live, now), {member.id for member in self._worth_using(live, [])}
            useful -= {each.move.thief for each in self._handovers}
            for load in loads:
                load.can_take &= load.node in useful
            for move in steal(self._count, loads, elapsed_s, transfer_s):
                if move.victim in supplied or self._members[move.victim].state != "ready":
                    self._move(move, now)
        for member in supplied.values():
            if member.status and member.status.awaits_items and member.stalled_s < AWAITING_ITEMS_S:
                continue
            for items, age_s in member.overdue(overdue_s):
                # Each further copy waits twice as long, so an item that is merely long costs few.
                if age_s >= overdue_s * 2 ** self._copies[member.id, items] and not self._is_spare(member, items, live):
                    self._race(member, items, age_s, idle, overdue_s, now)

    def take(self, member: Member, items: Ranges) -> None:
        if items:
            member.take(items)
            self._touched.add(member.id)

    def _move(self, move: Move, now: float) -> None:
        victim, thief = self._members[move.victim], self._members[move.thief]
        if self._is_new_to(thief, move.span) and ranges.contains(victim.wanted, move.span):
            victim.steals_from = now + ROBBED_S
            self.take(victim, [move.span])
            self._handovers.append(_Handover(move, victim.serial, now))

    def _is_new_to(self, member: Member, items: Span) -> bool:
        """Not if it is racing them, nor if one has crashed there, since its last try belongs on another node."""
        return not ranges.intersect([items], ranges.union(member.wanted, self._crashed_on.get(member.id, [])))

    def _worth_using(self, live: list[Member], orphans: Ranges) -> list[Member]:
        """A node with a slow link has to save the others more time than it takes to send a partial."""
        if all(member.role != "slow" for member in live):
            return live
        partial_bytes = max(member.status.work.partial_bytes if member.status else 0 for member in live)
        items = ranges.size(orphans) + sum(ranges.size(member.unstarted) for member in live)
        saved_s = items * _usual_item_s(live) / sum(member.slots for member in live) ** 2  # by each further worker
        return [m for m in live if m.role != "slow" or 0 < partial_bytes < saved_s * m.slots * m.crawl_rate]

    def _merely_long(self, member: Member, live: list[Member]) -> Ranges:
        """Its tasks that a copy may have beaten only by sharing their items among several workers."""
        item_s = max(other.status.work.longest_item_s for other in live if other.status)
        workers = sum(other.slots for other in live)
        return ranges.union(span for span, age_s in member.running if age_s < min(length(span), workers) * item_s)

    def _relieve_the_beaten(self, member: Member, live: list[Member], now: float) -> None:
        """A copy that began later has finished first, so it is the node that is slow and not the item."""
        if member.stalled_s >= LEAST_OVERDUE_S and (waiting := member.unstarted):
            takers = [other for other in live if other.state == "ready" and not other.is_hindered(LEAST_OVERDUE_S)]
            if takers:
                self.take(member, waiting)
                self._give_spares(waiting, takers, now)

    def _race(
        self, member: Member, items: Span, age_s: float, idle: list[Member], overdue_s: float, now: float
    ) -> None:
        free = [other for other in idle if not other.unstarted and other.has_free_slot]
        takers = [other for other in free if self._is_new_to(other, items)]
        if not takers and age_s >= max(LAST_RESORT_S, OVERDUE_TIMES * overdue_s):
            takers = [other for other in free if not ranges.intersect([items], other.wanted)]
        unhindered = [other for other in takers if not other.is_hindered(overdue_s)]
        # If a copy has stuck as well, the fault may be common, and a node that has finished something is free of it.
        proven = [other for other in unhindered if other.pieces] if self._copies[member.id, items] else []
        if takers:
            self._copies[member.id, items] += 1
            self._give_spares([items], proven or unhindered or takers, now)

    def _is_spare(self, holder: Member, items: Span, live: list[Member]) -> bool:
        """Whether the node that had these items first is still at them. Its clock then paces the copies."""
        return bool(ranges.intersect([items], ranges.union(holder.spares))) and any(
            ranges.contains(member.wanted, items) and not ranges.contains(ranges.union(member.spares), items)
            for member in live
            if member is not holder
        )

    def _give_spares(self, items: Ranges, takers: list[Member], now: float) -> None:
        self._has_spares = True
        takers = [
            taker for taker in takers if not ranges.intersect(items, self._crashed_on.get(taker.id, []))
        ] or takers
        for node, span in spread(items, self._count, self._loads(takers, now)):
            self._members[node].spares.append(span)
            self._give(self._members[node], span)

    def _give(self, member: Member, span: Span) -> None:
        member.give(span)
        self._touched.add(member.id)

    def _loads(self, members: list[Member], now: float) -> list[Load]:
        usual_item_s = _usual_item_s(members)
        return [member.load(self._count, self._model_bytes, usual_item_s, now) for member in members]


def _usual_item_s(members: list[Member]) -> float:
    known = [member.status.item_s for member in members if member.status and member.status.item_s]
    return median(known) if known else 1e-3
