"""Cuts a job's goals into sections as their items are dealt, and finds the items that hold a section up.

A section has no value until all its items have one. So it is sized by the nodes' present pace, and if that proves
wrong, the items that have not begun are taken back and it is cut again. No finished work is lost by that.
"""

from collections import deque
from collections.abc import Iterator
from itertools import takewhile
from math import ceil, inf
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Admit
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import PROBATION_S
from treefold._engine.core.tree import Span, ceil_power_of_two, floor_power_of_two, length

SHORTEST_S = 0.5
LEAST_ITEMS = 8  # those of a trial of `op`, which one section should hold
DELIVERIES, FEWEST_DELIVERIES = 8.0, 2.0
"""A section is meant to take so many times as long as its round and its save: within its cadence, and in any case."""
LOOK_S = 1.0
OVERDUE_S = 5.0
"""Items are taken back only once they have waited so long, and would wait as long again."""
NOISE = 1.5  # a node may seem so much slower by chance
MOST_DOUBLINGS = 4


class Cadence(NamedTuple):
    longest_s: float = inf
    """Of all the nodes' work in one section. It is a subtree, so it may have as little as half of that."""
    fewest: int = 1
    """A short job has so many sections all the same."""
    most_open: int = 8
    """Those that have begun and that their receiver is not done with. Each may hold a partial on every node."""


SAVES = Cadence(20.0, fewest=16)
"""A kill loses one section, with what the next has done while that was finished and saved."""


