"""The partials and pages that a node has stored, and what its own threads do to them: add them, and spill them."""

import time

from .._core.form import NOT_CHECKED, Checking, Form
from .._core.messages import JobId
from .._core.node.commands import Spill, Task, ValueId, WorkerId
from .._core.node.scheduler import Scheduler
from .._libc import prefault
from .._partials.fused import SLICE_BYTES, FusedValue, stored_flat
from .arena import Segment, Storage
from .block_store import Block, BlockStore
from .job_transfers import JobTransfers
from .owners import Owners
from .threads import Threads


class Values:
    def __init__(self, scheduler: Scheduler, owners: Owners, blocks: BlockStore, chores: Threads) -> None:
        self._scheduler, self._owners, self._blocks, self._chores = scheduler, owners, blocks, chores
        self._adders = Threads(scheduler.cores, "treefold-add")
        self._slice_adders = Threads(scheduler.cores, "treefold-slice")
        self.segments: dict[ValueId, Segment] = {}

    def place(self, job: JobId, value: ValueId, nbytes: int) -> bool | None:
        """`Scheduler.place_fetched`, for another thread."""
        return self._owners.ask(job, lambda: self._scheduler.place_fetched(job, value, nbytes))

    def task_done(
        self,
        task: Task,
        worker: WorkerId | None,
        result: Segment,
        form: Form,
        seconds: float,
        checking: Checking = NOT_CHECKED,
    ) -> None:
        if self._scheduler.task_done(task, worker, form, seconds, time.monotonic(), checking):
            self.segments[task.id] = result

    def add(self, task: Task, storage: Storage) -> None:
        operands = {operand: self.segments[operand] for operand in task.operands}
        self._adders.submit(self._owners.work_for, task.job, self._add, task, operands, storage)

    def spill(self, command: Spill, jobs: dict[JobId, JobTransfers]) -> None:
        kept = ((job, value) for job, value in command.values if job in jobs and value in self.segments)
        held = [(value, jobs[job].client.storage, self.segments[value]) for job, value in kept]
        self._chores.submit(self._spill, command.job, held, self._blocks.held(command.blocks))

    def _add(self, task: Task, operands: dict[ValueId, Segment], storage: Storage) -> None:
        began = time.monotonic()
        total = FusedValue([stored_flat(operand.view) for operand in operands.values()], task.spans, task.signature)
        form = total.form
        if task.into is not None:
            result = operands[task.into]
        elif (on_disk := self.place(task.job, task.id, form.nbytes)) is None:
            return
        elif (result := storage.allocate_value(form.nbytes, on_disk)).is_fresh:
            slices = (result.view[start : start + SLICE_BYTES] for start in range(0, form.nbytes, SLICE_BYTES))
            list(self._slice_adders.map(prefault, slices))
        total.write_into(result.view, self._slice_adders.map)
        seconds = time.monotonic() - began
        del total
        operands.clear()  # so that their memory is free by the time the scheduler hears
        self._owners.post(task.job, lambda: self.task_done(task, None, result, form, seconds))

    def _spill(self, needy: JobId, values: list[tuple[ValueId, Storage, Segment]], blocks: list[Block]) -> None:
        def swap(value: ValueId, copy: Segment) -> None:
            def replace() -> None:
                if value in self.segments:
                    self.segments[value] = copy

            self._owners.post(None, replace)

        def settle() -> None:
            self._scheduler.ledger.unspill([value for value, _, _ in values], [block.key for block in blocks])
            self._scheduler.spilled()

        try:
            while values:
                value, storage, segment = values[-1]
                swap(value, storage.copy_to_disk(segment))
                values.pop()
                del segment
            while blocks:
                self._blocks.spill(blocks[-1])
                blocks.pop()
        except Exception as error:  # before `settle`, or the same spill would be tried again
            self._owners.blame(needy, error)
        self._owners.post(None, settle)
