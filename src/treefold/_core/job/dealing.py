"""Deals a job's sections as one queue of spans. A node that is about to run out takes the next.

So no node waits for a section to end, a quick node takes more spans than a slow one, and nothing has to be stolen
until the queue is empty. A section is cut into about one span a node.
"""

import heapq
from collections import deque
from collections.abc import Iterator
from math import ceil, inf
from typing import NamedTuple

from .. import ranges
from ..node.sizing import TASK_S
from ..tree import Span, ceil_power_of_two, length
from .layout import spans_of
from .member import Member
from .roster import Roster

LEAD_BEATS = 2
OVERDUE_TIMES = 3  # what a span would have taken at another node's pace
COUNT_CORES_S = 1.0


class Deal(NamedTuple):
    span: Span
    taker: Member
    holder: Member | None = None
    """The node that has the items now, and holds up their section."""


class _Given(NamedTuple):
    items: Span
    holder: Member
    at: float
    waves: float
    """How many items each of the holder's cores then had to map."""


class Dealer:
    def __init__(self, roster: Roster, beat_s: float) -> None:
        self._roster, self._goals = roster, roster.goals
        self._lead_s = LEAD_BEATS * (beat_s + TASK_S)
        self._hungry: dict[Member, None] = {}
        self._given: deque[_Given] = deque()
        self._now, self._cores, self._counted_at = 0.0, 1.0, -inf

    def heard(self, member: Member) -> None:
        if self._goals.undealt and ranges.size(member.unstarted) < self._reserve(member):
            self._hungry[member] = None

    def note_given(self, member: Member, items: Span) -> None:
        if self._goals.undealt:
            self._given.append(_Given(items, member, self._now, 1 + ranges.size(member.unstarted) / member.cores))

    def deals(self, live: list[Member], now: float, *, looks_at_all: bool) -> Iterator[Deal]:
        """Each is to be carried out before the next is drawn. Otherwise only nodes that have reported are looked at."""
        hungry, self._hungry, self._now = live if looks_at_all else self._hungry, {}, now
        if not (hungry and self._goals.undealt):
            return
        if looks_at_all or now >= self._counted_at + COUNT_CORES_S:
            self._cores, self._counted_at = sum(member.cores for member in live), now
        best = next((each for each in map(self._drawbacks, live) if not any(each)), None)
        best = best or min(map(self._drawbacks, live))
        takers = [member for member in hungry if member.live and self._drawbacks(member) == best]
        queue = sorted((ranges.size(m.unstarted) / m.cores, m.order_key, at) for at, m in enumerate(takers))
        while queue and self._goals.undealt:
            taker = takers[at := heapq.heappop(queue)[2]]
            if ranges.size(taker.unstarted) >= self._reserve(taker):
                continue
            if overdue := self._overdue(taker):
                yield overdue
                if overdue.holder and ranges.contains(overdue.holder.ordered.offered, overdue.span):
                    continue
            yield Deal(self._goals.deal(self._share(taker)), taker)
            heapq.heappush(queue, (ranges.size(taker.unstarted) / taker.cores, taker.order_key, at))

    def _drawbacks(self, member: Member) -> tuple[bool, ...]:
        """The worst comes first. A node gets no more while another has a better standing."""
        was_robbed = self._now < member.steals_from
        return member.is_stuck, member.is_doubted, not member.heard.may_map, was_robbed, member.role == "slow"

    def _reserve(self, member: Member) -> float:
        """The unstarted items that keep it busy until further orders can come, but no more than its share of all."""
        item_s, left = _item_s(member), self._goals.size - ranges.size(self._goals.dealt)
        return member.cores * (1 + min(self._lead_s / item_s if item_s else 0, left / self._cores))

    def _share(self, member: Member) -> int:
        section = self._goals.around(self._goals.undealt[0])
        return ceil_power_of_two(ceil(member.cores * max(length(section) / self._cores, 1)))

    def _overdue(self, taker: Member) -> Deal | None:
        """Of the items that have waited longest, a span that `taker` would have finished long ago."""
        while self._given:
            items, holder, at, waves = self._given[0]
            if holder.live and (waiting := ranges.intersect([items], holder.unstarted)):
                due_at = at + OVERDUE_TIMES * (waves * _item_s(taker) + self._lead_s)
                if holder is taker or not taker.heard.work.items or self._now < due_at:
                    return None
                return Deal(max(reversed(spans_of(waiting[-1], self._goals.count)), key=length), taker, holder)
            self._given.popleft()
        return None


def _item_s(member: Member) -> float:
    return member.heard.status.item_s if member.heard.status else 0.0
