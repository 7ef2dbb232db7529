"""Lets nodes whose inputs crawl try the driver as their source, one at a time.

Where slow relays hold up every flow of a broadcast, none stands out. A node with a sound link shows that in seconds.
"""

from typing import NamedTuple

from treefold._engine.core.job.member import Member
from treefold._engine.core.job.slow_links import GUESS_RATE, MOST_SUSPECTS, SLOW_SHARE
from treefold._engine.core.timings import CRAWL_S, NO_INPUTS_S


class _Mark(NamedTuple):
    at: float
    nbytes: int


class DirectFeed:
    def __init__(self, model_bytes: int) -> None:
        self._model_bytes = model_bytes
        self.member: Member | None = None
        self._marks: dict[Member, _Mark] = {}
        """Since when each node's rate is measured."""
        self._rate_before = 0.0
        self._tried_in_vain: set[Member] = set()

    def plan(self, fetching: list[Member]) -> bool:
        """True if the driver is to feed another node, or none."""
        before = self.member
        self._marks = {member: self._marks.get(member) or _mark(member) for member in fetching}
        if before not in self._marks:
            self.member = None
        elif before and before.heard.at > self._marks[before].at + 2 * CRAWL_S:
            if SLOW_SHARE * self._rate(before) <= self._rate_before:
                self._tried_in_vain.add(before)
                self.member = None
            self._marks[before] = _mark(before)
        may_try = not self.member and len(self._tried_in_vain) < MOST_SUSPECTS
        if may_try and (member := next(filter(self._crawls, fetching), None)):
            self.member, self._rate_before, self._marks[member] = member, self._rate(member), _mark(member)
        return self.member is not before

    def _crawls(self, member: Member) -> bool:
        """It has long been fetching, and would need as long again."""
        if member.heard.at < self._marks[member].at + NO_INPUTS_S or member in self._tried_in_vain:
            return False
        return self._rate(member) < min((self._model_bytes - _mark(member).nbytes) / NO_INPUTS_S, GUESS_RATE)

    def _rate(self, member: Member) -> float:
        earlier, latest = self._marks[member], _mark(member)
        return (latest.nbytes - earlier.nbytes) / (latest.at - earlier.at)


def _mark(member: Member) -> _Mark:
    if not (status := member.heard.status):
        return _Mark(member.heard.at, 0)
    fetched = sum(tree.received + tree.borrowed for tree in status.traffic.trees)
    return _Mark(member.heard.at, status.traffic.model_cached + fetched)
