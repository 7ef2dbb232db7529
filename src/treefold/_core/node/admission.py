"""Which queued jobs a node takes on. Those that do not fit together wait their turn, and none starves."""

import math
from collections.abc import Callable

from .budget import MemoryBudget
from .job import NodeJob
from .ledger import Ledger, least_bytes

_QUEUED = ("asked", "waiting")


class Admission:
    def __init__(self, usable: int, ledger: Ledger, budget: MemoryBudget) -> None:
        self._usable, self._ledger, self._budget = usable, ledger, budget

    def admit_in_turn(self, jobs: list[NodeJob], silent: list[NodeJob], admit: Callable[[NodeJob], None]) -> bool:
        """Admit those that fit. True if one only needs running tasks to give back their memory."""
        if all(job.state not in _QUEUED for job in jobs):
            return False
        is_silent, free, unpromised = set(silent), self._budget.free_bytes(), self._unpromised_bytes(jobs, silent)
        # A job may pass one that waits only if that one could run beside all that have passed it.
        for_passers = math.inf
        for position, job in enumerate(jobs):
            if job.state not in _QUEUED:
                continue
            new, working = self._ledger.new_bytes(job.keys) + job.unnamed_bytes, job.working_bytes
            if job.unnamed_bytes and new + working > free:
                pass  # its names may show that the blocks are here already
            elif least_bytes(job.admit) > for_passers or self._input_bytes(job) + working > unpromised:
                job.state = "waiting"
            elif self._budget.make(new, job, silent):
                admit(job)
                for_passers -= least_bytes(job.admit)
                free, unpromised = self._budget.free_bytes(), self._unpromised_bytes(jobs, silent)
            else:
                return True
            if job.state == "waiting" and job not in is_silent and for_passers == math.inf:
                passers = (other for other in jobs[position:] if other.admitted)
                for_passers = self._usable - sum(least_bytes(other.admit) for other in (job, *passers))
        return False

    def _input_bytes(self, job: NodeJob) -> int:
        return self._ledger.unpinned_bytes(job.keys) + job.unnamed_bytes

    def _unpromised_bytes(self, jobs: list[NodeJob], silent: list[NodeJob]) -> float:
        """A job that is alone may always try. What a silent driver's job holds can go to disk."""
        active = {job for job in jobs if job.admitted}.difference(silent)
        idle_bytes = sum(sum(other.admit.buffer_sizes) for other in silent if other.admitted)
        promised = self._ledger.pinned_bytes - idle_bytes + sum(t.unnamed_bytes + t.working_bytes for t in active)
        return self._usable - promised if active else math.inf
