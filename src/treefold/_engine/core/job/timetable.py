"""Keeps the sections of a sweep to time, so that each one's round runs while later ones are mapped.

A section is due somewhat after it would end if all nodes shared it evenly. A node is dealt the longest span that it can
finish by then, and gives back what it turns out to have no time for. So the last section ends everywhere at once.
"""

from collections.abc import Iterator
from math import ceil, inf
from statistics import median

from treefold._engine.core import ranges
from treefold._engine.core.job.forecast import Forecast
from treefold._engine.core.job.layout import spans_of
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.outlook import PIECE_S, Outlook
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import Admit
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, ceil_power_of_two, floor_power_of_two, length

SLACK_SHARE = 1 / 5  # of the time that the later sections take
NOISE = 1.25  # items may seem so much longer by chance, and would then be passed round and round
KEPT_WAVES = 2  # no other node could begin those sooner
LEAST_LOOK_S, LOOK_S_PER_NODE = 0.1, 2e-3


class Timetable:
    def __init__(self, admit: Admit, roster: Roster, forecast: Forecast) -> None:
        self._admit, self._roster, self._goals, self._forecast = admit, roster, roster.goals, forecast
        self.is_kept = False
        self._costs, self._cores, self._unit_s = forecast.costs, 1.0, 0.0
        self._even_at: dict[Span, float] = {}
        self._look_at, self._end_at, self.piece_s = -inf, inf, 0.0

    def deals(self, takers: list[Member], least_items: int, now: float) -> Iterator[tuple[Member, Span]]:
        """A span of the front section for each, those with the most time first. Each is to be carried out at once."""
        goals, front = self._goals, self._goals.front
        queued = {member: ranges.subtract(member.unstarted, goals.behind_the_front) for member in takers}
        rooms_s = {m: self._room_s(m, front, now) - self._seconds(m, queued[m]) for m in takers}
        for member in sorted(takers, key=lambda member: (-rooms_s[member], member.order_key)):
            if not (free := ranges.subtract([front], goals.dealt)):
                return
            spans = sorted((span for items in free for span in spans_of(items, goals.count)), key=length)
            least = max(ceil_power_of_two(ceil(member.cores)), least_items)
            span = _part_of(spans, max(ceil_power_of_two(ceil(length(front) * member.cores / self._cores)), least))
            while (is_long := self._seconds(member, [span]) > rooms_s[member]) and length(span) > least:
                span = _part_of(spans, floor_power_of_two(length(span) - 1))
            if not (is_long and queued[member]):
                goals.count_as_dealt([span])
                yield member, span

    def overdue(self, link_rate: float, least_items: int, now: float) -> Iterator[tuple[Member, Ranges]]:
        """Items that their nodes should give back. Stealing cuts them finer, and so often finds it too dear."""
        if now < self._look_at or not self._goals.open:
            return
        self._measure(link_rate, now)
        for member in self._roster.live:
            busy_s = 0.0
            for items in self._goals.by_age(member.unstarted):
                if late := self._too_many(member, items, busy_s, now) if ranges.size(items) > least_items else []:
                    yield member, late
                busy_s += self._seconds(member, ranges.subtract(items, late))

    def _too_many(self, member: Member, items: Ranges, busy_s: float, now: float) -> Ranges:
        """Of its items of one section, which wait so long for those of older ones."""
        seconds, room_s = self._seconds(member, items), self._room_s(member, self._goals.around(items[0]), now) - busy_s
        if seconds <= NOISE * max(room_s, self.piece_s):
            return []
        late = beyond(items, int(max(ranges.size(items) * room_s / seconds, KEPT_WAVES * member.cores)))
        return late if ranges.size(late) >= member.cores else []

    def _measure(self, link_rate: float, now: float) -> None:
        live = self._roster.live
        self._look_at = now + max(LEAST_LOOK_S, LOOK_S_PER_NODE * len(live))
        self._forecast.update((member.heard for member in live), sum(member.slots for member in live), now)
        self._costs, self._cores = self._forecast.costs, sum(member.cores for member in live)
        self._unit_s = Outlook(self._admit, self._costs).usual_unit_s(live)
        self.piece_s = PIECE_S + median(member.heard.work.partial_bytes for member in live) / link_rate
        left = ranges.union(self._goals.undealt, *(member.unstarted for member in live))
        self._end_at = now + sum(self._running_s(member, now) * member.cores for member in live) / self._cores
        self._even_at = {}
        for goal in self._goals.open:
            self._end_at += self._costs.total(ranges.intersect([goal], left)) * self._unit_s / self._cores
            self._even_at[goal] = self._end_at

    def _room_s(self, member: Member, goal: Span, now: float) -> float:
        """For the items that it has not begun. To end less than a piece's transfer sooner is not worth a piece."""
        even_at = self._even_at.get(goal, self._end_at)
        return even_at + SLACK_SHARE * (self._end_at - even_at) + self.piece_s - now - self._running_s(member, now)

    def _running_s(self, member: Member, now: float) -> float:
        """Negative if it must have begun further items since its status."""
        left_s = self._seconds(member, member.heard.mapping) / 2 - (now - member.heard.status_at)
        return max(left_s, -self._seconds(member, member.unstarted))

    def _seconds(self, member: Member, items: Ranges) -> float:
        unit_s = 1.0 if self._costs.are_seconds else member.pace.unit_s or self._unit_s
        return self._costs.total(items) * unit_s / member.cores


def _part_of(spans: list[Span], most: int) -> Span:
    """It is cut from the shortest span that will do, so that long ones are left for nodes that have time for them."""
    most = min(most, length(spans[-1]))
    start = next(span for span in spans if length(span) >= most)[0]
    return start, start + most


def beyond(items: Ranges, most: int) -> Ranges:
    """All but at most so many. They are cut at the roundest index, which leaves the fewest pieces."""
    for at, (start, stop) in enumerate(items):
        if start + most < stop:
            cut = start + most
            while cut and cut & (cut - 1) >= start:
                cut &= cut - 1
            return [(cut, stop), *items[at + 1 :]]
        most -= stop - start
    return []
