"""A probe maps a finished item again, to test its node. It changes no file, so it may fail or be stopped anywhere."""

from functools import reduce
from operator import or_

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import Probe
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span


class Probes:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.barred: dict[Member, Ranges] = {}
        """Items of its own that each node must not begin, since another is trying them."""

    def reconnected(self, member: Member) -> None:
        """It may have forgotten the job, and would then map its finished items again."""
        if (wanted := member.ordered.wanted) and (items := ranges.intersect(wanted, self._tried_by_others(member))):
            self.barred[member] = items

    def lift_bars(self) -> None:
        for member, items in self.barred.items():
            if items and (left := ranges.intersect(items, self._tried_by_others(member))) != items:
                self.barred[member] = left
                self._roster.touched.add(member.id)

    def _tried_by_others(self, member: Member) -> Ranges:
        others = [each for each in self._roster.members.values() if each.answers and each is not member]
        withdrawn = (ranges.subtract(each.heard.mapping, each.ordered.wanted) for each in others)
        return ranges.union(*(each.may_be_trying for each in others), *withdrawn)

    def of(self, item: Span, after: int) -> Probe:
        return Probe(
            item, after, reduce(or_, (each.heard.work.usual_effects for each in self._roster.members.values()))
        )
