"""Carries out the scheduler's commands, and tells it what came of them. It runs on the node's event loop."""

import asyncio
import contextlib
import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from .._core.blocks import block_sizes
from .._core.form import Form
from .._core.messages import DriverId, Failure, JobId, NodeId, ToNode
from .._core.node import commands as do
from .._core.node.commands import Task, ValueId, WorkerId
from .._core.node.crew import SAMPLE_S
from .._core.node.scheduler import Scheduler
from .._libc import return_freed_memory, share_one_heap
from .._values.stripes import combine_in_place
from .._wire.channel import Channel
from .._wire.pool import in_background
from .._wire.protocol import ClearCache, Later, PullChunks, PullPiece, PullStripes
from .._worker.protocol import Answer, Ask, Compute, Computed, FromWorker, Load, Need, Raised, Store, Unload, Unloaded
from .arena import Segment
from .block_store import Block, BlockStore
from .broadcast import STARVED_S
from .client import Client
from .footprint import activity
from .job_transfers import JobTransfers, no_disk
from .processes import Nursery, WorkerProcess

SOONEST_TICK_S, BUSY_TICK_S, IDLE_TICK_S = 0.005, 0.05, 0.5
TRIM_S = 5.0


class Runtime:
    def __init__(self, workers: int, memory: int) -> None:
        share_one_heap()
        self.scheduler = Scheduler(workers, memory)
        self.clients: dict[DriverId, Client] = {}
        self.chores = ThreadPoolExecutor(4, "treefold-chore")
        self._loop = asyncio.get_running_loop()
        self._adders = ThreadPoolExecutor(workers, "treefold-add")
        self._slice_adders = ThreadPoolExecutor(workers, "treefold-slice")  # the last merges come one at a time
        self._store = BlockStore(self.chores)
        self._nursery = Nursery(self._store.read_only_fds, self._worker_exited)
        self._jobs: dict[JobId, JobTransfers] = {}
        self._job_opened = threading.Condition()
        self._values: dict[ValueId, Segment] = {}
        self._forms: dict[ValueId, Form] = {}
        self._due = False
        self._trim_at = self._sample_at = 0.0
        self._timer = self._loop.call_later(IDLE_TICK_S, self._tick)

    def close(self) -> None:
        self._timer.cancel()
        for job in self._jobs.values():
            job.close()
        self._nursery.close()

    def heard(self, driver: DriverId, message: ToNode) -> None:
        self.scheduler.heard(driver, message, time.monotonic())
        self._decide_soon()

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
                return job.serve(channel, request)
            for _ in request.chunks if isinstance(request, PullChunks) else [None]:
                channel.send(Later())
            if isinstance(request, PullChunks):
                return None

    def inputs_ready(self, job: JobId) -> None:
        self._post(lambda: self.scheduler.inputs_ready(job, time.monotonic()))

    def place_fetched(self, job: JobId, value: ValueId, nbytes: int) -> bool | None:
        on_disk: Future[bool | None] = Future()
        self._post(lambda: on_disk.set_result(self.scheduler.place_fetched(job, value, nbytes)))
        return on_disk.result()

    def fetched(self, job: JobId, value: ValueId, segment: Segment) -> None:
        def keep() -> None:
            if self.scheduler.fetched(job, value, len(segment.view)):
                self._values[value] = segment

        self._post(keep)

    def transfer_broke(self, job: JobId, peer: NodeId, round_id: int, unreachable: bool) -> None:
        self._post(lambda: self.scheduler.transfer_broke(job, peer, round_id, unreachable))

    def job_failed(self, job: JobId, failure: Failure) -> None:
        self._post(lambda: self.scheduler.job_failed(job, failure))

    def _post(self, event: Callable[[], None]) -> None:
        def deliver() -> None:
            event()
            self._decide_soon()

        with contextlib.suppress(RuntimeError):  # the node is stopping
            self._loop.call_soon_threadsafe(deliver)

    def _off_loop(self, executor: ThreadPoolExecutor, work: Callable[..., None], *args: object) -> None:
        """An exception there reaches the loop's handler, where an executor would only keep it."""

        def check(done: Future[None]) -> None:
            if done.exception():
                self._post(done.result)

        executor.submit(work, *args).add_done_callback(check)

    # Deciding

    def _decide_soon(self) -> None:
        if not self._due:
            self._due = True
            self._loop.call_soon(self._decide)

    def _decide(self) -> None:
        self._due = False
        for command in self.scheduler.decide(time.monotonic()):
            self._carry_out(command)
        spare = self.scheduler.room.free_bytes() // 2  # workers may grow into the rest before they are next measured
        for client in self.clients.values():
            spare -= client.storage.memory.trim(spare)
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
                if client := self.clients.get(driver):
                    client.send(status)
            case do.Run(task, None):
                operands = (self._values[operand] for operand in task.operands)
                self._off_loop(self._adders, self._add, task, self._forms[task.operands[0]], *operands)
            case do.Run(task, int(worker)):
                self._run(task, worker)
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
            case do.Publish(job_id, span, value):
                self._jobs[job_id].publish(span, value)
            case do.SetRound(job_id, plan):
                self._jobs[job_id].set_round(plan)
            case do.EndWorker(worker):
                self._nursery.kill(worker)
            case do.Spill(values, blocks):
                owned = [(value, self._jobs[job_id], self._values[value]) for job_id, value in values]
                self._off_loop(self.chores, self._spill, owned, self._store.get(blocks))
            case do.Close(job_id):
                self._jobs.pop(job_id).close()
                for process in self._nursery.processes.values():
                    self._unload_ended_jobs(process)
            case do.ForgetDriver(driver):
                if client := self.clients.pop(driver, None):
                    client.close()

    # Tasks

    def _run(self, task: Task, worker: WorkerId) -> None:
        job = self._jobs[task.job]
        if worker not in self._nursery.processes:
            self._nursery.start(WorkerProcess(worker, job.client, self._worker_said))
        process = self._nursery.processes[worker]
        if task.job not in process.loaded:
            process.loaded[task.job] = [block.segment for block in job.broadcast.blocks]
            extents = (segment.extent for segment in process.loaded[task.job] if segment.extent)
            inputs = [list(itertools.islice(extents, len(block_sizes(size)))) for size in job.admit.buffer_sizes]
            process.send(Load(task.job, inputs, job.admit.log_levels))
        process.task = task
        operands = [self._values[operand] for operand in task.operands]
        process.send(Compute(task.job, task.span, [operand.extent or bytearray(operand.view) for operand in operands]))

    def _worker_said(self, process: WorkerProcess, message: FromWorker) -> None:
        self.scheduler.measured(process.id, process.private_bytes())
        if isinstance(message, Unloaded):
            process.unloading.remove(message.job)
            if message.released:
                del process.loaded[message.job]
            else:
                self.scheduler.retire(process.id)
        elif isinstance(message, Ask):
            self._pass_on(process, message)
        elif isinstance(message, Need):
            self._place_result(process, message.nbytes)
        elif isinstance(message, Computed | Raised):
            self._task_ended(process, message)
        self._decide_soon()

    def _pass_on(self, process: WorkerProcess, ask: Ask) -> None:
        def reply(answer: Segment) -> None:
            if process.id in self._nursery.processes:
                process.send(Answer(answer.extent or bytearray(answer.view)))

        if job := self._jobs.get(ask.job):  # otherwise the worker is being ended
            answer = job.ask_the_driver(ask.question, ask.note)
            answer.add_done_callback(lambda done: self._post(lambda: reply(done.result())))

    def _place_result(self, process: WorkerProcess, nbytes: int) -> None:
        on_disk, task = self.scheduler.place_result(process.id, nbytes), process.task
        if on_disk is None or task is None:
            return

        def store(result: Segment, *, overlap: bool = False) -> None:
            assert result.extent
            process.storing = (task, result)
            process.send(Store(result.extent, overlap))

        def allocate_on_disk() -> None:
            try:
                result = process.client.storage.allocate_value(nbytes, on_disk=True)
                self._post(lambda: store(result))
            except OSError as error:
                self.job_failed(task.job, no_disk(error))

        if on_disk:
            in_background(allocate_on_disk)  # while the loop waited for a disk, nobody would stop a growing worker
        else:
            overlap = self.scheduler.store_in_background(process.id, time.monotonic())
            store(process.client.storage.allocate_value(nbytes, on_disk=False), overlap=overlap)

    def _task_ended(self, process: WorkerProcess, message: Computed | Raised) -> None:
        process.flush_output()
        task, result = process.storing or (process.task, None)
        assert task
        process.storing = None
        if task is process.task:
            process.task = None
        if isinstance(message, Raised):
            self.scheduler.task_raised(process.id, process.item(), message.exception, message.passing, time.monotonic())
        else:
            result = result or Segment(memoryview(message.inline or b""))
            self._task_done(task, process.id, result, message.form, message.seconds)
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

    def _add(self, task: Task, form: Form, left: Segment, right: Segment) -> None:
        began = time.monotonic()
        combine_in_place(left.view, right.view, self._slice_adders.map)
        seconds = time.monotonic() - began
        self._post(lambda: self._task_done(task, None, left, form, seconds))

    def _spill(self, values: list[tuple[ValueId, JobTransfers, Segment]], blocks: list[Block]) -> None:
        def swap(value: ValueId, copy: Segment) -> None:
            if value in self._values:
                self._values[value] = copy

        try:
            while values:
                value, job, segment = values.pop()
                self._loop.call_soon_threadsafe(swap, value, job.client.storage.copy_to_disk(segment))
            for block in blocks:
                self._store.spill(block)
        except OSError as error:
            for job_id in list(self._jobs):  # the ledger now counts less than there is, for all of them
                self.job_failed(job_id, no_disk(error))
        self._post(self.scheduler.spilled)
