"""Deals a job's sections as one queue of spans. A node that is about to run out takes the next.

So no node waits for a section to end, a quick node takes more spans than a slow one, and nothing has to be stolen
until the queue is empty.
"""

import heapq
from collections.abc import Iterator
from math import inf
from operator import attrgetter

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.job.timetable import Timetable
from treefold._engine.core.job.waves import Waves
from treefold._engine.core.node.sizing import TASK_S
from treefold._engine.core.tree import Span

LEAD_BEATS = 2
COUNT_CORES_S = 1.0
BACKLOG_TIMES = 2  # its reserve; a node with more is left out of a wave


def _takes_waves(member: Member) -> bool:
    return (member.role == "relay" or member.heard.has_inputs) and not (member.is_stuck or member.is_doubted)


class Dealer:
    def __init__(self, roster: Roster, sections: Sections, waves: Waves, timetable: Timetable, beat_s: float) -> None:
        self._goals, self._sections, self._waves, self._timetable = roster.goals, sections, waves, timetable
        self._lead_s = LEAD_BEATS * (beat_s + TASK_S)
        self._hungry: dict[Member, None] = {}
        self._now, self._cores, self._counted_at = 0.0, 1.0, -inf

    def heard(self, member: Member) -> None:
        if self._goals.undealt and self._queued(member) < self._reserve(member):
            self._hungry[member] = None

    def deals(self, live: list[Member], now: float, *, looks_at_all: bool) -> Iterator[tuple[Member, Span]]:
        """Each is to be carried out before the next is drawn. Otherwise only nodes that have reported are looked at."""
        self._hungry |= dict.fromkeys(live if looks_at_all and self._goals.undealt else ())
        if not (self._hungry and self._sections.has_next()):
            return
        hungry, self._hungry, self._now = self._hungry, {}, now
        if looks_at_all or now >= self._counted_at + COUNT_CORES_S:
            self._cores, self._counted_at = sum(member.cores for member in live), now
        if not self._waves.are_over and (able := sorted(filter(_takes_waves, live), key=attrgetter("order_key"))):
            yield from self._in_waves(able, hungry)
            return
        best = next((each for each in map(self._drawbacks, live) if not any(each)), None)
        best = best or min(map(self._drawbacks, live))
        takers = [member for member in hungry if member.live and self._drawbacks(member) == best]
        if self._timetable.is_kept:
            yield from self._by_the_timetable(takers, now)
            return
        queue = sorted((self._queued(m) / m.cores, m.order_key, at) for at, m in enumerate(takers))
        while queue and self._goals.undealt:
            taker = takers[at := heapq.heappop(queue)[2]]
            if self._queued(taker) >= self._reserve(taker):
                continue
            if self._sections.has_next():
                yield taker, self._goals.deal(self._sections.share(taker))
                heapq.heappush(queue, (self._queued(taker) / taker.cores, taker.order_key, at))
            else:
                self._hungry[taker] = None

    def _by_the_timetable(self, takers: list[Member], now: float) -> Iterator[tuple[Member, Span]]:
        dealt = None
        while dealt is not self._goals.dealt and self._sections.has_next():
            dealt = self._goals.dealt
            needy = [member for member in takers if self._queued(member) < self._reserve(member)]
            yield from self._timetable.deals(needy, self._sections.least_items, now)

    def _in_waves(self, able: list[Member], hungry: dict[Member, None]) -> Iterator[tuple[Member, Span]]:
        """When one node needs more, all get more. Otherwise it would take several waves' items, far ahead of theirs."""
        while needy := [m for m in able if m in hungry and self._queued(m) < self._reserve(m)]:
            most_each = BACKLOG_TIMES * max(self._reserve(member) / member.cores for member in needy)
            takers = [member for member in able if self._queued(member) <= most_each * member.cores]
            wave = self._waves.next_wave(takers, ranges.size(self._goals.dealt))
            for taker, most in wave:
                if self._sections.has_next():
                    yield taker, self._goals.deal(most)
            if not (wave and self._sections.has_next()):
                self._hungry |= dict.fromkeys(needy if wave else ())
                return

    def _drawbacks(self, member: Member) -> tuple[bool, ...]:
        """The worst comes first. A node gets no more while another has a better standing."""
        was_robbed = self._now < member.steals_from
        return member.is_stuck, member.is_doubted, not member.heard.may_map, was_robbed, member.role == "slow"

    def _queued(self, member: Member) -> int:
        """The items that it would begin before one that it is dealt now."""
        return ranges.size(ranges.subtract(member.unstarted, self._goals.behind_the_front))

    def _reserve(self, member: Member) -> float:
        """The unstarted items that keep it busy until further orders can come, but no more than its share of all."""
        item_s = member.heard.status.item_s if member.heard.status and member.pace.mapped_s else 0.0
        left = self._goals.size - ranges.size(self._goals.dealt)
        owners = member.ordered.owners  # A few items in a row may all be one worker's.
        owned = owners[-1].span[1] - owners[0].span[0] if owners else 0
        return max(member.cores * (1 + min(self._lead_s / item_s if item_s else 0, left / self._cores)), owned)
