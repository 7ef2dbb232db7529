"""Has a worker merge sections that the driver holds, where `op` might give other bits in the caller's process.

`attempts` judges its failures and stalls, like those of any merge.
"""

from collections import Counter
from dataclasses import dataclass
from itertools import count

from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import MergeOrder, Peer
from treefold._engine.core.timings import BLOCKED_S, RETRY_S
from treefold._engine.core.tree import Span


@dataclass(frozen=True)
class CollectMerge:
    """Pull the value, and then ask `RemoteMerge.accepts`, or tell it that this `broke`."""

    order: MergeOrder
    source: Peer


class RemoteMerge:
    def __init__(self, roster: Roster) -> None:
        self._roster, self._goals = roster, roster.goals
        self._operands: list[Span] = []
        self._merger: Member | None = None
        self._tries: Counter[Member] = Counter()
        self._serials = count(1)
        self._ordered_at = self._due_at = 0.0
        self._is_collecting = False

    def request(self, operands: list[Span]) -> None:
        """They tile a range, in order. With none, the last request is called off."""
        self._call_off()
        self._operands, self._goals.merging = operands, (operands[0][0], operands[-1][1]) if operands else None
        self._tries.clear()

    def accepts(self, order: MergeOrder) -> bool:
        if is_current := self._is_current(order):
            self.request([])
        return is_current

    def broke(self, order: MergeOrder | None) -> None:
        """A transfer of an operand or of the value has."""
        if self._is_current(order):
            self._call_off()

    def plan(self, now: float) -> CollectMerge | None:
        if not (span := self._goals.merging):
            return None
        if (merger := self._merger) and (order := merger.ordered.merge) and merger.holds:
            if self._is_collecting:
                return None
            if merger.heard.status and merger.heard.status.merged == order.serial:
                self._is_collecting = True
                return CollectMerge(order, Peer(merger.id, merger.address))
            if merger.live and (now < self._due_at or any(task.span == span for task in merger.heard.running)):
                return None
        self._call_off()
        able = [member for member in self._roster.live if member.heard.may_map]
        if able and (not self._tries or now >= self._ordered_at + RETRY_S):
            self._merger = merger = min(able, key=self._rank)
            merger.ordered.merge = MergeOrder(next(self._serials), span, self._operands)
            self._roster.touched.add(merger.id)
            self._ordered_at, self._due_at = now, now + BLOCKED_S * 2 ** min(self._tries.total(), 10)
            self._tries[merger] += 1
        return None

    def _rank(self, member: Member) -> tuple[int, ...]:
        standing = member.is_stuck, self._tries[member], member.is_doubted, not member.heard.work.returned
        return *standing, member.role == "slow", member.reliefs, -member.memory, not member.has_free_slot

    def _is_current(self, order: MergeOrder | None) -> bool:
        return self._merger is not None and self._merger.ordered.merge == order

    def _call_off(self) -> None:
        if merger := self._merger:
            self._merger, merger.ordered.merge, self._is_collecting = None, None, False
            self._roster.touched.add(merger.id)
