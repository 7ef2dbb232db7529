"""A node's workers, and what each is doing."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import count
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.blocks import BlockKey
from treefold._engine.core.messages import DriverId, JobId, Running
from treefold._engine.core.node.commands import Command, EndWorker, PauseWorker, Task, WorkerId
from treefold._engine.core.node.interpreters import Interpreters
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import BUSY_STALL_S, CLOSING_S, IDLE_STALL_S, STALL_TIMES

SAMPLE_S = 1.0
"""How often a busy worker is looked at for signs of work."""
WAITING_S = 0.2  # a worker that waits for a stream is seen to more often than this


@dataclass(eq=False)
class WorkerState:
    id: WorkerId
    driver: DriverId
    environment: bytes
    since: float
    """When its task began, or its last one ended."""
    python: str = ""
    """Its caller's, or empty if it runs in the node's own."""
    task: Task | None = None
    job: NodeJob | None = None
    loaded: list[NodeJob] = field(default_factory=list)
    """It has their inputs mapped, and lets go of an ended job's only between tasks."""
    outlived: list[NodeJob] = field(default_factory=list)
    """Those that had ended when its task began, and that it had yet to let go of."""
    recipes: dict[int, set[BlockKey]] = field(default_factory=dict)
    """For each live series of which it may have values: the blocks that those may point into."""
    open_files: set[str] = field(default_factory=set)
    """The call that has any here. Another's item would keep them open, and a kill for it would lose their data."""
    has_unfinished_output: bool = False
    """It can then be ended only between items."""
    gpus: tuple[int, ...] = ()
    gpu_share: float = 0.0
    gpu_call: str = ""
    """A worker with GPUs serves one call until that ends, so that only one model is on them."""
    gpu_call_since: float = 0.0
    has_mapped: bool = False
    is_frugal: bool = False
    """It keeps no freed memory."""
    private_bytes: int = 0
    growth_bytes: int = 0
    """From one recent measurement to the next, beyond what it was promised."""
    rise_bytes: int = 0
    """The same, whatever it was promised."""
    paused_at: float = inf
    """When it was paused for memory that is still on its way back."""
    is_paused: bool = False
    bytes_before_task: int = 0
    promised_bytes: int = 0
    """What its task was expected to reach when it began."""
    stop_at: float = inf
    """When its task will have overrun."""
    is_to_stop: bool = False
    is_dismissed: bool = False
    """Its task is no longer wanted, and it is ended once its item is over."""
    cuts_nothing: bool = False
    """Its item has raised, and the worker has told what that has cut."""
    has_lost_its_item: bool = False
    """Another node may have been at it, and the worker is ending."""
    hung_at: str = ""
    """See `Cut`."""
    ending: bool = False
    why_too_large: str = ""
    """It is ending because its item cannot fit on this node."""
    patience_s: float = inf
    """How long it may take to end, if finished items' output is in its buffers."""
    is_asking: bool = False
    """It is waiting for an answer from its driver."""
    is_held_up: bool = False
    """Its driver had no room for output at the last sample."""
    is_at_the_fence: bool = False
    """Its item waits for a lease."""
    is_untouched: bool = False
    """And is known to have changed no file yet."""
    lends_its_cores: bool = False
    """Meanwhile, to other jobs."""
    waited_s: float = 0.0
    waited_at: float = -inf
    """For how long in all it has waited for streams, and when it was last seen to in this task."""
    unplaced_bytes: int = 0
    """Its result, if that is waiting for memory."""
    waits_until: float | None = None
    item: int | None = None
    activity: int | None = None
    sampled_at: float = 0.0
    item_s: float = 0.0
    idle_s: float = 0.0
    stopping_s: float = 0.0

    def sample(self, item: int | None, activity: int, now: float) -> None:
        seconds = min(now - self.sampled_at, 2 * SAMPLE_S)  # a longer gap means that the node was paused
        is_same = self.activity is not None and item == self.item
        if self.is_held_up and self.job and not self.ending:  # A wait for the caller's reader is no stall.
            seconds, self.job.progress_at = 0.0, now
        self.item_s = self.item_s + seconds if is_same else 0.0
        self.idle_s = self.idle_s + seconds if is_same and activity == self.activity else 0.0
        self.stopping_s += seconds * self.ending
        self.item, self.activity, self.sampled_at = item, activity, now

    def note_the_fence(self, is_there: bool, is_untouched: bool) -> None:
        """That wait is no stall. But it makes way for other jobs as a stall does, while its driver is silent."""
        if self.is_at_the_fence and not is_there:
            self.item_s, self.idle_s, self.lends_its_cores = 0.0, 0.0, False
        self.is_at_the_fence, self.is_untouched = is_there, is_untouched

    def note_wait(self, total_s: float, now: float) -> None:
        """A wait for a stream is no cost of the task. Nor is it a stall, unless the driver has called it off."""
        seconds, self.waited_s = min(total_s - self.waited_s, now - self.since), total_s
        if seconds > 0 and self.job:
            self.waited_at = now
            self.job.folding.work.for_streams_s += seconds
            if self.job.may_map and not (self.ending or self.is_dismissed):
                self.since, self.stop_at, self.job.progress_at = self.since + seconds, self.stop_at + seconds, now
                self.item_s, self.idle_s, self.activity = 0.0, 0.0, None

    @property
    def hangs(self) -> bool:
        """It has done nothing for as long as a driver allows, going by this node's tasks."""
        longest_s = self.job.folding.work.longest_task_s if self.job else 0.0
        return self.idle_s >= (max(STALL_TIMES * longest_s, IDLE_STALL_S) if longest_s else BUSY_STALL_S)

    @property
    def is_overdue(self) -> bool:
        """Its item has outrun either of its driver's allowances."""
        idle_s, busy_s = self.job.orders.allowances_s if self.job and self.job.orders else (0.0, 0.0)
        return self.idle_s >= idle_s or self.item_s >= busy_s

    def awaits_a_stream(self, now: float) -> bool:
        return self.job is not None and self.job.is_fetching and now - self.waited_at < WAITING_S

    @property
    def is_out_of_time(self) -> bool:
        """To close its files as it ends. One that shows no sign of work will never get there."""
        return self.stopping_s >= self.patience_s or min(self.stopping_s, self.idle_s) >= CLOSING_S

    def running(self, task: Task, now: float) -> Running:
        # One that is dismissed counts as stopping, but its time for that has yet to run.
        item_s, idle_s = (0.0, 0.0) if self.is_at_the_fence else (self.item_s, self.idle_s)
        facts = (self.item, item_s, idle_s, self.stopping_s or SAMPLE_S * self.is_dismissed)
        return Running(task.span, now - self.since, task.kind == "map", task.id, *facts)

    @property
    def expected_bytes(self) -> int:
        if self.ending or not (self.job and self.task):
            return self.private_bytes
        usual = self.job.bytes_for(self.task.kind)
        return usual if usual > self.private_bytes else self.private_bytes  # every decision sums these, and max is slow


