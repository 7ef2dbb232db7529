"""An account's node's side of `allowances`: what it tells the root node, and how it makes way for other accounts."""

from math import ceil, inf

import msgspec

from treefold._engine.core.messages import JobId
from treefold._engine.core.node.allowances import MOST_ASKS, Use
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.store import Store
from treefold._engine.core.node.workers import WorkerTable


class Tenancy:
    def __init__(
        self, jobs: dict[JobId, NodeJob], workers: WorkerTable, budget: MemoryBudget, ledger: Ledger, store: Store
    ) -> None:
        self._jobs, self._workers, self._budget, self._ledger, self._store = jobs, workers, budget, ledger, store
        self._silent: list[NodeJob] = []
        self._idle: list[NodeJob] = []
        self._has_vacated = False
        self.has_met_a_full_disk = False

    def make_way(self, silent: list[NodeJob], idle: list[NodeJob]) -> None:
        """In each decision. The `idle` jobs have had nothing to run for a while."""
        budget, allowance = self._budget, self._budget.allowance
        self._silent, self._idle, self._has_vacated = silent, idle, False
        self.has_met_a_full_disk &= allowance.is_crowded
        if budget.spill or not (allowance.must_vacate or allowance.kept_bytes < inf):
            return
        least = budget.least_bytes(working := self._working())
        if (short := least if allowance.must_vacate else least - int(allowance.kept_bytes)) <= 0 < least:
            return
        resting = [job for job in self._jobs.values() if job.admitted and job not in working]
        if allowance.must_vacate:
            resting += (job for job in working if not (job.folding.running or job.folding.shelf.is_in_striped_round))
            budget.reclaim(budget.used_bytes())
        elif resting:
            budget.end_idle_workers()  # They have those jobs' blocks mapped.
        if not self.has_met_a_full_disk:
            budget.spill_for_another_account(short, resting)
        is_at_rest = not (budget.spill or self._workers.all) and {*working} <= {*resting}
        self._has_vacated = allowance.must_vacate and is_at_rest

    def use(self, gpus: int) -> Use:
        budget, working = self._budget, self._working()
        queued = [job for job in self._jobs.values() if job.ask and job.state != "failed"]
        # Priorities count only within an account, so its jobs swap their places in the line.
        asks = [job.ask for job in sorted(queued, key=lambda job: (-job.admit.priority, job.asked_at)) if job.ask]
        places = sorted(ask.since for ask in asks)[:MOST_ASKS]
        on_gpus = [job for job in working if 0 < job.admit.gpus <= gpus]
        least, held = budget.least_bytes(working), budget.held_bytes()
        return Use(
            since=min((job.asked_at for job in (*working, *queued)), default=inf),
            is_running=bool(self._workers.busy),
            wanted_cores=sum(self._tasks(job) * job.cores for job in working),
            held_bytes=held,
            least_bytes=least,
            wanted_bytes=least + sum(self._tasks(job) * job.task_bytes for job in working) if working else 0,
            asks=tuple(msgspec.structs.replace(ask, since=at) for ask, at in zip(asks, places, strict=False)),
            cached_bytes=budget.used_bytes() - held,
            movable_bytes=self._movable_bytes(working) if asks or budget.allowance.is_crowded else 0,
            needs_the_node=any(map(budget.wants_it_all, working)),
            has_vacated=self._has_vacated,
            gpus=frozenset(range(gpus))
            .difference(budget.allowance.closed_gpus)
            .union(*(worker.gpus for worker in self._workers.all.values())),
            least_gpus=max((ceil(job.admit.gpus) for job in on_gpus), default=0),
            wanted_gpus=sum(ceil(self._tasks(job) * job.admit.gpus) for job in on_gpus),
        )

    def _working(self) -> list[NodeJob]:
        """The admitted jobs that run a task, or could start one."""

        def can_start(job: NodeJob) -> bool:
            return job not in self._silent and (job not in self._idle or bool(job.folding.next_merge()))

        return [job for job in self._jobs.values() if job.admitted and (job.folding.running or can_start(job))]

    def _tasks(self, job: NodeJob) -> int:
        return min(
            len(job.folding.running) if job in self._silent else job.wanted_cores // job.cores, job.folding.slots
        )

    def _movable_bytes(self, working: list[NodeJob]) -> int:
        """Persisted values, and the inputs of jobs that rest."""
        if self.has_met_a_full_disk:
            return 0
        inputs = max(self._ledger.pinned_bytes - sum(sum(job.admit.buffer_sizes) for job in working), 0)
        return inputs + sum(map(self._ledger.in_memory, self._store.resting(self._jobs.values())))
