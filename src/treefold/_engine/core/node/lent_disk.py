"""Gives the disk back to an item that has found it full, if partials lie there that have room in memory."""

from math import inf

from treefold._engine.core.messages import JobId
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.ledger import Ledger


class LentDisk:
    def __init__(self, ledger: Ledger, budget: MemoryBudget, jobs: dict[JobId, NodeJob]) -> None:
        self._ledger, self._budget, self._jobs = ledger, budget, jobs
        self._returned_at = -inf

    @property
    def is_being_returned(self) -> bool:
        """No map starts meanwhile."""
        return self._returned_at == inf

    def excuses(self, began_at: float) -> bool:
        """A task that began then has found a disk full. True if that may be the node's doing, so it is not to count."""
        for job in self._jobs.values():
            if self._ledger.spilled_by_choice(job.id):
                job.leaves_the_disk, self._returned_at = True, inf
        return began_at < self._returned_at

    def advance(self, now: float) -> None:
        if not self.is_being_returned:
            return
        for job in self._jobs.values():
            if not self._budget.spill and (values := self._ledger.spilled_by_choice(job.id)):
                self._ledger.leave_on_disk(values)  # unless they come back now, so no item is excused twice for them
                resting = self._ledger.with_parts(job.folding.peak.resting_values())
                self._budget.bring_back(sorted(values.intersection(resting)), job)
        if not self._budget.spill:
            self._returned_at = now
