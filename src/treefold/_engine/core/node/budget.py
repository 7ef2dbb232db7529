"""Keeps a node within its memory.

When memory is short it evicts cached blocks, ends idle interpreters and workers, moves persisted values to disk, waits
for merges, moves the partials that wait for slow items to disk, and last leaves a core idle.
"""

from collections.abc import Iterable
from math import inf
from operator import attrgetter

from treefold._engine.core.messages import JobId
from treefold._engine.core.node.allowances import Allowance
from treefold._engine.core.node.commands import Spill, Task, ValueId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.ledger import HEADROOM, Ledger, least_bytes
from treefold._engine.core.node.store import Store
from treefold._engine.core.node.workers import WorkerState, WorkerTable
from treefold._sizes import format_size

ALLOCATION_RATE = 8e9  # bytes a second: about the most that one worker can touch
STOPPING_TICKS = 3  # measurements from the last one that looks safe until a stopped worker's memory is back
SOONEST_S, SOONEST_FOR_ONE_S = 0.005, 0.001  # between measurements, which take processor time
MOST_STOPPING_BYTES = 128 << 20
LONGEST_PAUSE_S = 1.0  # a worker may never die, as on a hung disk
NOISE_BYTES = 1 << 20
SHORT_SHARE = 0.25
SPARED_SHARE = 1 / 8  # no cache fills it while other accounts use the machine, since only its owner can evict that
_PRIVATE_BYTES = attrgetter("private_bytes")


def _growth(worker: WorkerState) -> int:
    return 0 if worker.is_paused else worker.growth_bytes


