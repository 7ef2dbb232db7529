"""Which task starts next on a node's cores."""

import heapq
from collections import Counter
from math import inf

from .budget import MemoryBudget
from .commands import Command, Place, Run, Stop
from .job import NodeJob
from .sizing import TASK_S, TURN_S
from .steps import Step
from .workers import WorkerTable

RESULT_WAIT_S = 2.0  # the tasks whose memory it waits for may be long ones


class Dispatch:
    def __init__(self, cores: int, workers: WorkerTable, budget: MemoryBudget, commands: list[Command]) -> None:
        self._cores, self._workers, self._budget, self._commands = cores, workers, budget, commands

    def place_results(self, now: float) -> None:
        """A result that is larger than foreseen waits for other tasks to give back memory, before it goes to disk."""
        waiting = [worker for worker in self._workers.busy.values() if worker.unplaced_bytes and not worker.ending]
        if not waiting:
            return
        self._budget.reclaim(sum(map(self._budget.owed_bytes, waiting)) - self._budget.free_bytes())
        free, is_stuck = self._budget.free_bytes(), not self._budget.may_free_more()
        for worker in waiting:
            worker.waits_until = worker.waits_until or now + RESULT_WAIT_S
            owed = self._budget.owed_bytes(worker)
            if worker.task and (owed <= free or is_stuck or now >= worker.waits_until):
                self._commands.append(Place(worker.task, worker.id, worker.unplaced_bytes))
                free, is_stuck = free - owed, False

    def stop_maps(self, ready: list[NodeJob], now: float) -> None:
        """Those that have overrun, and after a turn those whose cores or items others could use."""
        waiting = [job for job in ready if job.folding.backlog.queue]
        is_idle = not waiting and self._free_cores() > 0
        for worker in self._workers.busy.values():
            if worker.task and worker.stop_at < inf and now >= worker.since + TURN_S:
                is_in_the_way = is_idle or any(job is not worker.job for job in waiting)
                if is_in_the_way or now >= worker.stop_at:
                    worker.stop_at = inf
                    self._commands.append(Stop(worker.task, worker.id))

    def start_merges(self, ready: list[NodeJob], silent: list[NodeJob], now: float) -> None:
        """Merges free memory and finish jobs, so each job may run one even when every core is taken."""
        is_short = self._budget.is_short()
        for job in ready:
            job.folding.add_early(is_short)
            while step := job.folding.next_merge():
                merging = any(other.kind == "merge" for other in job.folding.running.values())
                if step.kind == "merge" and merging and self._free_cores() < job.cores:
                    break
                if not self._start(job, step, silent, now):
                    break

    def share_cores(self, ready: list[NodeJob], silent: list[NodeJob], now: float) -> None:
        """Each free core goes to the job that has the fewest."""
        if (free := self._free_cores()) <= 0:
            return
        held = Counter(worker.job for worker in self._workers.busy.values())
        candidates = [
            (held.get(job, 0) * job.cores, job.served_at, position, job)
            for position, job in enumerate(ready)
            if job.folding.backlog.queue
        ]
        heapq.heapify(candidates)
        task_s = TASK_S if len(candidates) == 1 else TURN_S
        while candidates and free > 0:
            cores, _, position, job = heapq.heappop(candidates)
            step = job.folding.next_map(task_s)
            if step and free >= job.cores and self._start(job, step, silent, now):
                heapq.heappush(candidates, (cores + job.cores, now, position, job))
                free -= job.cores
            elif step and not cores:
                break  # if others went on, what it needs might never be free at once

    def _free_cores(self) -> int:
        return self._cores - sum(worker.job.cores for worker in self._workers.busy.values() if worker.job)

    def _start(self, job: NodeJob, step: Step, silent: list[NodeJob], now: float) -> bool:
        if self._budget.is_moving(operand.value for operand in step.operands):
            return False
        if step.kind == "add":
            return self._start_add(job, step, silent, now)
        if job.most_workers and len(self._workers.working_for(job)) >= job.most_workers:
            return False
        warm = self._workers.warm_for(job)
        private = max(job.worker_bytes - (warm.private_bytes if warm else 0), 0)
        owed = sum(map(self._budget.owed_bytes, self._workers.busy.values()))
        if not self._budget.make(nbytes := owed + private + job.folding.output_bytes(step), job, silent, warm):
            self._budget.spill_for_a_task(nbytes, job, now)
            return False
        task = job.folding.start(step, now)
        job.served_at = now
        self._commands.append(Run(task, self._workers.assign(job, task, now).id))
        return True

    def _start_add(self, job: NodeJob, step: Step, silent: list[NodeJob], now: float) -> bool:
        nbytes = job.folding.output_bytes(step)
        if nbytes and not self._budget.make(nbytes, job, silent):
            return False
        free, task = self._budget.free_bytes(), job.folding.start(step, now)
        if nbytes > free:  # once its size is known, it goes to disk if need be
            self._budget.unreserve(task.id)
        self._commands.append(Run(task, None))
        return True
