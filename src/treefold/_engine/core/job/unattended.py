"""Gives each node a share of the items that are far from being dealt, which it maps if its driver falls silent.

No item is dealt while it is in a share that a node which answers may still have. So before the dealer gets there, all
shares are withdrawn, and once the nodes have acknowledged that, the rest is shared out again.
"""

from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import LOOK_S, Sections
from treefold._engine.core.messages import Status
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import UNATTENDED_S
from treefold._engine.core.tree import floor_power_of_two

MARGIN_SHARE = 1 / 8  # of the items that are left, or one section if that is more


class Unattended:
    def __init__(self, roster: Roster, sections: Sections) -> None:
        self._roster, self._goals, self._sections = roster, roster.goals, sections
        self._sharers: list[Member] = []
        self._look_at = -inf

    def heard(self, member: Member, status: Status) -> None:
        """What it has begun is its own from now on, unless another node has been dealt that meanwhile."""
        if status.unattended:
            begun = ranges.intersect(status.unattended, ranges.union(status.done, status.mapping))
            for items in ranges.intersect(begun, self._undealt()) if member.holds else ():
                self._roster.give(member, items)
            member.unstarted = ranges.subtract(member.unstarted, begun)
            self._roster.touched.add(member.id)

    def plan(self, now: float) -> None:
        sections = self._sections
        if self._sharers and (sections.awaits_the_shares or (now >= self._look_at and self._are_outdated(now))):
            self._hand_out({member: [] for member in self._sharers})
            self._sharers, self._look_at = [], now  # a pause would leave the nodes idle until they have new ones
        if self._sharers:
            return
        if sections.shared_out and not any(map(_may_have_a_share, self._roster.members.values())):
            sections.shared_out = []
        elif not sections.shared_out and now >= self._look_at and sections.cadence and self._goals.undealt:
            self._look_at = now + LOOK_S
            self._share_out()

    def _undealt(self) -> Ranges:
        return ranges.subtract(self._goals.scope, self._goals.dealt)

    def _able(self) -> list[Member]:
        return [member for member in self._roster.live if member.heard.work.items and not member.is_doubted]

    def _are_outdated(self, now: float) -> bool:
        self._look_at, shared, undealt = now + LOOK_S, self._sections.shared_out, self._undealt()
        return undealt == shared or bool(ranges.subtract(shared, undealt)) or not {*self._able()} <= {*self._sharers}

    def _share_out(self) -> None:
        left, able, sections = self._undealt(), self._able(), self._sections
        _, left = _split(left, max(MARGIN_SHARE * ranges.size(left), sections.length), 1)
        if not able or sections.seconds_for(left) < UNATTENDED_S:
            return
        self._sharers, sections.shared_out = able, left
        cores, shares = sum(member.cores for member in able), {}
        step = floor_power_of_two(ranges.size(left) / len(able) / 4)  # a share that begins a long span makes few pieces
        for member in able[:-1]:
            shares[member], left = _split(left, ranges.size(left) * member.cores / cores, step)
            cores -= member.cores
        self._hand_out(shares | {able[-1]: left})

    def _hand_out(self, shares: dict[Member, Ranges]) -> None:
        for member, share in shares.items():
            member.ordered.unattended = share
            self._roster.touched.add(member.id)


def _may_have_a_share(member: Member) -> bool:
    return member.answers and any(orders.unattended for orders, _ in member.ordered.in_force)


def _split(items: Ranges, count: float, step: int) -> tuple[Ranges, Ranges]:
    """After about so many of them, at a multiple of `step`."""
    for start, stop in items:
        if count <= stop - start:
            rest = ranges.subtract(items, [(-1, round((start + count) / step) * step)])
            return ranges.subtract(items, rest), rest
        count -= stop - start
    return items, []
