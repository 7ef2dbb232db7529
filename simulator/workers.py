"""A node's worker processes, after `_node/runtime.py` and `_worker/worker.py`."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from treefold._core.messages import JobId
from treefold._core.node.commands import Task, WorkerId
from treefold._core.node.ledger import WORKER_BYTES
from treefold._worker.protocol import INLINE_BYTES

from .scenario import JobSpec
from .values import Violation, op, reference

if TYPE_CHECKING:
    from .node import Node

LOAD_S, STORE_S, EXIT_S = 0.005, 0.004, 0.003


@dataclass
class Worker:
    id: WorkerId
    task: Task | None = None
    loaded: dict[JobId, JobSpec] = field(default_factory=dict)
    killed: bool = False
    storing: bool = False
    """It is copying its last result in the background, and says nothing of its next task before that is done."""


class Workers:
    def __init__(self, node: "Node") -> None:
        self._node, self._scheduler = node, node.scheduler
        self.processes: dict[WorkerId, Worker] = {}
        self.doomed: list[str] = []
        """The next task of each of these kinds crashes."""
        self.hanging: list[str] = []
        self._hung: list[tuple] = []

    def run(self, task: Task, worker_id: WorkerId) -> None:
        node, worker = self._node, self.processes.setdefault(worker_id, Worker(worker_id))
        if worker.task or worker.killed:
            raise Violation(f"{node.id} gave {task} to a worker that is not free")
        worker.task, spec = task, node.world.specs[task.job]
        operands = [node.values[operand] for operand in task.operands]
        if task.job in worker.loaded:
            self._compute(worker, spec, operands)
        else:
            node.after(LOAD_S * node.world.random.random(), self._load, worker, spec, operands)

    def kill(self, worker_id: WorkerId) -> None:
        if (worker := self.processes.get(worker_id)) and not worker.killed:
            worker.killed = True
            self._node.memory.set(("worker", worker_id), 0)
            self._node.after(EXIT_S, self._exited, worker)

    def unload_ended_jobs(self, worker: Worker) -> None:
        if not (worker.task or worker.storing) and worker.loaded.keys() - self._node.jobs.keys():
            worker.loaded = {job: spec for job, spec in worker.loaded.items() if job in self._node.jobs}
            self._measure(worker)

    def release_hung(self) -> None:
        self.hanging.clear()
        while self._hung:
            self._node.after(0, self._compute, *self._hung.pop())

    def _load(self, worker: Worker, spec: JobSpec, operands: list[int]) -> None:
        worker.loaded[worker.task.job] = spec
        self._measure(worker)
        self._node.decide_soon()
        self._compute(worker, spec, operands)

    def _measure(self, worker: Worker) -> None:
        """A worker keeps freed memory for its next task, so it grows once for each job."""
        if not worker.killed:
            specs = worker.loaded.values()
            scratch = max((spec.scratch_bytes + spec.page_bytes for spec in specs), default=0)
            nbytes = WORKER_BYTES + sum(spec.private_bytes for spec in specs) + scratch
            self._node.memory.set(("worker", worker.id), nbytes)
            self._scheduler.measured(worker.id, nbytes)

    def _compute(self, worker: Worker, spec: JobSpec, operands: list[int]) -> None:
        node, task = self._node, worker.task
        (start, stop), is_map = task.span, task.kind == "map"
        if task.kind in self.hanging:
            self.hanging.remove(task.kind)
            self._hung.append((worker, spec, operands))
            return
        seconds = spec.elapsed_s[stop] - spec.elapsed_s[start] if is_map else spec.merge_s
        seconds *= node.machine.cpu_slowdown
        bad = spec.bad_item[0] if is_map and spec.bad_item and start <= spec.bad_item[1] < stop else None
        if task.kind in self.doomed:
            self.doomed.remove(task.kind)
            node.world.crashes[task.job] += 1
            bad = "crashes"
        if bad == "crashes":
            node.after(seconds / 2, self.kill, worker.id)
        elif bad == "raises":
            node.after(seconds / 2, self._raised, worker)
        elif not is_map:
            node.after(seconds, self._computed, worker, spec, op(*operands), seconds)
        elif spec.page_items and not operands[0] == start // spec.page_items == (stop - 1) // spec.page_items:
            raise Violation(f"{node.id} gave page {operands[0]} to {task}")
        else:
            node.after(
                seconds, self._computed, worker, spec, reference(node.world.salt(task.job), start, stop), seconds
            )

    def _computed(self, worker: Worker, spec: JobSpec, bits: int, seconds: float) -> None:
        node, task = self._node, worker.task
        if not self._may_reply(worker, self._computed, spec, bits, seconds):
            return
        self._measure(worker)
        node.decide_soon()
        if spec.partial_bytes > INLINE_BYTES:
            if (on_disk := self._scheduler.place_result(worker.id, spec.partial_bytes)) is None:
                return
            node.memory.set(task.id, 0 if on_disk else spec.partial_bytes)
            worker.storing = self._scheduler.store_in_background(worker.id, node.clock.now)
        worker.task = None
        if worker.storing:
            node.after(STORE_S * node.world.random.random(), self._stored, worker, task, bits, seconds)
        else:
            self._stored(worker, task, bits, seconds)

    def _stored(self, worker: Worker, task: Task, bits: int, seconds: float) -> None:
        worker.storing = False
        if not worker.killed:
            self._node.task_done(task, worker.id, bits, seconds)
            self.unload_ended_jobs(worker)

    def _raised(self, worker: Worker) -> None:
        if self._may_reply(worker, self._raised):
            worker.task = None
            self._scheduler.task_raised(worker.id, None, b"the user's exception", False, self._node.clock.now)
            self._node.decide_soon()

    def _may_reply(self, worker: Worker, reply: Callable, *args) -> bool:
        if worker.storing:
            self._node.after(STORE_S / 4, reply, worker, *args)
        return not (worker.storing or worker.killed)

    def _exited(self, worker: Worker) -> None:
        del self.processes[worker.id]
        self._scheduler.worker_exited(worker.id, None, "died", self._node.clock.now)
        self._node.decide_soon()
