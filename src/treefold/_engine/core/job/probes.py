"""A probe maps a finished item again, and changes no file. One that is to mend an `imap`'s cut item does."""

from collections import Counter
from dataclasses import dataclass, field
from math import inf

from treefold import _errors as errors
from treefold._engine.core import ranges
from treefold._engine.core.job.census import Census
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import FailedAttempt, Probe, RetryPlan
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import OUTAGE_S, RETRY_S
from treefold._engine.core.tree import Span


@dataclass
class _Spoilt:
    """An item whose last attempt was a probe that did not return."""

    mender: Member | None = None
    tries: Counter[Member] = field(default_factory=Counter)
    due_at: float = 0.0
    awaited_since: float = inf
    """Since when the job has had nothing else to map."""


class Probes:
    def __init__(self, census: Census) -> None:
        self._census, self._roster, self._goals = census, census.roster, census.roster.goals
        self._returned: Counter[Member] = Counter()
        self._spoilt: dict[Span, _Spoilt] = {}
        self.barred: dict[Member, Ranges] = {}
        """Items of its own that each node must not begin, since another is trying them."""
        self.error: errors.JobError | None = None

    @property
    def are_due(self) -> bool:
        return bool(self._spoilt)

    @property
    def are_awaited(self) -> bool:
        """Whether the job has nothing else to map."""
        return self.are_due and not ranges.subtract(self._goals.dealt, self._roster.done())

    @property
    def to_mend(self) -> Ranges:
        """Of the undelivered items."""
        return ranges.subtract(ranges.union(self._spoilt), self._goals.delivered)

    def heard(self, member: Member) -> None:
        """Before its failures, since no probe follows one that is unacknowledged."""
        work = member.heard.work
        if work.probes != self._returned[member] and work.last_probe and self.is_mending(member, work.last_probe):
            self._spoilt.pop(work.last_probe, None)
        self._returned[member] = work.probes

    def is_mending(self, member: Member, item: Span) -> bool:
        return item in self._spoilt and self._spoilt[item].mender is member

    def failed(self, member: Member, failure: FailedAttempt, now: float) -> None:
        if not self.is_mending(member, failure.span):
            return
        spoilt = self._spoilt[failure.span]
        spoilt.tries[member] += 1
        spoilt.mender, spoilt.due_at = None, now + RETRY_S
        if now > spoilt.awaited_since + OUTAGE_S:
            self.error = errors.JobError(
                f"item {failure.span[0]} was mapped again after a fault, and has failed ever since, so a file that it "
                f"writes may be incomplete. On node {member.address} it {failure.text}"
            )

    def mend(self, items: Ranges) -> None:
        """They count, and a later attempt at each was cut short."""
        for item in (item for span in items for item in range(*span)):
            self._spoilt[item, item + 1] = _Spoilt()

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
        works = [member.heard.work for member in self._roster.members.values()]
        return Probe(item, after, should_write=any(work.mostly_writes for work in works))

    def add_to(self, plans: dict[Member, RetryPlan], done: Ranges, now: float, *, is_calm: bool) -> None:
        """`is_calm`: no failure awaits a verdict, so there is no outage."""
        is_awaited = self.are_awaited
        for item, spoilt in self._spoilt.items():
            if spoilt.mender and (not spoilt.mender.live or self._census.records[spoilt.mender].lease.has_expired):
                spoilt.mender = None
            is_due = is_awaited or (is_calm and now >= spoilt.due_at + spoilt.tries.total() * RETRY_S)
            if not ranges.contains(done, item):
                spoilt.mender = None
            elif is_due and now >= spoilt.due_at and not spoilt.mender:
                spoilt.mender = self._best_mender(item, plans)
            if mender := spoilt.mender:
                spoilt.awaited_since = min(spoilt.awaited_since, now) if is_awaited else inf
                plans[mender].probe = Probe(item, after=-1, until=mender.heard.work.probes + 1)

    def _best_mender(self, item: Span, plans: dict[Member, RetryPlan]) -> Member | None:
        def rank(member: Member) -> tuple[int, ...]:
            is_own = ranges.contains(member.heard.done, item)
            expiries = self._census.records[member].lease.expiries
            return member.is_stuck, expiries, self._spoilt[item].tries[member], not is_own, member.is_failing

        in_hand = ranges.union(*(each.may_be_mapping for each in self._roster.members.values() if each.answers))
        if ranges.contains(in_hand, item) or any(plan.probe and plan.probe.item == item for plan in plans.values()):
            return None
        menders = {each.mender for each in self._spoilt.values()}
        best = min(self._roster.live, key=rank, default=None)
        return None if best in menders else best

    def withheld(self) -> set[Span]:
        """The goals that are not to be delivered yet."""
        return {*self._goals.touching([*self._spoilt])}