class WorkerTable:
    def __init__(self, most_idle: int, commands: list[Command]) -> None:
        self._most_idle = most_idle
        self._commands = commands
        self._ids = count(1)
        self.interpreters = Interpreters(commands)
        self.all: dict[WorkerId, WorkerState] = {}
        self.busy: dict[WorkerId, WorkerState] = {}
        self.has_loaded: Callable[[WorkerId, JobId], bool] = lambda worker, job: False
        """Whether the process has yet to say that it has let go of the job."""
        self.stop_after_item: Callable[[WorkerId, bool], bool] = lambda worker, only_if_writing: False
        """Has the process begin no further item. True if it is in one, which it goes on with."""
        self.item_of: Callable[[WorkerId], int | None] = lambda worker: None

    def working_for(self, job: NodeJob) -> list[WorkerState]:
        return [worker for worker in self.busy.values() if worker.job is job]

    def idle(self) -> Iterator[WorkerState]:
        return (worker for worker in self.all.values() if not worker.task and not worker.ending)

    def mapped_by(self, worker: WorkerState) -> list[NodeJob]:
        kept = [job for job in worker.loaded if worker.task or job.admitted]
        others = (job for job in (*worker.loaded, *worker.outlived) if job not in kept)
        return kept + [job for job in others if self.has_loaded(worker.id, job.id)]

    def mapped_blocks(self) -> set[BlockKey]:
        """To drop or spill these would free nothing."""
        jobs = {job for worker in self.all.values() for job in self.mapped_by(worker)}
        recipes = (keys for worker in self.all.values() for keys in worker.recipes.values())
        return {key for job in jobs for key in job.keys}.union(*recipes)

    def idle_for(self, job: NodeJob) -> list[WorkerState]:
        own = (w for w in self.idle() if w.driver == job.driver and w.environment == job.admit.environment)
        free = (w for w in own if w.gpu_call in ("", job.id) and w.open_files <= {job.id})
        python = self.interpreters.serving(job.admit.python)
        return [worker for worker in free if worker.gpu_share == job.admit.gpus and worker.python == python]

    def warm_for(self, job: NodeJob) -> WorkerState | None:
        """One that has only merged beside the others lacks what `fn` has imported, cached and compiled."""
        return max(self.idle_for(job), key=lambda worker: (worker.has_mapped, worker.since), default=None)

    def add(self, job: NodeJob, gpus: tuple[int, ...], now: float) -> WorkerState:
        for surplus in sorted(self.idle(), key=lambda worker: worker.since, reverse=True)[self._most_idle :]:
            self.end(surplus)
        worker = WorkerState(next(self._ids), job.driver, job.admit.environment, now)
        worker.gpus, worker.gpu_share = gpus, job.admit.gpus
        worker.is_frugal = job.need.is_frugal
        worker.python = self.interpreters.serving(job.admit.python)
        self.interpreters.worker_added(worker.python)
        self.all[worker.id] = worker
        return worker

    def remove(self, worker_id: WorkerId, now: float) -> WorkerState:
        worker = self.all.pop(worker_id)
        self.interpreters.worker_exited(worker.python, now)
        return worker

    def assign(self, worker: WorkerState, job: NodeJob, task: Task, now: float) -> None:
        if worker.gpus and worker.gpu_call != job.id:
            worker.gpu_call, worker.gpu_call_since = job.id, now
        ended = (other for other in (*worker.loaded, *worker.outlived) if not other.admitted)
        worker.outlived = [other for other in ended if self.has_loaded(worker.id, other.id)]
        worker.loaded = [job, *(other for other in worker.loaded if other.admitted and other is not job)]
        worker.stop_at, worker.is_to_stop = now + job.folding.sizing.longest_s(task), False
        worker.task, worker.job, worker.since, worker.bytes_before_task = task, job, now, worker.private_bytes
        worker.promised_bytes, worker.growth_bytes, worker.is_asking = worker.expected_bytes, 0, False
        worker.is_held_up = worker.is_at_the_fence = worker.lends_its_cores = worker.cuts_nothing = False
        worker.item, worker.activity, worker.item_s, worker.idle_s = None, None, 0.0, 0.0
        worker.waited_at = -inf
        worker.has_mapped |= task.kind == "map"
        if job.admit.builds and task.kind == "map":
            job.items_given[worker.id] = ranges.union(job.items_given.get(worker.id, []), [task.span])
        worker.recipes |= {it: {*job.keys[slice(*at)]} for it, at in job.admit.live.items() if it not in worker.recipes}
        self.busy[worker.id] = worker

    def rest(self, worker: WorkerState, now: float) -> None:
        worker.task, worker.job, worker.since, worker.waits_until = None, None, now, None
        self.busy.pop(worker.id, None)

    def end(self, worker: WorkerState, patience_s: float = CLOSING_S) -> None:
        """It keeps its task and its memory until it is known to have exited."""
        worker.patience_s = min(worker.patience_s, patience_s)
        if not worker.ending:
            worker.ending = True
            self._commands.append(EndWorker(worker.id))

    def dismiss(self, worker: WorkerState, moved: Ranges) -> None:
        """Its task is no longer wanted. To kill it in mid-item could cut short a file that another attempt finished."""
        assert worker.task
        item = self.item_of(worker.id)
        is_anothers = bool(ranges.touching(moved, worker.task.span if item is None else (item, item + 1)))
        worker.has_lost_its_item |= is_anothers
        if (job := worker.job) and (is_anothers or not worker.is_dismissed):
            if not (worker.ending or worker.has_unfinished_output or worker.task.is_dry):
                # A race, or a move away from a slow stream, would gain nothing if the loser were always waited for.
                only_if_writing = is_anothers or job.admit.speculates or job.is_fetching or not job.may_write
                may_be_writing = self.stop_after_item(worker.id, only_if_writing)
                if only_if_writing and may_be_writing:  # The attempt that counts may have found its output and skipped.
                    job.folding.evidence.wrote([worker.task.span])
                worker.is_dismissed = may_be_writing and not (is_anothers or worker.is_overdue)
            if not worker.is_dismissed:
                self.end(worker, patience_s=inf)

    def pause(self, worker: WorkerState, is_paused: bool) -> None:
        if worker.is_paused != is_paused:
            worker.is_paused = is_paused
            self._commands.append(PauseWorker(worker.id, is_paused))

    def end_all(self, chosen: Callable[[WorkerState], bool], patience_s: float = CLOSING_S) -> None:
        for worker in filter(chosen, self.all.values()):
            self.end(worker, patience_s)
