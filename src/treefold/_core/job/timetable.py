"""Keeps the sections of a sweep to time, so that each one's round runs while later ones are mapped.

A section is due somewhat after it would end if all nodes shared it evenly. A node is dealt the longest span that it can
finish by then, and gives back what it turns out to have no time for. So the last section ends everywhere at once.
"""

from collections.abc import Iterator
from math import ceil, inf
from statistics import median

from .. import ranges
from ..messages import Admit
from ..ranges import Ranges
from ..tree import Span, ceil_power_of_two, length
from .forecast import Forecast
from .layout import spans_of
from .member import Member
from .outlook import PIECE_S, Outlook
from .roster import Roster

DUE_SHARE, LATE_SHARE = 1 / 5, 1 / 3
"""Of the time that the later sections take. Spans are dealt to end within the first, and cut beyond the second."""
LEAST_LOOK_S, LOOK_S_PER_NODE = 0.1, 2e-3


class Timetable:
    def __init__(self, admit: Admit, roster: Roster, forecast: Forecast) -> None:
        self._admit, self._roster, self._goals, self._forecast = admit, roster, roster.goals, forecast
        self.is_kept = False
        self._costs, self._cores, self._unit_s = forecast.costs, 1.0, 0.0
        self._even_at: dict[Span, float] = {}
        self._look_at, self._end_at, self.piece_s = -inf, inf, 0.0

    def is_due(self, now: float) -> bool:
        """Whether it is time to look for the overdue."""
        return self.is_kept and now >= self._look_at

    @property
    def is_ending(self) -> bool:
        """Only dealt items of the last section are left to begin. Those are for stealing to even out."""
        queued = ranges.union(*(member.unstarted for member in self._roster.live))
        return not self._goals.undealt and self._goals.touching(queued) == [*self._goals.open][-1:]

    @property
    def is_behind(self) -> bool:
        """The next items were given back, and later sections have begun. So they do not wait for a node to run out."""
        return bool(ranges.intersect(self._goals.behind_the_front, self._goals.dealt))

    def deals(self, takers: list[Member], now: float) -> Iterator[tuple[Member, Span]]:
        """A span of the front section for each, those with the most time first. Each is to be carried out at once."""
        goals, front = self._goals, self._goals.front
        queued = {member: ranges.subtract(member.unstarted, goals.behind_the_front) for member in takers}
        rooms_s = {m: self._room_s(m, front, DUE_SHARE, now) - self._seconds(m, queued[m]) for m in takers}
        for member in sorted(takers, key=lambda member: (-rooms_s[member], member.order_key)):
            if not (free := ranges.subtract([front], goals.dealt)):
                return
            spans = sorted((span for items in free for span in spans_of(items, goals.count)), key=length)
            wave = ceil_power_of_two(ceil(member.cores))
            most = max(ceil_power_of_two(ceil(length(front) * member.cores / self._cores)), wave)
            while (is_long := self._seconds(member, [span := _part_of(spans, most)]) > rooms_s[member]) and most > wave:
                most //= 2
            if not (is_long and queued[member]):
                goals.count_as_dealt([span])
                yield member, span

    def overdue(self, link_rate: float, now: float) -> Iterator[tuple[Member, Ranges]]:
        """Items that their nodes should give back."""
        self._measure(link_rate, now)
        for member in () if self.is_ending else self._roster.live:
            busy_s = 0.0
            for items in self._goals.by_age(member.unstarted):
                goal = self._goals.around(items[0])
                if busy_s + self._seconds(member, items) > self._room_s(member, goal, LATE_SHARE, now) + self.piece_s:
                    room_s = self._room_s(member, goal, DUE_SHARE, now) - busy_s
                    fitting = ranges.size(items) * room_s / self._seconds(member, items)
                    if ranges.size(late := beyond(items, int(max(fitting, 2 * member.cores)))) >= member.cores:
                        yield member, late
                        items = ranges.subtract(items, late)
                busy_s += self._seconds(member, items)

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

    def _room_s(self, member: Member, goal: Span, share: float, now: float) -> float:
        """For the items that it has not begun. To end less than a piece's transfer sooner is not worth a piece."""
        even_at = self._even_at.get(goal, self._end_at)
        return even_at + share * (self._end_at - even_at) + self.piece_s - now - self._running_s(member, now)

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