class MemoryBudget:
    def __init__(
        self, usable: int, ledger: Ledger, workers: WorkerTable, jobs: dict[JobId, NodeJob], store: Store
    ) -> None:
        self._store = store
        self._usable, self._ledger, self._workers, self._jobs = usable, ledger, workers, jobs
        self._interpreters = workers.interpreters
        self.allowance = Allowance()
        self.overhead_bytes = 0
        """What the node and its forks take beyond what is allowed for them."""
        self.spill: Spill | None = None
        """The one that is under way."""
        self._spilling_bytes = 0
        """The ledger has counted these as gone already."""
        self._is_spilling_inputs = self._has_paused = False

    def used_bytes(self) -> int:
        in_workers: int = sum(map(_PRIVATE_BYTES, self._workers.all.values()))
        return self._ledger.used_bytes + self._interpreters.used_bytes + in_workers

    def held_bytes(self) -> int:
        """What `reclaim` would leave."""
        idle = self._interpreters.idle_bytes() + sum(map(_PRIVATE_BYTES, self._workers.idle()))
        return self.used_bytes() - self._ledger.cached_bytes - idle

    def least_bytes(self, working: Iterable[NodeJob]) -> int:
        """Enough for one task of each of those jobs."""
        tasks = sum(max(job.working_bytes, job.task_bytes) for job in working)
        held = self._ledger.pinned_bytes + self._ledger.value_bytes + self._spilling_bytes
        return held + self.unnamed_bytes() + tasks

    def wants_it_all(self, job: NodeJob) -> bool:
        """For the last try of a task that has not fitted."""
        return job.stopped is not None and job.worker_bytes >= self._usable

    @property
    def _most_bytes(self) -> int:
        return self._usable - self.allowance.held_elsewhere

    def unused_bytes(self) -> int:
        return self._most_bytes - self.allowance.cached_elsewhere - self.used_bytes()

    def free_bytes(self) -> int:
        """What is neither used nor promised."""
        in_workers = sum([worker.expected_bytes for worker in self._workers.all.values()])
        promised = self._spilling_bytes + self.unnamed_bytes() + self.buffer_bytes() + in_workers
        promised += self.allowance.promised_elsewhere + self.overhead_bytes
        return self._usable - self._ledger.used_bytes - self._interpreters.used_bytes - promised

    def unpinned_bytes(self) -> int:
        """What the running jobs' inputs leave."""
        return self._usable - self._ledger.pinned_bytes - self.allowance.promised_elsewhere

    def lingering_bytes(self, job: NodeJob) -> int:
        """Of ended jobs' inputs, what stays until running tasks end and is of no use to this job."""
        busy = self._workers.busy.values()
        ended = {each for worker in busy for each in self._workers.mapped_by(worker) if not each.admitted}
        keys = {key for each in ended for key in each.keys}.difference(job.keys)
        return self._ledger.unpinned_bytes(keys) - self._ledger.new_bytes(keys)

    def unnamed_bytes(self) -> int:
        """What is promised to blocks whose names have yet to come."""
        return sum(job.promised_bytes for job in self._jobs.values() if job.state == "admitted")

    def buffer_bytes(self) -> int:
        return sum(job.buffer_bytes for job in self._jobs.values() if job.state == "admitted")

    def is_short(self) -> bool:
        return self.free_bytes() + self._ledger.cached_bytes < SHORT_SHARE * self._usable

    def leave_room_for_reuse(self) -> None:
        """Freed results keep their pages only in free memory, and that saves more than old inputs do."""
        spared = int(SPARED_SHARE * self._usable) + self.allowance.cached_elsewhere
        if self.allowance.is_shared and (short := spared - self.free_bytes()) > 0:
            self._ledger.evict(short)
            self.reclaim(self.allowance.cached_elsewhere - self.free_bytes())
        if self._ledger.cached_bytes:
            foldings = (job.folding for job in self._jobs.values() if job.folding.running)
            wanted = max((2 * each.slots * each.sizing.mapped_bytes for each in foldings), default=0)
            if wanted and (short := min(wanted, self._usable // 8) - self.free_bytes()) > 0:
                self._ledger.evict(short)

    def note_overhead(self, nbytes: int) -> None:
        rise, self.overhead_bytes = nbytes - self.overhead_bytes, nbytes
        if rise > 0 and (short := min(rise, -self.free_bytes())) > 0:
            self.reclaim(short)

    def unreserve(self, value: ValueId) -> None:
        self._ledger.resize(value, 0, on_disk=False)

    def owed_bytes(self, worker: WorkerState) -> int:
        """What its result will take beyond its reservation, which was made when less was known."""
        job, task = worker.job, worker.task
        if worker.ending or job is None or task is None or task.id not in job.folding.running:
            return 0
        foreseen = worker.unplaced_bytes or job.folding.peak.output_bytes(job.folding.running[task.id])
        return max(foreseen - self._ledger.in_memory(task.id), 0)

    def may_free_more(self) -> bool:
        workers = self._workers.all.values()
        steps = (step for job in self._jobs.values() for step in job.folding.running.values())
        is_adding = any(step.kind == "add" for step in steps)
        return is_adding or any(w.ending or (w.task and not w.unplaced_bytes) for w in workers)

    def measure_in_s(self, processors: float = inf) -> float:
        """Soon enough to see the workers coming before they could fill the memory.

        Several that grow are stopped early. One that grows alone is not, so the headroom has to last until it is seen.
        """
        busy = self._workers.busy.values()
        for_one_s = self.unused_bytes() / ALLOCATION_RATE / STOPPING_TICKS
        if for_one_s < SOONEST_S:
            rises = [worker.rise_bytes for worker in busy if not worker.ending]
            if any(rises) and sum(rise > NOISE_BYTES for rise in rises) <= 1:
                return max(for_one_s, SOONEST_FOR_ONE_S)
        return max(for_one_s / max(min(len(busy), processors), 1), SOONEST_S)

    def make(self, nbytes: int, job: NodeJob, silent: list[NodeJob], warm: WorkerState | None = None) -> bool:
        """Whether to go ahead with something that needs `nbytes` more. If not, a later event will free some."""
        if self.spill:
            return not self._is_spilling_inputs and self.free_bytes() >= nbytes
        if job.folding.peak.may_have_large_sums and self._spill_sums(nbytes, job):
            return self.free_bytes() >= nbytes
        if self.free_bytes() >= nbytes or self.reclaim(nbytes - self.free_bytes(), job, warm):
            return True
        if any(worker.ending for worker in self._workers.all.values()):
            return False
        if self._spill_parcels(nbytes - self.free_bytes(), job):
            return False
        at_rest = not self._workers.busy and not any(
            other.folding.running
            or (other.admitted and other.folding.shelf.is_in_striped_round and other not in silent)
            for other in self._jobs.values()
        )
        if at_rest and self._interpreters.reclaim(inf):  # its own, which was spared
            return False
        if warm and at_rest:
            self._workers.end(warm)
            return False
        resting = [
            other
            for other in (self._jobs.values() if at_rest else silent)
            if other.admitted and not other.folding.running
        ]
        # With nothing running and nothing left to spill, only trying can tell.
        return not self._spill(nbytes - self.free_bytes(), resting, job, at_rest) and at_rest

    def _spill_sums(self, nbytes: int, job: NodeJob) -> bool:
        """Large sums of Windows wait until the job's end. So they go before its workers do, and while those go on.

        A result that is to be returned may yet fit, so its sums go only once that lets a task start.
        True if a spill or an add of them is about to give memory back.
        """
        folding, short = job.folding, nbytes - self.free_bytes() - self._ledger.cached_bytes
        if (wanted := short + folding.peak.ahead_bytes() * bool(job.admit.stores and folding.backlog.queue)) > 0:
            sums = folding.peak.waiting_sums(also_growing=short > 0 and not folding.running)
            if job.admit.stores or sum(map(self._ledger.in_memory, sums)) >= wanted:
                self._begin_spill(wanted, sums, set(), job)
        return self.spill is not None or (short > 0 and folding.peak.is_adding_sums())

    def is_taken_by_lower_tasks(self, nbytes: int, job: NodeJob) -> bool:
        """Whether it will have `nbytes` once the running tasks of lower priority have ended."""
        lower = (w for w in self._workers.busy.values() if w.job and w.job.admit.priority < job.admit.priority)
        taken = sum(
            w.expected_bytes + self._shared_bytes(w.job, w.task) for w in lower if w.job and w.task and not w.ending
        )
        return nbytes <= self.free_bytes() + self._leaving_bytes() + taken

    def spill_for_a_task(self, nbytes: int, job: NodeJob, now: float) -> None:
        """A core would be idle. Partials that wait for slow items go to disk, if that is enough and nothing else is."""
        others = [other.folding for other in self._jobs.values() if other.admitted]
        if self.spill or self._leaving_bytes() or any(other.unfinished.is_merging() for other in others):
            return
        values = [value for other in others for value in other.peak.long_waiting_values(now)]
        if sum(map(self._ledger.in_memory, values)) >= (short := nbytes - self.free_bytes()):
            self._begin_spill(short, values, set(), job, is_last_resort=False)

    def keeps_to_its_peak(self, job: NodeJob, kind: str, now: float) -> bool:
        """Whether a task may start. If not, what waits for slow items goes to disk. With no disk, memory is used."""
        spilling_bytes = self._spilling_bytes if self.spill and self.spill.job == job.id else 0
        if job.has_met_a_full_disk or job.leaves_the_disk:
            return True
        if (surplus := job.folding.peak.surplus_bytes(kind, spilling_bytes)) <= 0:
            return True
        if not (self.spill or job.folding.unfinished.is_merging()):
            values = job.folding.peak.long_waiting_values(now if job.folding.running else inf)
            self._begin_spill(surplus, values, set(), job, is_optional=True)
        return not (job.folding.running or self.spill)

    def is_moving(self, values: Iterable[ValueId]) -> bool:
        """Whether a task would find any of these on its way to or from the disk."""
        return self.spill is not None and not {value for _, value in self.spill.values}.isdisjoint(
            self._ledger.with_parts(values)
        )

    def bring_back(self, values: list[ValueId], job: NodeJob) -> None:
        self.spill = self._ledger.bring_back(values, job.id, self.free_bytes() - job.working_bytes)

    def spilled(self) -> None:
        self.spill, self._spilling_bytes, self._is_spilling_inputs = None, 0, False

    def reclaim(self, nbytes: int, needy: NodeJob | None = None, warm: WorkerState | None = None) -> bool:
        """Give up what nothing is using. True if that has freed `nbytes` already."""
        target = self._ledger.used_bytes - nbytes
        self._ledger.evict(nbytes, set(needy.keys) if needy else ())
        short = self._ledger.used_bytes - target
        short -= self._interpreters.reclaim(short, spared=needy.admit.python if needy else "")
        leaving = self._leaving_bytes()
        for worker in sorted(self._workers.idle(), key=lambda worker: worker.since):
            if leaving < short and worker is not warm:
                self._workers.end(worker)
                leaving += worker.private_bytes
        return short <= 0

    def halve_workers(self, job: NodeJob) -> bool:
        """The system has refused a job something, so it goes on with half its workers. False if it has only one."""
        busy = len(self._workers.working_for(job))
        job.most_workers = max(min(busy // 2, job.most_workers or busy), 1)
        self.end_idle_workers()
        return busy > 1

    def end_idle_workers(self) -> None:
        self._interpreters.reclaim(inf)
        for worker in self._workers.idle():
            self._workers.end(worker)

    def is_far_from_full(self) -> bool:
        most_bytes = self.used_bytes() + len(self._workers.busy) * MOST_STOPPING_BYTES
        return not self._has_paused and most_bytes <= self._most_bytes - self.allowance.cached_elsewhere

    def stop_overflow(self, now: float) -> tuple[WorkerState, str] | None:
        """Stop tasks until the rest fit. Returns a worker whose task can never fit here, and why."""
        if self.is_far_from_full():
            return None
        self._interpreters.reclaim(self.used_bytes() + self._stopping_bytes() - self._most_bytes)
        if self.used_bytes() > self._most_bytes:
            self._workers.end_all(lambda worker: worker.ending and worker.rise_bytes > NOISE_BYTES, patience_s=0)
        hopeless = self._stop_the_largest() if self._overflow() > 0 else None
        self._pause_growth(now)
        return hopeless or self._stop_growth()

    def _stop_the_largest(self) -> tuple[WorkerState, str] | None:
        self.reclaim(self._overflow())
        running = [worker for worker in self._workers.busy.values() if not worker.ending]
        # A task that keeps to its estimate is not made to pay for one that does not.
        running.sort(key=lambda worker: (worker.private_bytes - worker.promised_bytes, worker.private_bytes))
        while running and self._overflow() > 0:
            if hopeless := self._stop(running.pop(), running):
                return hopeless
        return None

    def _pause_growth(self, now: float) -> None:
        """Dying takes a while, above all on busy cores. Meanwhile even a task within its estimate may find no room."""
        alive = [worker for worker in self._workers.all.values() if not worker.ending]
        rising = [worker for worker in alive if worker.task and worker.rise_bytes > NOISE_BYTES]
        ahead = sum(min(STOPPING_TICKS * worker.rise_bytes, MOST_STOPPING_BYTES) for worker in rising)
        is_full = ahead > self.unused_bytes()
        is_leaving = self._leaving_bytes() > 0 or (is_full and self.allowance.cached_elsewhere > 0)
        for worker in rising if is_leaving and is_full else ():
            worker.paused_at = min(worker.paused_at, now)
        for worker in alive:
            worker.paused_at = worker.paused_at if is_leaving else inf
            self._workers.pause(worker, worker.paused_at <= now < worker.paused_at + LONGEST_PAUSE_S)
        self._has_paused = any(worker.paused_at < inf for worker in alive)

    def _stop_growth(self) -> tuple[WorkerState, str] | None:
        """For those that have waited long enough, and would outgrow the headroom."""
        running = [worker for worker in self._workers.busy.values() if not worker.ending]
        running.sort(key=_growth)
        while running and _growth(running[-1]) > NOISE_BYTES and self._overshoot() > 0:
            if hopeless := self._stop(running.pop(), running):
                return hopeless
        return None

    def _stop(self, culprit: WorkerState, others: list[WorkerState]) -> tuple[WorkerState, str] | None:
        self._workers.end(culprit, patience_s=0)
        job, grown = culprit.job, culprit.private_bytes - culprit.bytes_before_task
        assert job is not None and culprit.task is not None
        job.folding.work.memory_stops += 1
        if culprit.task.is_divisible and not others:  # Its halves come next, and it says little of what they need.
            job.forget_what_was_not_proved()
            return None
        had_it_all = not (others or culprit.bytes_before_task) and self._leaving_bytes() == culprit.private_bytes
        # A round may have begun since the task did, and its memory cannot be spilled.
        had_it_all &= not any(each.admitted and each.folding.shelf.is_in_striped_round for each in self._jobs.values())
        had_it_all &= self.allowance.may_try
        is_too_large = sum(job.admit.buffer_sizes) + grown > self._usable and not culprit.task.is_divisible
        was_the_last_try = had_it_all and culprit.promised_bytes >= self._usable and self.allowance.is_alone
        if culprit.is_frugal and (is_too_large or was_the_last_try):
            return culprit, self.explain(job, culprit.task, grown + self._shared_bytes(job, culprit.task))
        if had_it_all or is_too_large:  # All else is spilled before its last try.
            job.stopped, job.worker_bytes, job.need.is_frugal = culprit.task.span, self._usable, True
        elif all(other.job is not job for other in others):  # else those will show what it needs
            job.worker_bytes = max(job.worker_bytes, int(1.5 * grown))
        return None

    def _shared_bytes(self, job: NodeJob, task: Task) -> int:
        """What is reserved for its result."""
        return self._ledger.in_memory(task.id) if task.id in job.folding.running else 0

    def explain(self, job: NodeJob, task: Task, nbytes: int) -> str:
        return (
            f"{task.describe()} needs {format_size(nbytes)} or more beside"
            f" {format_size(sum(job.admit.buffer_sizes))} of inputs,"
            f" and the node has {format_size(self._usable)} for jobs"
            + f", of which other accounts hold {format_size(self.allowance.held_elsewhere)}"
            * self.allowance.is_shared
        )

    def lacks_room_for_python(self, job: NodeJob) -> str:
        """Its driver has seen to the rest, but cannot know what a further zygote takes."""
        nbytes = self._interpreters.size_of(job.admit.python)
        if not nbytes or nbytes + least_bytes(job.admit) <= self._usable:
            return ""
        return (
            f"the caller's own Python takes {format_size(nbytes)} beside the {format_size(least_bytes(job.admit))}"
            f" that the job needs, and the node has {format_size(self._usable)} for jobs"
        )

    def _overflow(self) -> int:
        """What is too much even once the workers that are ending have gone."""
        staying = (worker.python for worker in self._workers.all.values() if not worker.ending)
        leaving = self._leaving_bytes() + self._interpreters.leaving_bytes(staying)
        return self.used_bytes() + self._stopping_bytes() - leaving - self._most_bytes

    def _overshoot(self) -> int:
        """What is too much until then."""
        return self.used_bytes() + self._stopping_bytes() - int((1 + HEADROOM / 2) * self._most_bytes)

    def _leaving_bytes(self) -> int:
        return sum(worker.private_bytes for worker in self._workers.all.values() if worker.ending)

    def _stopping_bytes(self) -> int:
        """What growing workers may yet take before they can be stopped."""
        growth = [_growth(worker) for worker in self._workers.busy.values() if not worker.ending]
        ahead = [min(STOPPING_TICKS * nbytes, MOST_STOPPING_BYTES) for nbytes in growth]
        # The headroom covers one of them, so a task that runs alone is judged by its real size.
        return sum(ahead) - min(ahead, default=0)

    def _spill_parcels(self, nbytes: int, needy: NodeJob) -> bool:
        """If that is enough, or no running task could give anything back."""
        values = self._store.resting(self._jobs.values())
        if values and (not self._workers.busy or sum(map(self._ledger.in_memory, values)) >= nbytes):
            self._begin_spill(nbytes, values, set(), needy)
        return self.spill is not None

    def spill_for_another_account(self, nbytes: int, resting: list[NodeJob]) -> None:
        self._begin_spill(nbytes, self._store.resting(self._jobs.values()), set(), None)
        if not self.spill:
            self._spill(nbytes, resting, None, is_last_resort=False)

    def _spill(self, nbytes: int, resting: list[NodeJob], needy: NodeJob | None, is_last_resort: bool) -> bool:
        for job in resting:
            if job.folding.shelf.is_in_striped_round:  # Its driver is silent.
                job.folding.shelf.set_round(None)
        values = [value for job in resting for value in job.folding.peak.resting_values()]
        blocks_of = {job.id for job in resting if job is not needy}
        self._begin_spill(nbytes, values, blocks_of, needy, is_last_resort)
        self._is_spilling_inputs = self.spill is not None
        return self.spill is not None

    def _begin_spill(
        self,
        nbytes: int,
        values: list[ValueId],
        blocks_of: set[JobId],
        needy: NodeJob | None,
        is_last_resort: bool = False,
        is_optional: bool = False,
    ) -> None:
        if needy and needy.has_met_a_full_disk and not is_last_resort:
            return
        before = self._ledger.used_bytes
        self.spill = self._ledger.spill(
            nbytes, values, blocks_of, needy.id if needy else "", is_last_resort, is_optional
        )
        self._spilling_bytes = before - self._ledger.used_bytes
