"""Which queued jobs a node takes on. Those that do not fit together wait their turn, and none starves."""

import itertools
import math
from collections.abc import Callable

from treefold._engine.core.node.allowances import Ask
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.ledger import Ledger, buffer_bytes, least_bytes
from treefold._engine.core.node.shares import CALLERS_A_NODE, in_share

LOOK_AGAIN_S = 0.05  # at jobs that wait, since a look takes time for each of their blocks
SMALL_JOBS_SHARE = 1 / 32  # of the memory, for jobs that are admitted although it is all promised
MOST_TASKS_SHARE = 0.5  # beyond this, a job with large tasks runs fewer of them, and lets others in


class Admission:
    def __init__(self, cores: int, usable: int, ledger: Ledger, budget: MemoryBudget) -> None:
        self._cores, self._usable, self._ledger, self._budget = cores, usable, ledger, budget
        self._look_at, self._job_count, self._numbers = 0.0, 0, itertools.count()

    def admit_in_turn(
        self, jobs: list[NodeJob], silent: list[NodeJob], admit: Callable[[NodeJob], None], now: float
    ) -> NodeJob | None:
        """Admit those that fit. Gives the first that only needs running tasks to give back their memory.

        `silent` also has the jobs with nothing to run here. They may be waiting for a node that a queued job holds.
        """
        for job in silent:
            job.ask = None
        states = {"asked" if job.is_held_back and job not in silent else job.state for job in jobs}
        is_due = now >= self._look_at or len(jobs) != self._job_count
        if not ("asked" in states or ("waiting" in states and is_due)):
            return None
        is_silent = set(silent)
        present = [job for job in jobs if job not in is_silent and job.state != "failed"]
        present.sort(key=lambda job: -job.admit.priority)
        chosen = in_share(present, now)
        # A job may pass one that waits only if that one could run beside all that have passed it.
        for_passers = math.inf
        for position, job in enumerate(present):
            asked, job.ask = job.ask, None
            if job not in chosen and not job.is_held_back:
                if job.is_queued and job.orders:
                    job.state = "waiting"
                continue
            active = [other for other in present if other.admitted and not other.is_held_back]
            new = self._ledger.new_bytes(job.keys) + job.unnamed_bytes
            new += buffer_bytes(job.admit) if new else 0
            if job.unnamed_bytes and new + job.working_bytes > self._budget.free_bytes():
                job.ask = asked  # its names may show that the blocks are here already
            elif job.needed_bytes > for_passers or not (self._fits(job, active, silent) and self._has_room(job, asked)):
                job.state = job.state if job.admitted else "waiting"
            elif self._budget.make(new, job, silent):
                admit(job)
                job.ask, for_passers = None, for_passers - job.needed_bytes
            else:
                self._look_at = now
                return job
            if (job.state == "waiting" or job.is_held_back) and for_passers == math.inf:
                passers = (other for other in present[position + 1 :] if other.admitted)
                for_passers = self._usable - sum(other.needed_bytes for other in (job, *passers))
        self._look_at, self._job_count = now + LOOK_AGAIN_S, len(jobs)
        return None

    def _has_room(self, job: NodeJob, asked: Ask | None) -> bool:
        """Beside other accounts' jobs. A small one that has room does not wait for the root node's word."""
        granted = self._budget.allowance.granted
        if granted is None or job.needed_bytes <= min(SMALL_JOBS_SHARE * self._usable, self._budget.free_bytes()):
            return True
        here = max(sum(job.admit.buffer_sizes) - self._ledger.unpinned_bytes(job.keys) - job.unnamed_bytes, 0)
        least = max(least_bytes(job.admit) - here, 0)
        if not asked or job.needed_bytes - here > asked.nbytes:
            asked = Ask(next(self._numbers), job.asked_at, job.needed_bytes - here, least)
        job.ask = asked
        return asked.number in granted

    def _fits(self, job: NodeJob, active: list[NodeJob], silent: list[NodeJob]) -> bool:
        """A job that is alone may always try. What a silent driver's job holds can go to disk."""
        own = self._ledger.unpinned_bytes(job.keys) + job.unnamed_bytes
        own += buffer_bytes(job.admit) if self._ledger.new_bytes(job.keys) or job.unnamed_bytes else 0
        idle = sum(sum(other.admit.buffer_sizes) for other in silent if other.admitted)
        inputs = self._ledger.pinned_bytes - idle + own + sum(other.unnamed_bytes for other in active)
        inputs += self._budget.lingering_bytes(job)
        promised = inputs + sum(each.working_bytes + each.buffer_bytes for each in (job, *active))
        higher = (other for other in active if other.admit.priority > job.admit.priority)
        promised += sum(max(other.wanted_bytes - other.working_bytes, 0) for other in higher)
        # Once the cores have enough to do, a further job is worth taking on only if it slows no other.
        # It waits so only for jobs that came before it, or a stream of later ones could keep it out for ever.
        earlier = sum(other.asked_at <= job.asked_at and other.admit.priority >= job.admit.priority for other in active)
        if earlier >= CALLERS_A_NODE and sum(other.wanted_cores for other in active) >= self._cores:
            tasks = min(max(other.all_tasks_bytes for other in active), MOST_TASKS_SHARE * self._usable)
            promised += int(tasks) + sum(each.waiting_bytes for each in (job, *active))
        if not active or promised <= self._usable:
            return True
        nbytes = own + job.working_bytes + job.waiting_bytes
        if nbytes + sum(other.overdrawn_bytes for other in active) > SMALL_JOBS_SHARE * self._usable:
            return False
        job.overdrawn_bytes = nbytes
        return True
