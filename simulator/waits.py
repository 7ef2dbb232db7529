"""Checks after each decision that an unfinished job has a running task, a transfer, a lease or a named wait."""

from collections.abc import Iterator

from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.member import Member
from treefold._engine.core.timings import (
    BLOCKED_S,
    DRIVER_PAUSE_S,
    MOST_PATIENCE_S,
    NO_NODES_S,
    NO_PROGRESS_S,
    OUTAGE_S,
    PATIENCE_S,
    RECALL_S,
    STILL_S,
)

from .common import Common
from .values import Violation

TRANSFER_S = NO_PROGRESS_S + MOST_PATIENCE_S + STILL_S
"""For transfers which keep failing, with their last try."""


class Waits:
    def __init__(self, world: Common, coordinator: Coordinator) -> None:
        self._world, self._job = world, coordinator
        self._idle_s, self._checked_at = 0.0, world.clock.now
        self._moved: list[object] = []
        self._granted: dict[str, float] = {}

    def check(self) -> None:
        """Time for which the driver was paused does not count. Waits may follow each other, so their leases add up."""
        now = self._world.clock.now
        gap_s, self._checked_at = min(now - self._checked_at, DRIVER_PAUSE_S), now
        if self._is_at_work() or self._job.waiting_for() or self._awaits_its_caller():
            self._idle_s, self._granted = 0.0, {}
            return
        leases = dict(self._leases())
        self._idle_s, self._granted = self._idle_s + gap_s, self._granted | leases
        if not leases or self._idle_s > min(sum(self._granted.values()), TRANSFER_S):
            job = f"{self._job.admit.job} has been idle for {self._idle_s:.1f} s at {now:.1f} s"
            raise Violation(f"hang: a wait without an owner: {job}, with the leases {leases}")

    def _is_at_work(self) -> bool:
        """A task or a transfer. Any job's task counts on a node that owes this one work."""
        members = [member for member in self._job.members.values() if member.holds and member.heard.status]
        if any(member.heard.running or member.heard.status.own_work_s for member in members):
            return True
        earlier, self._moved = self._moved, [(each.heard.status.traffic, each.heard.work) for each in members]
        return (
            earlier != self._moved
            or any(any(each.ordered.sources or ()) and each.holds and not each.heard.has_inputs for each in members)
            or any(self._world.hosts[each.id].scheduler.workers.busy for each in members if _owes_work(each))
        )

    def _awaits_its_caller(self) -> bool:
        """Its loop, or its saves."""
        job = self._job
        is_in_the_loop = job.in_order and any(start <= job.in_order.taken < stop for start, stop in job.goals.delivered)
        return bool(is_in_the_loop or job.sections.unreceived or job.needs_no_node or not job.goals.may_deliver)

    def _leases(self) -> Iterator[tuple[str, float]]:
        """What the job is waiting for, and how long it may."""
        job, members, roster = self._job, self._job.members.values(), self._job._roster
        answering = [member for member in members if member.answers]
        if any(not member.heard.status or not roster.is_up_to_date(member) for member in answering):
            yield "an answer to orders", MOST_PATIENCE_S
        if roster.changed or roster.has_loose_items or job.goals.undealt:
            yield "a node for loose items", MOST_PATIENCE_S + PATIENCE_S
        if any(map(_owes_work, answering)):
            yield "a task to begin", BLOCKED_S
        is_collecting = job.reduction.is_tiled or job.goals.merging or (job.in_order and job.in_order.direct.pulls)
        if is_collecting or any(map(_awaits_bytes, answering)):
            yield "a transfer", TRANSFER_S
        if job.attempts.items or any(member.is_failing or member.heard.mapping for member in answering):
            yield "an outage to end", OUTAGE_S + RECALL_S
        if not roster.live:
            yield "a node to restart", NO_NODES_S + MOST_PATIENCE_S


def _owes_work(member: Member) -> bool:
    return member.holds and bool(member.unfinished or member.ordered.round or member.may_be_trying)


def _awaits_bytes(member: Member) -> bool:
    return bool(member.heard.awaits_items or member.ordered.copies or not member.heard.has_inputs)
