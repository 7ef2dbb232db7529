"""Checks after each decision that a job is at work, says what it waits for, or has not been idle for long."""

from treefold._core.job.coordinator import Coordinator
from treefold._core.timings import MOST_PATIENCE_S, NO_PROGRESS_S, STILL_S

from .common import Common
from .values import Violation

LONGEST_LEASE_S = NO_PROGRESS_S + MOST_PATIENCE_S + STILL_S
"""That of transfers which keep failing, with their last try."""


class Waits:
    def __init__(self, world: Common, coordinator: Coordinator) -> None:
        self._world, self._coordinator = world, coordinator
        self._idle_s, self._checked_at = 0.0, world.clock.now
        self._traffic: list[object] = []

    def check(self) -> None:
        """Time for which the driver was paused does not count."""
        now = self._world.clock.now
        if now >= self._checked_at + 1:
            self._idle_s, self._checked_at = 0 if self._has_an_owner() else self._idle_s + 1, now
        if self._idle_s > LONGEST_LEASE_S:
            raise Violation(f"hang: a wait without an owner: {self._coordinator.admit.job} is idle at {now:.0f} s")

    def _has_an_owner(self) -> bool:
        """A named wait, the loop of an `imap`, a transfer, or any job's task on a node that owes this one work."""
        job = self._coordinator
        holders = [member for member in job.members.values() if member.holds and member.heard.status]
        earlier, self._traffic = self._traffic, [(each.heard.status.traffic, each.heard.work) for each in holders]
        owing = (member for member in holders if member.heard.running or member.unfinished or member.ordered.round)
        return bool(
            job.waiting_for()
            or (job.in_order and any(start <= job.in_order.taken < stop for start, stop in job.goals.delivered))
            or earlier != self._traffic
            or any(
                any(each.ordered.sources or ()) and not each.heard.has_inputs for each in holders
            )  # A chunk may crawl.
            or any(self._world.hosts[each.id].scheduler.workers.busy or each.heard.status.own_work_s for each in owing)
        )
