"""Which workers have a node's GPUs.

A worker has its devices from its start until it has exited, busy or not, because so long its memory is on them. So a
device passes to another caller only by the end of a worker, which costs the next one its start and an upload.
"""

from collections.abc import Iterable
from math import ceil, inf

from treefold._engine.core.node.allowances import GPU_TURN_S
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.shares import NO_WORK_S
from treefold._engine.core.node.workers import WorkerState, WorkerTable

_ROUNDING = 1e-9


def slots_of(cores: int, gpus: int, threads: int, gpus_per_worker: float) -> int:
    """How many of a job's tasks a node can run at once. It is 0 only for want of GPUs."""
    by_cores = max(cores // threads, 1)
    if not gpus_per_worker:
        return by_cores
    by_gpus = gpus // gpus_per_worker if gpus_per_worker >= 1 else gpus * ((1 + _ROUNDING) // gpus_per_worker)
    return int(min(by_cores, by_gpus))


class Gpus:
    """At the highest priority, users share them equally, and then each one's calls. With too few, they take turns."""

    def __init__(self, count: int, usable: int, workers: WorkerTable) -> None:
        self._count, self._usable, self._workers = count, usable, workers
        self.closed: frozenset[int] = frozenset()
        """Those that are other accounts'."""
        self._wanting: list[NodeJob] = []
        self._calls_with_items: dict[str, int] = {}
        """With their priorities."""
        self._users: dict[str, str] = {}
        """By call."""

    def note_jobs(self, jobs: Iterable[NodeJob], ready: list[NodeJob], silent: list[NodeJob]) -> None:
        if self._count:
            self._wanting = [job for job in ready if job.admit.gpus and job not in silent]
            self._calls_with_items = {job.id: job.admit.priority for job in ready if job.folding.backlog.queue}
            self._users = {job.id: job.user for job in jobs if job.admitted}
            for worker in self._holders():
                if worker.gpu_call not in self._users:
                    worker.gpu_call = ""

    def has_room(self, job: NodeJob) -> bool:
        return not job.admit.gpus or bool(self._workers.idle_for(job)) or self.for_new_worker(job) is not None

    def for_new_worker(self, job: NodeJob) -> tuple[int, ...] | None:
        """The devices that one would get, or None if it must wait. Free ones go first to the job that has fewest."""
        if not job.admit.gpus:
            return ()
        if (line := self._line()) and line[0] is not job:
            return None
        return self._free(job.admit.gpus, self._holders())

    def is_shared_by(self, job: NodeJob) -> bool:
        return bool(job.admit.gpus) and any(worker.gpu_call != job.id for worker in self._holders())

    def take_back(self, now: float) -> None:
        """Call it while workers are between tasks. It ends those that have no job, or are in the way of one."""
        if not self._count:
            return
        idle = [worker for worker in self._workers.idle() if worker.gpus]
        for worker in idle:
            if self.closed.intersection(worker.gpus) or (not worker.gpu_call and now - worker.since >= GPU_TURN_S):
                self._workers.end(worker)
        line = self._line() if idle else []
        for needy in (job for at, job in enumerate(line) if all(job.user != other.user for other in line[:at])):
            while in_the_way := self._next_to_end(needy, now):
                self._workers.end(in_the_way)

    def _next_to_end(self, needy: NodeJob, now: float) -> WorkerState | None:
        """It keeps to the devices that are nearest to being free, or it might free half of each."""
        share, staying = needy.admit.gpus, [worker for worker in self._holders() if not worker.ending]
        if self._free(share, staying):
            return None
        spare = [worker for worker in staying if self._gives_way(worker, needy, now)]
        fixed = self._loads(worker for worker in staying if worker not in spare)
        busy, loads = self._loads(worker for worker in staying if worker.task), self._loads(staying)
        possible = (device for device in range(self._count) if _fits(fixed[device], share))
        chosen = sorted(possible, key=lambda device: (busy[device], loads[device]))[: ceil(share)]
        in_the_way = (worker for worker in spare if not worker.task and not set(chosen).isdisjoint(worker.gpus))
        return next(in_the_way, None) if len(chosen) == ceil(share) else None

    def _line(self) -> list[NodeJob]:
        """Those of the highest priority that need a worker, the neediest first."""
        served_at = {job.user: job.served_at for job in sorted(self._wanting, key=lambda job: job.served_at)}

        def place(job: NodeJob) -> tuple[bool, float, float, float, float]:
            held = self._held(job.id)
            return held > 0 or not _only_merges(job), self._held_by(job.user), held, served_at[job.user], job.served_at

        needy = [job for job in self._wanting if self._needs_a_worker(job)]
        top = max((job.admit.priority for job in needy), default=0)
        return sorted((job for job in needy if job.admit.priority == top), key=place)

    def _needs_a_worker(self, job: NodeJob) -> bool:
        if self._workers.idle_for(job):
            return False
        busy = sum(worker.gpu_call == job.id for worker in self._workers.busy.values())
        most = min(job.folding.slots, job.most_workers or inf, max(self._usable // job.task_bytes, 1))
        return bool(busy < most and job.folding.next_map(inf)) or (not busy and _has_a_merge(job))

    def _gives_way(self, worker: WorkerState, needy: NodeJob, now: float) -> bool:
        call, held = worker.gpu_call, self._held(needy.id)
        if call == needy.id:
            return False
        if not call or (not (worker.task or call in self._calls_with_items) and now - worker.since >= NO_WORK_S):
            return True
        if (priority := self._calls_with_items.get(call, needy.admit.priority)) != needy.admit.priority:
            return priority < needy.admit.priority
        if not held and _only_merges(needy):
            return True
        theirs = self._held(call)
        if (user := self._users[call]) != needy.user:
            held, theirs = self._held_by(needy.user), self._held_by(user)
        if not held and now - worker.gpu_call_since >= GPU_TURN_S:
            return True
        return theirs - worker.gpu_share + _ROUNDING >= held + needy.admit.gpus

    def _holders(self) -> list[WorkerState]:
        return [worker for worker in self._workers.all.values() if worker.gpus]

    def _held(self, call: str) -> float:
        return sum(worker.gpu_share for worker in self._holders() if worker.gpu_call == call and not worker.ending)

    def _held_by(self, user: str) -> float:
        return sum(w.gpu_share for w in self._holders() if self._users.get(w.gpu_call) == user and not w.ending)

    def _loads(self, holders: Iterable[WorkerState]) -> list[float]:
        loads = [float(device in self.closed) for device in range(self._count)]
        for worker in holders:
            for device in worker.gpus:
                loads[device] += min(worker.gpu_share, 1)
        return loads

    def _free(self, share: float, holders: Iterable[WorkerState]) -> tuple[int, ...] | None:
        loads = self._loads(holders)
        fitting = [device for device, load in enumerate(loads) if _fits(load, share)]
        emptiest = sorted(fitting, key=loads.__getitem__)[: ceil(share)]
        return tuple(emptiest) if len(emptiest) == ceil(share) else None


def _fits(load: float, share: float) -> bool:
    return load + min(share, 1) <= 1 + 2 * _ROUNDING


def _has_a_merge(job: NodeJob) -> bool:
    step = job.folding.next_merge()
    return step is not None and step.kind == "merge"


def _only_merges(job: NodeJob) -> bool:
    """Other nodes may be waiting for it, and it will soon be done."""
    return not job.folding.backlog.queue and _has_a_merge(job)
