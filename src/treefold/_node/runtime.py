"""Carries out the scheduler's commands, and tells it what came of them. It runs on the node's event loop.

Whatever is done for one job, on the loop or on a thread, has that job as its owner. An exception fails only the owner.
"""

import asyncio
import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from math import inf

from .._core.form import Form
from .._core.messages import DriverId, Failure, Goodbye, JobId, NodeId, Ping, ToNode
from .._core.node import commands as do
from .._core.node.commands import Task, ValueId, WorkerId
from .._core.node.crew import SAMPLE_S
from .._core.node.scheduler import Scheduler
from .._libc import prefault, return_freed_memory, share_one_heap
from .._values.fused import SLICE_BYTES, FusedValue, stored_flat
from .._values.joined import head
from .._wire.channel import Channel
from .._wire.pool import Cancelled, in_background
from .._wire.protocol import ClearCache, Later, PullChunks, PullPiece, PullStripes
from .._worker.protocol import (
    Answer,
    Ask,
    Compute,
    Computed,
    FromWorker,
    Need,
    Raised,
    Stopped,
    Store,
    Unload,
    Unloaded,
)
from .arena import NoRoom, Segment, Storage, most_shared_bytes, parts_of
from .block_store import Block, BlockStore
from .broadcast import STARVED_S
from .client import Client
from .footprint import activity
from .job_transfers import JobTransfers
from .processes import Nursery, WorkerProcess
from .threads import Threads

SOONEST_TICK_S, BUSY_TICK_S, IDLE_TICK_S = 0.005, 0.05, 0.5
TRIM_S = 5.0
TRY_AGAIN_S, REFUSED_S = 0.2, 2.0  # idle workers and threads have ended by the second
_log = logging.getLogger("treefold.node")


