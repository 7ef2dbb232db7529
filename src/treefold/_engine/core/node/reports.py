"""What a node tells each driver of its job, and when."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.messages import DriverId, JobId, Running, Status
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.commands import Command, SendBeat, SendStatus
from treefold._engine.core.node.gpus import Gpus
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.shares import CoreShares, RecentUse
from treefold._engine.core.node.workers import WorkerTable
from treefold._engine.core.summary import may_only_beat, summarize
from treefold._engine.core.timings import WAITING_BEAT_S

COUNT_WAITING_S = 0.02  # idle slots are sampled, since a count at each event would slow short tasks
JOBS_AT_EASE = 32  # with many more, a node's time goes on switching between them


@dataclass
class Reports:
    _cores: int
    _jobs: dict[JobId, NodeJob]
    _drivers: Collection[DriverId]
    _workers: WorkerTable
    _budget: MemoryBudget
    _gpus: Gpus
    _recent: RecentUse
    _commands: list[Command]
    _spilling_since: float = inf
    _counted_at: float = 0.0

    def count_waiting(self, ready: list[NodeJob], now: float) -> None:
        if now < self._counted_at + COUNT_WAITING_S:
            return
        running = Counter(worker.job for worker in self._workers.busy.values())
        cores = sum(job.cores * tasks for job, tasks in running.items() if job)
        cores += int(max(self._cores - self._budget.allowance.cores, 0))  # other accounts'
        for job in ready:
            others = self._cores if self._gpus.is_shared_by(job) else cores - job.cores * running[job]
            job.count_waiting(now - self._counted_at, running[job], others)
        self._recent.update(Counter(w.driver for w in self._workers.busy.values()), self._jobs.values(), now)
        self._counted_at = now

    def send_due(self, now: float) -> None:
        self._spilling_since = min(self._spilling_since, now) if self._budget.spill else inf
        due = [job for job in self._jobs.values() if _is_due(job, now)]
        for job in (steady := [job for job in due if _is_steady(job, now)]):
            self._commands.append(SendBeat(job.driver, job.id, now))
            job.reported_at = now
        self.send([job for job in due if job not in steady], now)

    def send(self, jobs: list[NodeJob], now: float) -> None:
        if not jobs:
            return
        admitted = [job for job in self._jobs.values() if job.admitted]
        shares, used_bytes = CoreShares(self._cores, self._jobs.values()), self._budget.used_bytes()
        for job in jobs:
            job.folding.work.has_shared |= len(admitted) > 1
            job.folding.work.peak_memory = max(job.folding.work.peak_memory, used_bytes)
            in_memory = max(self._budget.unpinned_bytes() // job.task_bytes, 1)
            cores = min(shares.tasks(job), job.most_workers or job.folding.slots, in_memory)
            status = self._status(job, cores, now)
            status.crowd = shares.crowd
            self._commands.append(SendStatus(job.driver, status))
            job.padding, job.folding.timings, job.mapped = b"", [], []
            job.reported, job.reported_at = job.news(), now
            job.last_status = job.orders.serial if job.orders else 0, now

    def _status(self, job: NodeJob, cores: float, now: float) -> Status:
        busy = self._workers.busy.values()
        running = [worker.running(worker.task, now) for worker in busy if worker.task and worker.task.job == job.id]
        if blocked := job.blocked_merge():  # to the driver it is as good as hung
            running.append(Running(blocked, now - job.progress_at, is_map=False))
        status = job.status(running, self._most_jobs(job.driver), cores, now - min(self._spilling_since, now), now)
        status.dying_s = min((worker.stopping_s for worker in busy), default=0.0)
        if job.orders:
            summarize(status, job.admit, job.orders)
        return status

    def _most_jobs(self, driver: DriverId) -> int:
        """Those that it has here, and its share of the vacancies, which all drivers may take up at once."""
        vacancies = max(JOBS_AT_EASE, 4 * self._cores) - len(self._jobs)
        own = sum(job.driver == driver for job in self._jobs.values())
        return own + vacancies // len(self._drivers) + (vacancies > 0)


def _is_steady(job: NodeJob, now: float) -> bool:
    (serial, at), folding = job.last_status, job.folding
    if not (job.orders and job.orders.serial == serial and job.admitted and job.news() == job.reported):
        return False
    waves = ranges.size(folding.backlog.queue) / folding.slots if folding.running and job.has_inputs else 0.0
    return may_only_beat(job.admit, job.orders, waves, folding.sizing.item_s, now - at)


def _is_due(job: NodeJob, now: float) -> bool:
    beat_s = WAITING_BEAT_S if job.state == "waiting" else job.admit.beat_s
    return now - job.reported_at >= beat_s or job.news() != job.reported
