"""The partials and pages that a node has stored, and what its own threads do to them: add them, and spill them."""

import contextlib
import functools
import time
from collections.abc import Iterator

from .._core.form import NOT_CHECKED, Checking, Form
from .._core.messages import Failure, JobId
from .._core.node.commands import Spill, Task, ValueId, WorkerId
from .._core.node.scheduler import Scheduler
from .._core.stand_ins import StandIns
from .._core.tree import Span
from .._libc import prefault
from .._partials.fused import SLICE_BYTES, FusedValue, stored_flat
from .._threads import Threads
from .._wire.channel import Channel
from .._wire.pool import Scope
from .arena import Segment, Storage, check_on_disk
from .block_store import Block, BlockStore
from .disk import NoRoom
from .job_transfers import JobTransfers
from .owners import TRY_AGAIN_S, Owners


class Values:
    def __init__(self, scheduler: Scheduler, owners: Owners, blocks: BlockStore, chores: Threads) -> None:
        self._scheduler, self._owners, self._blocks, self._chores = scheduler, owners, blocks, chores
        self._adders = Threads(scheduler.cores, "treefold-add")
        self._slice_adders = Threads(scheduler.cores, "treefold-slice")
        self.segments: dict[ValueId, Segment] = {}
        self._sending: dict[Scope, tuple[JobId, Span]] = {}

    def allocate(self, job: JobId, value: ValueId, nbytes: int, storage: Storage) -> Segment | None:
        """For another thread. While the system refuses, the job sheds workers. None if the value is not wanted."""
        ask = functools.partial(self._owners.ask, job)
        while (on_disk := ask(lambda: self._scheduler.place_fetched(job, value, nbytes))) is not None:
            try:
                return storage.allocate_value(nbytes, on_disk)
            except NoRoom as error:
                ask(functools.partial(self._owners.refused, job, Failure("memory", str(error))))
                time.sleep(TRY_AGAIN_S)
        return None

    def allocate_answer(self, job: JobId, nbytes: int, storage: Storage) -> Segment | None:
        """For another thread. None if the job has ended."""

        def is_in_memory(*, must_be: bool) -> bool | None:
            return self._owners.ask(job, lambda: self._scheduler.place_answer(job, nbytes, is_last_resort=must_be))

        if (in_memory := is_in_memory(must_be=False)) is None:
            return None
        try:
            return storage.allocate_value(nbytes, on_disk=not in_memory)
        except NoRoom:
            if not (in_memory or is_in_memory(must_be=True)):
                raise
        return storage.allocate_value(nbytes, on_disk=in_memory)

    def task_done(
        self,
        task: Task,
        worker: WorkerId | None,
        result: Segment,
        form: Form,
        seconds: float,
        checking: Checking = NOT_CHECKED,
        stand_ins: StandIns | None = None,
    ) -> None:
        if self._scheduler.task_done(task, worker, form, seconds, time.monotonic(), checking, stand_ins):
            self.segments[task.id] = result

    def add(self, task: Task, storage: Storage) -> None:
        operands = {operand: self.segments[operand] for operand in task.operands}
        self._adders.submit(self._owners.work_for, task.job, self._add, task, operands, storage)

    def spill(self, command: Spill, jobs: dict[JobId, JobTransfers]) -> None:
        kept = ((job, value) for job, value in command.values if job in jobs and value in self.segments)
        held = [(value, jobs[job].client.storage, self.segments[value]) for job, value in kept]
        self._chores.submit(self._spill, command, held, self._blocks.held(command.blocks))

    @contextlib.contextmanager
    def sending(self, job: JobId, piece: Span, channel: Channel) -> Iterator[None]:
        """For the thread that sends a piece."""
        self._sending[scope := Scope()] = job, piece
        try:
            with scope.using(channel):
                yield
        finally:
            del self._sending[scope]

    def _stop_sending(self, value: ValueId) -> None:
        """A paused receiver would keep the memory that it has left. One that is there goes on from the disk's copy."""
        for scope, (job_id, span) in self._sending.copy().items():
            piece = (job := self._scheduler.jobs.get(job_id)) and job.admitted and job.folding.pieces.get(span)
            if piece and value in self._scheduler.ledger.with_parts([piece.value]):
                scope.cancel()

    def _add(self, task: Task, operands: dict[ValueId, Segment], storage: Storage) -> None:
        began = time.monotonic()
        check_on_disk(operands.values())
        total = FusedValue([stored_flat(operand.view) for operand in operands.values()], task.spans, task.signature)
        form = total.form
        result = self.allocate(task.job, task.id, form.nbytes, storage) if task.into is None else operands[task.into]
        if result is None:
            return
        if task.into is None and result.is_fresh:
            slices = (result.view[start : start + SLICE_BYTES] for start in range(0, form.nbytes, SLICE_BYTES))
            list(self._slice_adders.map(prefault, slices))
        total.write_into(result.view, self._slice_adders.map, task.threads)
        result.seal()
        seconds = time.monotonic() - began
        del total
        operands.clear()  # so that their memory is free by the time the scheduler hears
        self._owners.post(task.job, lambda: self.task_done(task, None, result, form, seconds))

    def _spill(self, command: Spill, values: list[tuple[ValueId, Storage, Segment]], blocks: list[Block]) -> None:
        def swap(value: ValueId, copy: Segment) -> None:
            def replace() -> None:
                if value in self.segments:
                    self.segments[value] = copy
                    self._stop_sending(value)

            self._owners.post(None, replace)

        def settle() -> None:
            self._scheduler.ledger.unspill([value for value, _, _ in values], [block.key for block in blocks])
            self._scheduler.spilled(is_refused=bool(values or blocks))

        try:
            while values:
                value, storage, segment = values[-1]
                swap(value, storage.copy_to_disk(segment))
                values.pop()
                del segment
            while blocks:
                self._blocks.spill(blocks[-1])
                blocks.pop()
        except Exception as error:
            if command.is_last_resort or not isinstance(error, NoRoom):
                self._owners.blame(command.job, error)  # It comes before `settle`, or the spill would be tried again.
        self._owners.post(None, settle)