class Runtime:
    def __init__(self, workers: int, memory: int) -> None:
        share_one_heap()
        self.scheduler = Scheduler(workers, memory)
        self.clients: dict[DriverId, Client] = {}
        self.chores = Threads(4, "treefold-chore")
        self._loop = asyncio.get_running_loop()
        self._adders = Threads(workers, "treefold-add")
        self._slice_adders = Threads(workers, "treefold-slice")
        self._store = BlockStore(memory, self.chores)
        self.scheduler.ledger.most_bytes = most_shared_bytes(memory)
        sweeper = Threads(2, "treefold-sweep")  # a slow disk must not hold up the giving back of memory
        self._nursery = Nursery(self._store.read_only_fds, sweeper, self._worker_exited, self._worker_refused)
        self._jobs: dict[JobId, JobTransfers] = {}
        self._job_opened = threading.Condition()
        self._values: dict[ValueId, Segment] = {}
        self._forms: dict[ValueId, Form] = {}
        self._refused_at: dict[JobId, float] = {}
        self._due = False
        self._trim_at = self._sample_at = 0.0
        self._timer = self._loop.call_later(IDLE_TICK_S, self._tick)

    def close(self) -> None:
        self._timer.cancel()
        for job in self._jobs.values():
            job.close()
        self._nursery.close()

    def heard(self, driver: DriverId, message: ToNode) -> None:
        with self._owned_by(None if isinstance(message, Ping | Goodbye) else message.job):
            self.scheduler.heard(driver, message, time.monotonic())
        self._decide_soon()

    def end_idle_workers(self) -> None:
        self._post(None, self.scheduler.room.end_idle_workers)

    def clear_cache(self, driver: DriverId, message: ClearCache) -> None:
        for process in self._nursery.processes.values():
            if process.client.id == driver:
                process.send(message)

    # From the threads that move bytes

    def serve(self, channel: Channel, request: PullChunks | PullPiece | PullStripes) -> None:
        """A peer may have heard of the job before this node has."""
        while True:
            with self._job_opened:
                job = self._job_opened.wait_for(lambda: self._jobs.get(request.job), STARVED_S)
            if job:
                return self._serve(job, channel, request)
            for _ in request.chunks if isinstance(request, PullChunks) else [None]:
                channel.send(Later())
            if isinstance(request, PullChunks):
                return None

    def _serve(self, job: JobTransfers, channel: Channel, request: PullChunks | PullPiece | PullStripes) -> None:
        try:
            job.serve(channel, request)
        except OSError:  # the other end mends that
            raise
        except Exception as error:
            self._blame(request.job, error)
            raise Cancelled from None

    def start(self, job: JobId, work: Callable[..., object], *args: object) -> None:
        """On a thread of its own."""

        def try_again(refusal: str) -> None:
            if self._make_do(job, Failure("broken", refusal)):
                self._loop.call_later(TRY_AGAIN_S, self.start, job, work, *args)

        try:
            in_background(self._work_for, job, work, *args)
        except RuntimeError as error:
            refusal = f"it cannot start a thread ({error}): see `ulimit -u` and `ulimit -v`"
            self._post(job, lambda: try_again(refusal))

    def inputs_ready(self, job: JobId) -> None:
        self._post(job, lambda: self.scheduler.inputs_ready(job, time.monotonic()))

    def place_fetched(self, job: JobId, value: ValueId, nbytes: int) -> bool | None:
        on_disk: Future[bool | None] = Future()

        def place() -> None:
            try:
                on_disk.set_result(self.scheduler.place_fetched(job, value, nbytes))
            except Exception as error:
                on_disk.set_exception(error)

        self._post(job, place)
        return on_disk.result()

    def fetched(self, job: JobId, value: ValueId, segment: Segment) -> None:
        def keep() -> None:
            if self.scheduler.fetched(job, value, len(segment.view)):
                self._values[value] = segment

        self._post(job, keep)

    def transfer_broke(self, job: JobId, peer: NodeId, round_id: int, unreachable: bool) -> None:
        self._post(job, lambda: self.scheduler.transfer_broke(job, peer, round_id, unreachable))

    def job_failed(self, job: JobId, failure: Failure) -> None:
        self._post(None, lambda: self.scheduler.job_failed(job, failure))

    def _post(self, owner: JobId | None, event: Callable[[], object]) -> None:
        def deliver() -> None:
            self._work_for(owner, event)
            self._decide_soon()

        with contextlib.suppress(RuntimeError):  # the node is stopping
            self._loop.call_soon_threadsafe(deliver)

    # Owners

    @contextlib.contextmanager
    def _owned_by(self, job: JobId | None) -> Iterator[None]:
        """With no job, the fault is the node's own, and stops it."""
        try:
            yield
        except Exception as error:
            if job is None:
                raise
            self._blame(job, error)

    def _work_for(self, job: JobId | None, work: Callable[..., object], *args: object) -> None:
        with self._owned_by(job):
            work(*args)

    def _blame(self, job: JobId, error: Exception) -> None:
        if isinstance(error, NoRoom | MemoryError):
            self.job_failed(job, Failure("memory", str(error) or "its own process ran out of memory"))
        elif not isinstance(error, Cancelled):
            _log.warning("job %s failed here", job, exc_info=error)
            self.job_failed(job, Failure("broken", f"{type(error).__name__}: {error}"))

    def _make_do(self, job: JobId, failure: Failure, worker: WorkerId | None = None) -> bool:
        """The system has refused something. False if fewer workers cannot help, and so the job has failed here."""

        def retire() -> None:
            if worker is not None and worker in self.scheduler.crew.workers:
                self.scheduler.retire(worker)  # so its task runs again

        self._loop.call_later(TRY_AGAIN_S, self._post, None, retire)
        self._decide_soon()
        now = time.monotonic()
        if job not in self._jobs:
            return False
        if self.scheduler.room.make_do(job) or now - self._refused_at.setdefault(job, now) < REFUSED_S:
            return True
        self.scheduler.job_failed(job, failure)
        return False

    # Deciding

    def _decide_soon(self) -> None:
        if not self._due:
            self._due = True
            self._loop.call_soon(self._decide)

    def _decide(self) -> None:
        self._due = False
        for command in self.scheduler.decide(time.monotonic()):
            with self._owned_by(_owner_of(command)):
                self._carry_out(command)
        ledger = self.scheduler.ledger
        # Workers may grow into the other half before they are next measured.
        spare = min(self.scheduler.room.free_bytes(), ledger.most_bytes // 2 - ledger.used_bytes) // 2
        tenants = self.scheduler.tenants.values()
        budget = sum(tenant.folding.most_pooled_bytes() for tenant in tenants) if tenants else inf
        spare = int(min(spare, budget))
        for client in self.clients.values():
            client.storage.memory.is_budgeted = budget < inf
            spare -= client.trim(spare)
        if self._timer.when() > (due := self._loop.time() + self._tick_s()):
            self._timer.cancel()
            self._timer = self._loop.call_at(due, self._tick)

    def _tick_s(self) -> float:
        if not self.scheduler.tenants:
            return IDLE_TICK_S
        return min(max(self.scheduler.room.measure_in_s(), SOONEST_TICK_S), BUSY_TICK_S)

    def _tick(self) -> None:
        self._timer = self._loop.call_later(self._tick_s(), self._tick)
        for process in self._nursery.processes.values():
            self.scheduler.measured(process.id, process.private_bytes())
            if reached := process.cut():
                process.task = self.scheduler.task_stopped(process.id, reached)
        if self._loop.time() >= self._sample_at:
            self._sample_at = self._loop.time() + SAMPLE_S
            for process in self._nursery.processes.values():
                if process.task and process.pid:
                    self.scheduler.sampled(process.id, process.item(), activity(process.pid), time.monotonic())
        self._decide()
        for client in self.clients.values():
            client.pool.sweep()
        if self._loop.time() >= self._trim_at:
            self._trim_at = self._loop.time() + TRIM_S
            self.chores.submit(return_freed_memory)

    def _carry_out(self, command: do.Command) -> None:
        match command:
            case do.Report(driver, status):
                if job_here := self._jobs.get(status.job):
                    status.root = job_here.tiny_root()
                if client := self.clients.get(driver):
                    client.send(status)
            case do.Run(task, None):
                operands = {operand: self._values[operand] for operand in task.operands}
                signature, storage = self._forms[task.operands[0]].signature, self._jobs[task.job].client.storage
                self._adders.submit(self._work_for, task.job, self._add, task, operands, signature, storage)
            case do.Run(task, int(worker)):
                self._run(task, worker)
            case do.Stop(_, worker) if worker in self._nursery.processes:
                self._nursery.processes[worker].set_stop(True)
            case do.Place(task, worker, nbytes):
                self._place_result(self._nursery.processes[worker], task, nbytes)
                self._decide_soon()
            case do.Discard(values, blocks):
                for value in values:
                    self._values.pop(value, None)
                    self._forms.pop(value, None)
                self._store.evict(blocks)
            case do.Open(driver, admit, traffic):
                job = JobTransfers(admit, self.clients[driver], traffic, self._store, self._values, self)
                with self._job_opened:
                    self._jobs[admit.job] = job
                    self._job_opened.notify_all()
            case do.AddBlocks(job_id, keys):
                self._jobs[job_id].broadcast.add(self._store.get(keys))
            case do.FetchBlocks(job_id, sources):
                self._jobs[job_id].broadcast.pull_from(sources)
            case do.FetchPage():
                self._jobs[command.job].fetch_page(command)
            case do.FetchPiece():
                self._jobs[command.job].fetch_piece(command)
            case do.Join(_, value, joins, left_bytes):
                self._values[value] = Segment(memoryview(head(left_bytes)), joins=joins)
            case do.Publish(job_id, span, value):
                self._jobs[job_id].publish(span, value)
            case do.SetRound(job_id, plan):
                self._jobs[job_id].set_round(plan)
            case do.EndWorker(worker) if worker in self._nursery.processes:
                self._nursery.kill(worker)
            case do.EndWorker(worker) if worker in self.scheduler.crew.workers:
                self.scheduler.worker_exited(worker, None, "never started", time.monotonic())
                self._decide_soon()
            case do.Spill(values, blocks, job_id):
                kept = ((job, each) for job, each in values if job in self._jobs and each in self._values)
                held = [(each, self._jobs[job], self._values[each]) for job, each in kept]
                self.chores.submit(self._spill, job_id, held, self._store.held(blocks))
            case do.Close(job_id):
                self.scheduler.room.most_workers.pop(job_id, None)
                self._refused_at.pop(job_id, None)
                if closed := self._jobs.pop(job_id, None):  # it may have failed to open
                    closed.close()
                for process in self._nursery.processes.values():
                    self._unload_ended_jobs(process)
            case do.ForgetDriver(driver):
                if client := self.clients.pop(driver, None):
                    client.close()

    # Tasks

    def _run(self, task: Task, worker: WorkerId) -> None:
        job = self._jobs[task.job]
        if worker not in self._nursery.processes:
            try:
                self._nursery.start(WorkerProcess(worker, job.client, self._worker_said, self._nursery.kill))
            except OSError as error:
                self._make_do(task.job, _no_worker(error), worker)
                return
        process = self._nursery.processes[worker]
        if task.job not in process.loaded:
            load, process.loaded[task.job] = job.load()
            process.send(load)
        process.task, process.began_at = task, time.monotonic()
        process.set_stop(False)
        operands = [parts_of(operand, self._values) for operand in task.operands]
        places = [[part.extent or bytearray(part.view) for part in parts] for parts in operands]
        process.send(Compute(task.job, task.span, places, task.most_held_bytes, task.spans))

    def _worker_said(self, process: WorkerProcess, message: FromWorker) -> None:
        if process.may_have_changed_size():
            self.scheduler.measured(process.id, process.private_bytes())
        if isinstance(message, Unloaded):
            process.unloading.remove(message.job)
            if message.released:
                del process.loaded[message.job]
            else:
                self.scheduler.retire(process.id)
        else:
            task = process.storing[0] if process.storing and isinstance(message, Computed) else process.task
            assert task
            with self._owned_by(task.job):
                if isinstance(message, Ask):
                    self._pass_on(process, message)
                elif isinstance(message, Stopped):
                    process.task = self.scheduler.task_stopped(process.id, message.reached)
                elif isinstance(message, Need):
                    self._place_result(process, task, message.nbytes)
                else:
                    self._task_ended(process, message)
        self._decide_soon()

    def _pass_on(self, process: WorkerProcess, ask: Ask) -> None:
        def reply(answer: Segment) -> None:
            if process.id in self._nursery.processes:
                process.send(Answer(answer.extent or bytearray(answer.view)))

        if job := self._jobs.get(ask.job):  # otherwise the worker is being ended
            answer = job.ask_the_driver(ask.question, ask.note)
            answer.add_done_callback(lambda done: self._post(ask.job, lambda: reply(done.result())))

    def _place_result(self, process: WorkerProcess, task: Task, nbytes: int) -> None:
        if (on_disk := self.scheduler.place_result(process.id, nbytes)) is None:
            return

        def allocate() -> Segment | None:
            try:
                return process.client.storage.allocate_value(nbytes, on_disk)
            except NoRoom as error:
                failure = Failure("memory", f"there is no room for the value of {task.describe()}: {error}")
                self._post(task.job, lambda: self._make_do(task.job, failure, process.id))
                return None

        def store(result: Segment, *, overlap: bool = False) -> None:
            assert result.extent
            process.storing = (task, result)
            process.send(Store((*result.extent[:2], result.range_bytes), result.serial, result.is_fresh, overlap))

        def allocate_on_disk() -> None:
            if result := allocate():
                self._post(task.job, lambda: store(result))

        if on_disk:  # while the loop waited for a disk, nobody would stop a growing worker
            self.start(task.job, allocate_on_disk)
        elif result := allocate():
            store(result, overlap=self.scheduler.store_in_background(process.id, time.monotonic()))

    def _task_ended(self, process: WorkerProcess, message: Computed | Raised) -> None:
        process.flush_output()
        task, result = process.storing or (process.task, None)
        assert task
        process.storing = None
        if is_its_latest := task is process.task:
            process.task = None
            process.forget_output()
        if isinstance(message, Raised):
            self.scheduler.task_raised(process.id, process.item(), message.exception, message.passing, time.monotonic())
            if message.left_files:  # they go with the worker, whose libraries may count on them
                self.scheduler.retire(process.id)
        else:
            result = result or Segment(memoryview(message.inline or b""))
            self._task_done(task, process.id, result, message.form, message.seconds)
            if is_its_latest:
                process.task = self.scheduler.sequel(process.id)
        self._unload_ended_jobs(process)

    def _task_done(self, task: Task, worker: WorkerId | None, result: Segment, form: Form, seconds: float) -> None:
        if self.scheduler.task_done(task, worker, form, seconds, time.monotonic()):
            self._values[task.id], self._forms[task.id] = result, form

    def _unload_ended_jobs(self, process: WorkerProcess) -> None:
        if not process.task:
            for job in process.loaded.keys() - self._jobs.keys() - process.unloading:
                process.unloading.add(job)
                process.send(Unload(job))

    def _worker_exited(self, process: WorkerProcess, how: str) -> None:
        self.scheduler.worker_exited(process.id, process.last_item, how, time.monotonic())
        self._decide_soon()

    def _worker_refused(self, process: WorkerProcess, error: OSError) -> None:
        assert process.task
        self._make_do(process.task.job, _no_worker(error), process.id)

    def _add(self, task: Task, operands: dict[ValueId, Segment], signature: bytes, storage: Storage) -> None:
        began = time.monotonic()
        total = FusedValue([stored_flat(operand.view) for operand in operands.values()], task.spans, signature)
        form = total.form
        if task.into is not None:
            result = operands[task.into]
        elif (on_disk := self.place_fetched(task.job, task.id, form.nbytes)) is None:
            return
        elif (result := storage.allocate_value(form.nbytes, on_disk)).is_fresh:
            slices = (result.view[start : start + SLICE_BYTES] for start in range(0, form.nbytes, SLICE_BYTES))
            list(self._slice_adders.map(prefault, slices))
        total.write_into(result.view, self._slice_adders.map)
        seconds = time.monotonic() - began
        del total
        operands.clear()  # so that their memory is free by the time the scheduler hears
        self._post(task.job, lambda: self._task_done(task, None, result, form, seconds))

    def _spill(self, needy: JobId, values: list[tuple[ValueId, JobTransfers, Segment]], blocks: list[Block]) -> None:
        def swap(value: ValueId, copy: Segment) -> None:
            if value in self._values:
                self._values[value] = copy

        def settle() -> None:
            self.scheduler.ledger.unspill([value for value, _, _ in values], [block.key for block in blocks])
            self.scheduler.spilled()

        try:
            while values:
                value, job, segment = values[-1]
                self._loop.call_soon_threadsafe(swap, value, job.client.storage.copy_to_disk(segment))
                values.pop()
            while blocks:
                self._store.spill(blocks[-1])
                blocks.pop()
        except Exception as error:  # before `settle`, or the same spill would be tried again
            self._blame(needy, error)
        self._post(None, settle)


def _owner_of(command: do.Command) -> JobId | None:
    match command:
        case do.Discard() | do.EndWorker() | do.ForgetDriver():
            return None
        case do.Report():
            return command.status.job
        case do.Open():
            return command.admit.job
        case do.Run() | do.Stop() | do.Place():
            return command.task.job
        case _:
            return command.job


def _no_worker(error: OSError) -> Failure:
    return Failure("broken", f"it cannot start a worker ({error.strerror}): see `ulimit -u` and `ulimit -n`")