class Sections:
    def __init__(self, admit: Admit, roster: Roster, pieces: Pieces, costs: Costs, cadence: Cadence | None) -> None:
        self._admit, self._roster, self._goals, self._pieces, self.costs = admit, roster, roster.goals, pieces, costs
        self.cadence = cadence
        """It may be set at any time. Without one, no goal is cut."""
        self.unreceived, self.receiving_s = 0, 0.0
        """The delivered sections that the driver has yet to merge or save, and how long the last one took it."""
        self.shared_out: Ranges = []
        """Items that nodes may begin unattended."""
        self.link_rate = inf
        self.offcuts: set[Span] = set()
        """Goals that were cut from a section after a loss, and do not count as further ones."""
        self.least_items = 1
        """No span is cut shorter to even out the nodes."""
        self._is_dealt = roster.goals.has_sections
        self._rounds_s = deque[float](maxlen=2)
        """One that was long may have met an outage."""
        self._current: tuple[Span, int] | None = None
        """The goal that is being dealt, and how many of its items were left when that began."""
        self._cores, self._unit_s, self._longest_item_s, self._round_s = 1.0, 0.0, 0.0, 0.0
        self._first_wave_s = 0.0
        """How long items have waited behind others, before any was timed. A short wait may be for a new worker."""
        self._look_at = -inf
        self._waiting_since: dict[tuple[Member, Span], float] = {}
        self._blocked_after: dict[Member, int] = {}
        """How many items each had mapped when it last lost some that it could not begin."""
        self._idle_since: dict[Member, float] = {}

    def note_round(self, seconds: float) -> None:
        self._rounds_s.append(seconds)

    def take_back(self, items: Ranges) -> None:
        self._goals.take_back(items)
        self._current = None

    # Dealing

    def has_next(self) -> bool:
        """Whether items may be dealt now. If so, the first of them lie in a goal of the right size."""
        return self._open_the_front() and not self.awaits_the_shares

    @property
    def awaits_the_shares(self) -> bool:
        return bool(self._current and ranges.touching(self.shared_out, self._current[0]))

    @property
    def length(self) -> int:
        return self._current[1] if self._current else 0

    def seconds_for(self, items: Ranges) -> float:
        """For all the nodes, or 0 if there is no telling yet."""
        return self.costs.total(items) * self._unit_s / self._cores

    def _open_the_front(self) -> bool:
        goals = self._goals
        if not goals.undealt:
            return False
        if self._current and self._current[0] == goals.front:
            return True
        if self._has_too_many():
            return False
        self._measure()
        if self.cadence:
            self._cut_the_front(self.cadence)
            if self._has_a_short_tail():
                goals.put_last(goals.front)
        self._current = goals.front, ranges.size(self._left())
        return True

    def _left(self) -> Ranges:
        return ranges.subtract([self._goals.front], self._goals.dealt)

    def _cut_the_front(self, cadence: Cadence) -> None:
        """All of it counts, since what was dealt before the items turned costly is saved only with the rest."""
        cost, least = self._most_cost(cadence), self._least_items(cadence)
        while self._has_too_many_waves(self._goals.front) or (
            ranges.size(self._left()) > least and self.costs.total([self._goals.front]) > cost
        ):
            self.cut(self._goals.front)

    def _has_too_many_waves(self, goal: Span) -> bool:
        """One of the least size may, on few workers, if it was cut before any item's time was known."""
        is_taken_back = 0 < ranges.size(ranges.intersect([goal], self._goals.dealt)) < length(goal)
        waves = ceil(length(goal) / self._cores) + is_taken_back
        is_long = bool(self.cadence and waves * self._longest_item_s > 2.5 * self.cadence.longest_s)
        return 1 < length(goal) <= LEAST_ITEMS and waves > 1 and is_long

    def cut(self, goal: Span) -> None:
        self._goals.cut(goal)
        self._pieces.regroup(goal)
        self._roster.touched.update(member.id for member in self._roster.with_a_part_in(goal))

    def _has_a_short_tail(self) -> bool:
        """If that went last, the job would end with two rounds in a row."""
        tail_s = self.seconds_for(ranges.subtract(self._goals.behind_the_front, self._goals.dealt))
        return self._round_s > SHORTEST_S and 0 < tail_s < min(2 * self._round_s, self.seconds_for(self._left()))

    def share(self, member: Member) -> int:
        """The most items for one deal: about one span a node, or a few for a node whose pace is not known."""
        assert self._current
        if self._blocked_after.get(member) == member.heard.work.items:
            return 1
        waves, unit_s = self._current[1] / self._cores, member.pace.unit_s
        if self._unit_s:
            waves = waves / floor_power_of_two(unit_s / self._unit_s / NOISE) if unit_s else 1
        return max(ceil_power_of_two(ceil(self._cores_of(member) * max(waves, 1))), self.least_items)

    def _has_too_many(self) -> bool:
        """Under `on_error`, an item for which `fn` returns is looked for in any number of sections."""
        goals, members = self._goals, self._roster.members.values()
        self.offcuts &= goals.open.keys()
        begun = sum(goal not in self.offcuts for goal in takewhile(goals.front.__ne__, goals.open))
        if not self.cadence or begun + self.unreceived < self.cadence.most_open:
            return False
        return bool(goals.sound) or not self._admit.has_on_error or any(map(self._has_a_sound_item, members))

    def _has_a_sound_item(self, member: Member) -> bool:
        """One that counts. Nothing can be probed with an item that a witness has tried, or a lost node has mapped."""
        sound, done = ranges.union(member.heard.work.sound), member.heard.done if member.holds else []
        return bool(ranges.intersect(sound, ranges.union(done, self._goals.delivered)))

    def _most_cost(self, cadence: Cadence) -> float:
        if not self._unit_s:
            return 0.0
        rate = self._cores / self._unit_s
        # The longest item may be the last to begin.
        most_s = cadence.longest_s - min(self._longest_item_s, cadence.longest_s) / 2
        wanted_s = max(self.costs.of(self._goals.whole) / rate / cadence.fewest, DELIVERIES * self._delivery_s)
        return rate * max(min(wanted_s, most_s), self._shortest_s)

    def _least_items(self, cadence: Cadence) -> int:
        has_time = LEAST_ITEMS * self._longest_item_s <= self._cores * cadence.longest_s
        return max(floor_power_of_two(self._cores), LEAST_ITEMS * has_time)

    @property
    def _delivery_s(self) -> float:
        """One section is saved while the next one's round runs."""
        return max(self._round_s, self.receiving_s)

    @property
    def _shortest_s(self) -> float:
        return max(SHORTEST_S, FEWEST_DELIVERIES * self._delivery_s)

    # The nodes' pace

    def _measure(self) -> None:
        live = self._roster.live
        self._cores = sum(map(self._cores_of, live)) or 1.0
        works = [member.heard.work for member in live]
        self._longest_item_s = max((work.longest_item_s for work in works), default=0.0) or self._first_wave_s
        nbytes = max((max(work.dense_bytes, work.partial_bytes) for work in works), default=0)
        self._round_s = min(self._rounds_s, default=nbytes / self.link_rate)
        paces = [(self._cores_of(member), unit_s) for member in live if (unit_s := self._unit_s_of(member))]
        self._unit_s = sum(cores for cores, _ in paces) / sum(cores / s for cores, s in paces) if paces else 0.0

    def _cores_of(self, member: Member) -> float:
        return max(min(member.cores, member.memory // (self._admit.item_bytes or 1)), min(member.cores, 1))

    def _unit_s_of(self, member: Member) -> float:
        """0 until it has finished an item. A few quick items among long ones are luck, so the slower measure counts."""
        if not (member.pace.unit_s and (status := member.heard.status)):
            return 0.0
        items = member.heard.mapping or member.unstarted[:1] or [self._goals.whole]
        return max(member.pace.unit_s, status.item_s * ranges.size(items) / self.costs.total(items))

    # Keeping to time

    def overdue(self, now: float) -> Iterator[tuple[Member, Ranges]]:
        """Items that their nodes have not begun, and should give back."""
        if now < self._look_at or not (self.cadence or self._is_dealt):
            return
        self._look_at, earlier, self._waiting_since = now + LOOK_S, self._waiting_since, {}
        self._measure()
        self._give_new_chances(now)
        for member in (each for each in self._roster.live if self._unit_s or (self.cadence and each.heard.mapping)):
            for items in self._goals.by_age(member.unstarted):
                goal = self._goals.around(items[0])
                since = earlier.get((member, goal), now)
                if now - since >= OVERDUE_S and self._is_late(member, goal, items, now - since):
                    yield member, items
                else:
                    self._waiting_since[member, goal] = since

    def _is_late(self, member: Member, goal: Span, items: Ranges, waited_s: float) -> bool:
        if not self._unit_s:
            self._first_wave_s = max(self._first_wave_s, waited_s * (waited_s > SAVES.longest_s))
            return self._has_too_many_waves(goal)
        wave_s = self._unit_s * self.costs.total(items) / ranges.size(items)
        patience_s = max(2 * OVERDUE_S, 3 * wave_s)
        if member.is_blocked(patience_s) or not (unit_s := self._unit_s_of(member)):
            if is_late := waited_s >= patience_s:
                self._blocked_after[member] = member.heard.work.items
            return is_late
        if self._has_too_many_waves(goal):
            return True
        meant_s = max(self.cadence.longest_s, self._shortest_s) if self.cadence else inf
        # What is taken back is dealt in short spans, and each of those is a further partial in the section's round.
        allowed_s = min(2 * meant_s, 3 * self.seconds_for([goal]) + DELIVERIES * self._round_s)
        return self.costs.total(items) * unit_s / member.cores > max(allowed_s - waited_s, OVERDUE_S, 3 * wave_s)

    def _give_new_chances(self, now: float) -> None:
        """A failing node is dealt nothing, so it could never show that its trouble has passed."""
        members = self._roster.members.values() if self._goals.undealt else ()
        idle = (m for m in members if m.cause is Cause.SICK or (m.live and m.is_failing and m.is_idle))
        self._idle_since = {member: self._idle_since.get(member, now) for member in idle}
        for member, since in list(self._idle_since.items()):
            if now - since >= PROBATION_S * 2 ** min(member.recalls, MOST_DOUBLINGS):
                self._roster.recall([member], now)
                del self._idle_since[member]
