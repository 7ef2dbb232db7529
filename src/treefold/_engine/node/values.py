"""The partials and pages that a node has stored, and what its own threads do to them: add them, and spill them."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Iterator
from dataclasses import dataclass

from treefold._engine.core.form import NOT_CHECKED, Checking, Form
from treefold._engine.core.messages import Failure, JobId
from treefold._engine.core.node.commands import Spill, Task, ValueId, WorkerId
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.tree import Span
from treefold._engine.node.arena import Segment, Storage, check_on_disk
from treefold._engine.node.block_store import Block, BlockStore
from treefold._engine.node.client import Client
from treefold._engine.node.disk import BadReadBack, NoRoom
from treefold._engine.node.owners import TRY_AGAIN_S, Owners
from treefold._engine.partials.fused import SLICE_BYTES, FusedValue, stored_flat
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.pool import Scope
from treefold._system.libc import prefault
from treefold._system.threads import Threads, unawaited

DISK_PATIENCE_S = 5.0  # for each value of a spill that the job can do without


@dataclass
class _Spilling:
    """What has yet to reach the disk."""

    command: Spill
    values: dict[ValueId, tuple[Storage, Segment]]
    blocks: list[Block]
    is_settled: bool = False


class Values:
    def __init__(self, scheduler: Scheduler, owners: Owners, blocks: BlockStore, chores: Threads) -> None:
        self._scheduler, self._owners, self._blocks, self._chores = scheduler, owners, blocks, chores
        self._adders = Threads(scheduler.cores, "treefold-add")
        self._slice_adders = Threads(scheduler.cores, "treefold-slice")
        self.segments: dict[ValueId, Segment] = {}
        self._sending: dict[Scope, tuple[JobId, Span]] = {}
        self._spills = 0
        """How many have a thread."""

    def free_the_disk(self, since: float) -> bool:
        """True if any inputs have lain aside on it since then."""
        return self._blocks.set_aside.excuses(since)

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
        unawaited(self._adders.submit(self._owners.work_for, task.job, self._add, task, operands, storage))

    def spill(self, command: Spill, clients: dict[str, Client]) -> None:
        """`clients` are by the values' owners."""
        kept = ((owner, value) for owner, value in command.values if owner in clients and value in self.segments)
        held = {value: (clients[owner].storage, self.segments[value]) for owner, value in kept}
        spill = _Spilling(command, held, self._blocks.held(command.blocks))
        if command.is_optional and self._spills:  # The disk has yet to answer for one that was given up.
            self._owners.post(None, lambda: self._settle(spill))
            return
        self._spills += 1
        unawaited(self._chores.submit(self._bring_back if command.is_reversed else self._spill, spill))
        self._await_headway(spill)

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
            piece = (job := self._scheduler.jobs.get(job_id)) and job.admitted and job.folding.shelf.pieces.get(span)
            if piece and value in self._scheduler.ledger.with_parts([piece.value]):
                scope.cancel()

    def _add(self, task: Task, operands: dict[ValueId, Segment], storage: Storage) -> None:
        began = time.monotonic()
        check_on_disk(operands.values())
        total = FusedValue([stored_flat(operand.view) for operand in operands.values()], task.spans, task.signature)
        if task.is_sampled:
            total.take_sample()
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

    def _spill(self, spill: _Spilling) -> None:
        try:
            for value in reversed([*spill.values]):
                if held := spill.values.get(value):
                    if spill.command.is_optional and not held[0].has_disk_to_spare(len(held[1].view)):
                        break
                    copy = held[0].copy_to_disk(held[1])
                    del held
                    self._owners.post(None, functools.partial(self._swap, spill, value, copy))
                    del copy
            while spill.blocks:
                self._blocks.spill(spill.blocks[-1])
                spill.blocks.pop()
        except Exception as error:
            # Whatever the disk did, the original is still in memory.
            if spill.command.is_last_resort or not isinstance(error, NoRoom | BadReadBack | OSError):
                # It comes before `_settle`, or the spill would be tried again.
                self._owners.blame(spill.command.job, error)
        self._owners.post(None, lambda: self._end(spill))

    def _bring_back(self, spill: _Spilling) -> None:
        with self._owners.owned_by(spill.command.job), contextlib.suppress(NoRoom):
            for value, storage in [(value, held[0]) for value, held in spill.values.items()]:
                copy = storage.copy_to_memory(spill.values[value][1])
                self._owners.ask(None, functools.partial(self._swap, spill, value, copy))
                del copy
                storage.disk.settle()
        self._owners.post(None, lambda: self._end(spill))

    def _swap(self, spill: _Spilling, value: ValueId, copy: Segment) -> None:
        if spill.values.pop(value, None) and value in self.segments:
            self.segments[value] = copy
            self._stop_sending(value)
        self._await_headway(spill)

    def _await_headway(self, spill: _Spilling) -> None:
        def give_up_unless_moved() -> None:
            if len(spill.values) == count:
                self._settle(spill)

        if spill.command.is_optional and (count := len(spill.values)):
            asyncio.get_running_loop().call_later(DISK_PATIENCE_S, self._owners.post, None, give_up_unless_moved)

    def _end(self, spill: _Spilling) -> None:
        self._spills -= 1
        self._settle(spill)

    def _settle(self, spill: _Spilling) -> None:
        """What has not moved by now stays where it is."""
        if not spill.is_settled:
            if spill.command.is_reversed:
                self._scheduler.ledger.leave_on_disk(spill.values)
            else:
                self._scheduler.ledger.unspill(spill.values, [block.key for block in spill.blocks])
            self._scheduler.spilled(is_refused=bool(spill.values or spill.blocks))
            spill.is_settled, spill.values, spill.blocks = True, {}, []
