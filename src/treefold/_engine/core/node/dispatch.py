"""Which task starts next on a node's cores."""

from collections import Counter, defaultdict
from collections.abc import Collection
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.node.affinity import Choice, choose
from treefold._engine.core.node.budget import MemoryBudget
from treefold._engine.core.node.commands import Command, Place, Prepare, StartTask, Stop
from treefold._engine.core.node.gpus import Gpus
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.shares import CoreShares, RecentUse
from treefold._engine.core.node.sizing import TASK_S, TURN_S
from treefold._engine.core.node.steps import Step
from treefold._engine.core.node.turns import Turns
from treefold._engine.core.node.workers import WorkerState, WorkerTable

LESS_THAN_A_CORE = 0.99
PAUSE_SHARE = 0.02  # of an item's time, which is the most that a core stays idle for another user's next call
LONG_BROADCAST_BYTES = 16 << 20  # smaller inputs come as quickly as a worker starts
IMPORTS_BYTES = 512 << 20  # what a large library takes in each worker
RESULT_WAIT_S = 2.0  # the tasks whose memory it waits for may be long ones


class Dispatch:
    def __init__(
        self, cores: int, gpus: Gpus, workers: WorkerTable, budget: MemoryBudget, commands: list[Command]
    ) -> None:
        self._cores, self._gpus, self._workers, self._budget, self._commands = cores, gpus, workers, budget, commands
        self.recent, self._turns = RecentUse(cores), Turns(cores)
        self._awaited_by = -inf
        """The highest priority that waits, in this decision, for memory that is to come back."""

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
                    worker.stop_at, worker.is_to_stop = inf, True
                    self._commands.append(Stop(worker.task, worker.id))

    def start_merges(self, ready: list[NodeJob], silent: list[NodeJob], now: float) -> list[NodeJob]:
        """Merges free memory and finish jobs, so each job may run one even when every core is taken.

        Gives the jobs that may start maps. If all went on, what a merge needs might never be free at once.
        """
        is_short, starved, self._awaited_by = self._budget.is_short(), [], -inf
        for job in ready:
            job.folding.add_early(is_short)
            while step := job.folding.next_merge():
                # A further group of ranks would cost more than the wait for one of the job's own.
                kinds = ("merge", "map") if job.admit.ranks else ("merge",)
                merging = any(other.kind in kinds for other in job.folding.running.values())
                if step.kind == "merge" and merging and self._free_cores() < job.cores:
                    break
                if not self._start(job, step, silent, now):
                    starved += [job] * (not job.folding.running and job not in silent and self._gpus.has_room(job))
                    break
        top = max((job.admit.priority for job in starved), default=-inf)
        return [job for job in ready if job.admit.priority > top or job in starved]

    def share_cores(self, ready: list[NodeJob], silent: list[NodeJob], jobs: Collection[NodeJob], now: float) -> None:
        """`jobs` are all in the cluster."""
        waiting, has_turns = [job for job in ready if job.folding.backlog.queue], self._turns.are_needed(ready)
        if not (has_turns or (waiting and self._free_cores() > 0)):
            return
        held = Counter[NodeJob]()
        for job in (it.job for it in self._workers.busy.values() if it.job and not it.lends_its_cores):
            held[job] += job.cores
        shares = CoreShares(self._cores, [job for job in jobs if job.admitted or job not in silent])
        if has_turns:
            self._turns.update(shares, waiting, held, now)
        self._start_maps(waiting[:], silent, shares, held, now)
        if has_turns:
            self._turns.update(shares, waiting, held, now)

    def _start_maps(
        self, candidates: list[NodeJob], silent: list[NodeJob], shares: CoreShares, held: Counter[NodeJob], now: float
    ) -> None:
        wanting = {job.driver for job in candidates}
        paused = [worker for worker in self._workers.idle() if worker.driver not in wanting]
        # A head start is a share of the cores. Where memory allows fewer tasks than that, it would be all of them.
        lacks_memory = any(job.waiting_slots[0] for job in candidates)
        head_start = None if lacks_memory else self.recent.head_start(candidates)
        task_s, is_first, kept_for = TASK_S if len(candidates) == 1 else TURN_S, True, None
        while candidates and (free := self._cores - held.total()) > 0:
            job = self._next_in_line(candidates, shares, held, head_start) if candidates[1:] else candidates[0]
            if job.admit.priority < self._awaited_by:
                break
            choice = self._choose(job, now)
            step = job.folding.next_map(task_s) if self._gpus.has_room(job) and not job.awaits_owners else None
            fits = free - self._kept_cores(job, paused, held, now) >= job.cores
            if step and fits and self._start(job, step, silent, now, choice):
                held[job] += job.cores
                is_first = False
                self._turns.started(job)
            elif step and free < job.cores and not kept_for and self._is_owed_cores(job, held):
                kept_for, is_first = job, False
            elif step and is_first and not held[job]:
                break  # if others went on, what it needs might never be free at once
            else:
                candidates.remove(job)
            if kept_for:
                lacking, busy = kept_for.cores + held.total() - self._cores, [*self._workers.busy.values()]
                candidates = self._turns.meanwhile(kept_for, lacking, candidates, busy, now)

    def _choose(self, job: NodeJob, now: float) -> Choice | None:
        """If its items have state in workers, it puts those first that had best begin now."""
        has_owners = job.folding.backlog.queue and (job.admit.builds or (job.orders and job.orders.owners))
        if choice := choose(job, self._workers, now) if has_owners else None:
            job.folding.backlog.promote(choice.items)
        job.awaits_owners = bool(has_owners) and not choice
        return choice

    def _next_in_line(
        self, jobs: list[NodeJob], shares: CoreShares, held: Counter[NodeJob], head_start: tuple[NodeJob, int] | None
    ) -> NodeJob:
        """That of the highest priority, and then the user, the caller and the job that have the fewest cores."""
        of_user, of_caller = defaultdict[str, float](float), defaultdict[str, float](float)
        for job, cores in held.items():
            of_caller[job.driver] += cores
        for driver, user in {job.driver: job.user for job in (*held, *jobs)}.items():
            # A share may be a fraction of a core. If only the present counted, each caller would get a whole one.
            of_caller[driver] = of_caller[driver] or min(self.recent.cores_of(driver), LESS_THAN_A_CORE)
            of_caller[driver] -= head_start[1] if head_start and head_start[0].driver == driver else 0
            of_user[user] += of_caller[driver]
        by_service = sorted(jobs, key=lambda job: job.served_at)
        user_served_at = {job.user: job.served_at for job in by_service}
        caller_served_at = {job.driver: job.served_at for job in by_service}
        ranks = self._turns.ranks(jobs, held)
        first = min(
            jobs,
            key=lambda job: (
                -job.admit.priority,
                ranks.get(job),
                round(of_user[job.user] / shares.users_weight(job), 6),
                user_served_at[job.user],
            ),
        )
        return min(
            (job for job in jobs if job.user == first.user),
            key=lambda job: (
                -job.admit.priority,
                ranks.get(job),
                of_caller[job.driver] * job.nodes,
                caller_served_at[job.driver],
                held[job],
                job.served_at,
            ),
        )

    def _is_owed_cores(self, job: NodeJob, held: Counter[NodeJob]) -> bool:
        """Not if it could not use them, for want of memory or processes."""
        spare_bytes = self._budget.unpinned_bytes() - sum(w.expected_bytes for w in self._workers.busy.values())
        is_limited = held[job] and (job.most_workers or spare_bytes < job.task_bytes)
        if is_limited or held[job] + job.cores > self._cores:
            return False
        not_lower = sum(cores for other, cores in held.items() if other.admit.priority >= job.admit.priority)
        return not_lower + job.cores <= self._cores or self._turns.is_owed_a_task(job, held)

    def prepare_workers(self, jobs: list[NodeJob], now: float) -> None:
        """While large inputs arrive, free cores start the workers that the job will need."""
        for job in jobs:
            if not job.admitted or job.may_map or job.has_prepared_workers:
                continue
            share = job.admit.count // max(job.admit.cluster_nodes, 1) * bool(job.admit.streamed)  # dealt later
            if items := ranges.size(job.folding.backlog.unstarted) or share:
                job.has_prepared_workers = True
                if sum(job.admit.buffer_sizes) < LONG_BROADCAST_BYTES:
                    continue
                cores = self._free_cores() // sum(other.admitted and not other.may_map for other in jobs)
                count = min(cores // job.cores, job.folding.slots, items)
                count -= len(self._workers.idle_for(job)) + len(self._workers.working_for(job))
                for _ in range(min(count, self._budget.free_bytes() // IMPORTS_BYTES)):
                    if (gpus := self._gpus.for_new_worker(job)) is not None:
                        self._commands.append(Prepare(job.id, self._workers.add(job, gpus, now).id))

    def end_waits_for(self, silent: list[NodeJob], jobs: Collection[NodeJob], now: float) -> None:
        """A worker that waits for a silent driver gives up its core and memory, if another job wants them.

        So does one that hangs, since only its driver would stop it. A driver that takes no output counts as silent.
        """
        for job in jobs:
            job.awaits_driver = job.awaits_driver and job in silent
        wanting = (job for job in jobs if job.is_queued or (job.may_map and job.folding.backlog.queue))
        for worker in self._workers.busy.values() if silent and any(job not in silent for job in wanting) else ():
            is_waiting = worker.is_asking or worker.awaits_a_stream(now) or worker.hangs or worker.is_held_up
            if worker.job and worker.job in silent and (is_waiting or worker.is_at_the_fence):
                worker.job.awaits_driver, worker.lends_its_cores = True, worker.is_at_the_fence
                # One at the fence is ended only for its memory, and never in the middle of its files.
                is_in_the_way = worker.is_untouched and any(job.is_queued and job not in silent for job in jobs)
                if is_in_the_way or not worker.is_at_the_fence:
                    self._workers.end(worker)

    def _kept_cores(self, job: NodeJob, paused: list[WorkerState], held: Counter[NodeJob], now: float) -> int:
        """A caller that pauses between two calls keeps its cores, if they would else be gone for a long item."""

        def cores_of(driver: str) -> int:
            return sum(cores for other, cores in held.items() if other.driver == driver)

        if not (paused and (own := cores_of(job.driver))):
            return 0
        item_s = max([job.folding.sizing.item_s, *(now - w.since for w in self._workers.working_for(job))])
        kept = Counter(worker.driver for worker in paused if now - worker.since < PAUSE_SHARE * item_s)
        return sum(max(min(cores, own - cores_of(driver)), 0) for driver, cores in kept.items())

    def _free_cores(self) -> int:
        return self._cores - sum(
            it.job.cores for it in self._workers.busy.values() if it.job and not it.lends_its_cores
        )

    def _start(self, job: NodeJob, step: Step, silent: list[NodeJob], now: float, choice: Choice | None = None) -> bool:
        if self._budget.is_moving(operand.value for operand in step.operands):
            return False
        if step.kind == "add":
            return self._start_add(job, step, silent, now)
        if job.most_workers and len(self._workers.working_for(job)) >= job.most_workers:
            return False
        if not (step.for_round or self._budget.keeps_to_its_peak(job, step.kind, now)):
            return False
        if step.kind == "map" and self._is_another_accounts_turn(job):
            return False
        if self._budget.wants_it_all(job) and not self._budget.allowance.is_alone:
            return False
        warm = choice.worker if choice else self._workers.warm_for(job)
        # A used worker may be the cause of a failure.
        if warm and (job.folding.is_retry(step) or warm.is_frugal != job.need.is_frugal):
            if not any(worker.ending and not worker.task for worker in self._workers.all.values()):
                self._workers.end(warm)  # the new one takes its place
            warm = None
        if (gpus := warm.gpus if warm else self._gpus.for_new_worker(job)) is None:
            return False
        kind = (
            "merge" if job.folding.unfinished.waiting_operands() else step.kind
        )  # or maps would take what that merge needs
        private = max(job.bytes_for(kind) - (warm.private_bytes if warm else 0), 0)
        private += (for_python := self._workers.interpreters.bytes_to_start(job.admit.python))
        owed = sum(map(self._budget.owed_bytes, self._workers.busy.values()))
        if not self._budget.make(nbytes := owed + private + job.folding.peak.output_bytes(step), job, silent, warm):
            self._budget.spill_for_a_task(nbytes, job, now)
            if job not in silent and self._budget.is_taken_by_lower_tasks(nbytes, job):
                self._awaited_by = max(self._awaited_by, job.admit.priority)
            return False
        if for_python and for_python > self._budget.unused_bytes():  # A worker may be tried and stopped, a zygote not.
            return False
        task = job.folding.start(step, now)
        job.served_at = now
        self._workers.assign(worker := warm or self._workers.add(job, gpus, now), job, task, now)
        self._commands.append(StartTask(task, worker.id))
        return True

    def _is_another_accounts_turn(self, job: NodeJob) -> bool:
        budget, allowance = self._budget, self._budget.allowance
        if self._workers.busy:
            return allowance.cores < self._cores and self._cores - self._free_cores() + job.cores > allowance.cores
        return (
            not allowance.may_try and job.task_bytes > budget.free_bytes() + budget.used_bytes() - budget.held_bytes()
        )

    def _start_add(self, job: NodeJob, step: Step, silent: list[NodeJob], now: float) -> bool:
        nbytes = job.folding.peak.output_bytes(step)
        if nbytes and not self._budget.make(nbytes, job, silent):
            return False
        free, task = self._budget.free_bytes(), job.folding.start(step, now)
        if nbytes > free:  # once its size is known, it goes to disk if need be
            self._budget.unreserve(task.id)
        self._commands.append(StartTask(task, None))
        return True
