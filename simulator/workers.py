"""A node's worker processes, after `_engine/node/runtime.py` and `_worker/worker.py`."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import takewhile

from treefold._engine.core.blocks import BlockKey, all_block_sizes, blocks_of
from treefold._engine.core.messages import JobId
from treefold._engine.core.node.commands import Task, WorkerId
from treefold._engine.core.node.ledger import WORKER_BYTES
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.tree import cover, first_span
from treefold._engine.supervision.protocol import INLINE_BYTES

from .common import Mishap
from .node_state import NodeState
from .scenario import INTERPRETER_BYTES, JobSpec
from .values import Violation, op, reference

LOAD_S, STORE_S, EXIT_S = 0.005, 0.004, 0.003
CUT_S = 0.05
MAY_PASS = b"an OSError"


@dataclass(eq=False)
class Worker:
    id: WorkerId
    gpus: dict[int, float]
    """Its share of each device that it sees."""
    python: str = ""
    task: Task | None = None
    loaded: dict[JobId, JobSpec] = field(default_factory=dict)
    blocks: dict[JobId, set[BlockKey]] = field(default_factory=dict)
    """Those of the loaded jobs."""
    killed: bool = False
    is_hung: bool = False
    hung_at: float = 0.0
    item: int | None = None
    activity: int = 0
    result: tuple[JobSpec, int, float] | None = None
    later_bits: list[int] = field(default_factory=list)
    """The further values of a map that was stopped."""
    replaced: dict[int, str] = field(default_factory=dict)
    erring: set[int] = field(default_factory=set)
    """The items of its task that raise an OSError, which it catches."""
    is_spoilt: bool = False
    is_used: bool = False
    is_to_stop: bool = False
    wait: tuple[JobSpec, list[int], list] | None = None
    """What its task goes on with, and the blocks of a stream that have to come first."""
    waited_s: float = 0.0
    waited_until: float = 0.0
    mapping: tuple[JobSpec, float, float, int] | None = None
    """A sound map's job, when it began, how slow the processor is, and the item before which it will end."""


def _os_error(spec: JobSpec) -> str:
    return "FileNotFoundError" if spec.count % 2 else "OSError"


def _is_ordered(task: Task, item: int) -> bool:
    return any(start <= item < stop for start, stop in task.replaced)


def _is_replaced(spec: JobSpec, task: Task, item: int) -> bool:
    caught = ("raises", "errs") if task.bad_kinds else ("raises",)
    return (spec.on_error or {}).get(item) in caught or _is_ordered(task, item)


def _items(task: Task) -> Sequence[int]:
    return task.doubted.items() if task.doubted else range(*task.span)


class Workers:
    def __init__(self, node: NodeState) -> None:
        self._node, self._scheduler = node, node.scheduler
        self.processes: dict[WorkerId, Worker] = {}
        self.doomed: list[str] = []
        """The next task of each of these kinds crashes."""
        self.garbled = 0
        """So many of the next maps have an item that raises by chance, if `on_error` is there to replace it."""
        self.hanging: list[str] = []
        self.are_hung_unkillable = False
        self._hung: list[tuple] = []
        self._unkilled: list[Worker] = []
        self._scheduler.workers.interpreters.size_of = lambda python: INTERPRETER_BYTES * bool(python)

    def prepare(self, worker_id: WorkerId) -> None:
        self._measure(self._start(worker_id))

    def _start(self, worker_id: WorkerId) -> Worker:
        state = self._scheduler.workers.all[worker_id]
        worker = self.processes[worker_id] = Worker(worker_id, dict.fromkeys(state.gpus, min(state.gpu_share, 1)))
        if state.python:
            worker.python = state.python
            self._node.memory.set(("interpreter", state.python), INTERPRETER_BYTES)
        for device in worker.gpus:
            load = sum(each.gpus.get(device, 0) for each in self.processes.values())
            if load > 1.001 or device >= self._node.spec.gpus:
                raise Violation(f"{self._node.id} has put {load} on GPU {device}")
        return worker

    def run(self, task: Task, worker_id: WorkerId) -> None:
        node, worker = self._node, self.processes.get(worker_id) or self._start(worker_id)
        if worker.task or worker.killed:
            raise Violation(f"{node.id} gave {task} to a worker that is not free")
        worker.task, worker.item, worker.is_to_stop, spec = task, None, False, node.world.specs[task.job]
        if worker.python != (node.scheduler.jobs[task.job].orders.python or spec.python):
            raise Violation(f"{node.id} gave {task} to a worker of the Python {worker.python!r}")
        if sum(worker.gpus.values()) != spec.gpus_per_worker or (worker.gpus and worker.loaded.keys() - {task.job}):
            raise Violation(f"{node.id} gave {task} to a worker with GPUs {worker.gpus} and jobs {[*worker.loaded]}")
        is_retry = task.span in self._scheduler.jobs[task.job].orders.retry_plan.retried
        is_retry |= bool(task.doubted and "OSError" in task.doubted.errors)
        if worker.is_spoilt or (worker.is_used and task.kind == "map" and is_retry):
            raise Violation(f"{node.id} tried {task} again in a used worker")
        worker.is_used, worker.replaced = True, {}
        worker.blocks = {job: keys for job, keys in worker.blocks.items() if job in node.jobs}
        worker.blocks[task.job] = {block.key for block in node.jobs[task.job].broadcast.blocks}
        self._check_inputs(task, spec)
        node.world.overlaps.began(node, worker, task)
        operands = [node.values[operand] for operand in task.operands]
        if task.job in worker.loaded:
            self._compute(worker, spec, operands)
        else:
            node.after(LOAD_S * node.world.random.random(), self._load, worker, spec, operands)

    def _check_inputs(self, task: Task, spec: JobSpec) -> None:
        node, blocks = self._node, self._node.jobs[task.job].broadcast.blocks
        if len(blocks) < len(all_block_sizes(spec.buffer_sizes)):
            raise Violation(f"early: {node.id} began {task} before every block had its place")
        streamed = blocks_of(spec.buffer_sizes, spec.streamed)
        for number, block in enumerate(blocks):
            if block.missing and not (any(number in each for each in streamed) and node.memory.users.get(block.key)):
                raise Violation(f"early: {node.id} began {task} without block {number}, which is plain or on disk")

    def note_waits(self) -> None:
        for worker in self.processes.values():
            if worker.wait:
                self._note_wait(worker)

    def _note_wait(self, worker: Worker) -> None:
        now = self._node.clock.now
        worker.waited_s, worker.waited_until = worker.waited_s + now - worker.waited_until, now
        self._scheduler.waited(worker.id, worker.waited_s, now)

    def end_waits(self) -> None:
        for worker in self.processes.values():
            if worker.wait and not any(block.missing for block in worker.wait[2]):
                self._note_wait(worker)
                (spec, operands, _), worker.wait = worker.wait, None
                self._compute(worker, spec, operands)

    def _must_wait(self, worker: Worker, spec: JobSpec, operands: list[int]) -> bool:
        """A task asks for all its items' blocks at once."""
        broadcast, numbers = self._node.jobs[worker.task.job].broadcast, spec.blocks_read(_items(worker.task))
        broadcast.asked |= numbers
        if lacking := [broadcast.blocks[number] for number in numbers if broadcast.blocks[number].missing]:
            worker.wait, worker.waited_until = (spec, operands, lacking), self._node.clock.now
            worker.item = worker.task.span[0]
        return bool(lacking)

    def stop(self, worker: Worker) -> None:
        worker.is_to_stop = True
        if worker.mapping:
            (spec, began, slowdown, end), start = worker.mapping, worker.task.span[0]
            elapsed_s = spec.elapsed_s[start] + (self._node.clock.now - began) / slowdown
            if (reached := max(bisect_right(spec.elapsed_s, elapsed_s), start + 1)) < end:
                self._map_until(worker, spec, began, slowdown, reached)
                self._node.after(CUT_S, self._cut, worker, worker.mapping)

    def _cut(self, worker: Worker, mapping: tuple[JobSpec, float, float, int]) -> None:
        if mapping is worker.mapping and not worker.killed:
            worker.task = self._scheduler.task_stopped(worker.id, mapping[3])
            if job := self._node.jobs.get(worker.task.job):
                job.spans[worker.task.id] = worker.task.span
            self._node.world.overlaps.shortened(worker, worker.task)
            self._node.decide_soon()

    def kill(self, worker_id: WorkerId) -> None:
        if (worker := self.processes.get(worker_id)) and not worker.killed:
            worker.killed = True
            self._node.memory.set(("worker", worker_id), 0)
            if worker.is_hung and self.are_hung_unkillable:
                self._node.world.overlaps.ended(worker)
                self._unkilled.append(worker)
            else:
                self._node.after(EXIT_S, self._exited, worker)

    def end_interpreter(self, python: str) -> None:
        if any(worker.python == python for worker in self.processes.values()):
            raise Violation(f"{self._node.id} ended the zygote of {python!r} under its workers")
        self._node.memory.set(("interpreter", python), 0)

    def spare_bytes(self) -> int:
        """Those of interpreters that can be ended as soon as their killed workers have exited."""
        staying = {worker.python for worker in self.processes.values() if not worker.killed}
        return INTERPRETER_BYTES * len({worker.python for worker in self.processes.values()} - staying - {""})

    def sample(self) -> None:
        for worker in self.processes.values():
            if worker.task:
                worker.activity += not (worker.is_hung or worker.wait)
                self._scheduler.sampled(worker.id, worker.item, worker.activity, self._node.clock.now)

    def unload_ended_jobs(self, worker: Worker) -> None:
        if not worker.task and worker.loaded.keys() - self._node.jobs.keys():
            worker.loaded = {job: spec for job, spec in worker.loaded.items() if job in self._node.jobs}
            self._measure(worker)

    def check_unmapped(self, blocks: list[BlockKey]) -> None:
        """A block's pages stay for as long as a worker has it, and one that is in a task unloads nothing."""
        blocks = [key for key in blocks if self._node.memory.users.get(key)]  # one on disk has none to count on
        for worker in self.processes.values() if blocks else ():
            if (
                worker.task
                and not worker.killed
                and not all(keys.isdisjoint(blocks) for keys in worker.blocks.values())
            ):
                raise Violation(f"memory: {self._node.id} counts on that of a block which {worker.task} has mapped")

    def release_hung(self) -> None:
        self.hanging.clear()
        self.are_hung_unkillable = False
        while self._unkilled:
            self._node.after(0, self._exited, self._unkilled.pop())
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
        if worker.killed or (is_map and spec.aperture and self._must_wait(worker, spec, operands)):
            return
        node.world.files.began(node.id, worker, task)
        worker.is_hung, worker.item = task.kind in self.hanging, start if is_map else None
        if worker.is_hung:
            self.hanging.remove(task.kind)
            node.world.hangs[task.job, start] += 1
            if node in node.world.mapped_on[task.job] or start in spec.bad_items:
                node.world.hung_on[task.job, start].add(node)
            worker.hung_at = node.clock.now
            self._hung.append((worker, spec, operands))
            return
        seconds = spec.elapsed_s[stop] - spec.elapsed_s[start] if is_map else spec.merge_s
        seconds *= node.machine.cpu_slowdown
        items = _items(task)
        failing = (item for item in spec.bad_items if item in items and not _is_replaced(spec, task, item))
        first_bad = min(failing, default=None) if is_map else None
        bad = spec.bad_items.get(first_bad)
        reads_nothing = is_map and all((spec.on_error or {}).get(item) == "raises" for item in items)
        if (node.machine.sickness and not reads_nothing) or task.kind in self.doomed:
            if not node.machine.sickness or reads_nothing:
                self.doomed.remove(task.kind)
            bad = node.machine.sickness or "crashes"
            worker.item = items[0] if is_map and node.world.random.random() < 0.8 else None
            sickness = node.machine.times_fallen_sick if node.machine.sickness else None
            mishap = Mishap(node, task.span, node.clock.now + seconds / 2, sickness)
            node.world.mishaps[task.job].append(mishap)
        elif bad:
            worker.item = first_bad
        retried = (item for item, kind in spec.bad_items.items() if spec.on_error is not None or kind != "raises")
        for item in (item for item in retried if is_map and item in items):
            try_s = (spec.elapsed_s[item + 1] - spec.elapsed_s[item]) / (2 if bad else 1)
            node.world.bad_tries_s[task.job, item].setdefault(node, try_s)
        errs = (item for item, kind in spec.bad_items.items() if kind == "errs" and item in items)
        worker.erring = {item for item in errs if is_map and task.bad_kinds and not _is_ordered(task, item)}
        if bad == "errs" and task.bad_kinds and worker.item is not None:  # The node is sick.
            bad, worker.erring = None, {item for item in items if not _is_ordered(task, item)}
        if bad == "crashes":
            node.after(seconds / 2, self.kill, worker.id)
        elif bad:
            node.after(seconds / 2, self._raised, worker, MAY_PASS if bad == "errs" else b"the user's exception")
        elif not is_map:
            node.after(seconds, self._computed, worker, spec, op(*operands), seconds)
        elif spec.page_bytes and not operands[0] == start // spec.page_items == (stop - 1) // spec.page_items:
            raise Violation(f"{node.id} gave page {operands[0]} to {task}")
        else:
            end = start + 1 if worker.is_to_stop or spec.ranks else stop
            if worker.erring and _os_error(spec) == "OSError" and not task.doubted:
                end = min(end, min(worker.erring) + 1)
            self._map_until(worker, spec, node.clock.now, node.machine.cpu_slowdown, end)

    def _map_until(self, worker: Worker, spec: JobSpec, began: float, slowdown: float, end: int) -> None:
        seconds = (spec.elapsed_s[end] - spec.elapsed_s[worker.task.span[0]]) * slowdown
        worker.mapping = spec, began, slowdown, end
        self._node.after(max(began + seconds - self._node.clock.now, 0), self._mapped, worker, worker.mapping, seconds)

    def _mapped(self, worker: Worker, mapping: tuple[JobSpec, float, float, int], seconds: float) -> None:
        if mapping is worker.mapping and not worker.killed:
            (spec, _, _, end), task, worker.mapping = mapping, worker.task, None
            salt = self._node.world.salt(task.job)
            items = _items(task) if task.doubted else range(task.span[0], end)
            replaced = self._replaced(spec, task, items) if spec.on_error is not None else set()
            worker.replaced = {item: _os_error(spec) if item in worker.erring else "ValueError" for item in replaced}
            worker.is_spoilt = "OSError" in worker.replaced.values()
            if task.doubted:
                self._computed(worker, spec, 0, seconds)
                return
            self._node.world.files.finished(worker, (task.span[0], end))
            bits, *worker.later_bits = (reference(salt, *span, replaced) for span in cover(items[0], end, spec.count))
            if end < task.span[1]:
                worker.task = self._scheduler.task_stopped(worker.id, end)
            self._computed(worker, spec, bits, seconds)

    def _replaced(self, spec: JobSpec, task: Task, items: Sequence[int]) -> set[int]:
        erring = next(worker.erring for worker in self.processes.values() if worker.task is task)
        node, bad = self._node, {item for item in items if _is_replaced(spec, task, item) or item in erring}
        garbled = {*items} if node.machine.garbles_all else {items[-1]} if self.garbled else set()
        self.garbled = max(self.garbled - 1, 0)
        replaced = {*takewhile((bad | garbled).__contains__, items)} if task.doubted else bad | garbled
        for item in replaced - bad:
            node.world.garbled[task.job, item].append(node)
        return replaced

    def _computed(self, worker: Worker, spec: JobSpec, bits: int, seconds: float) -> None:
        if not worker.killed:
            self._node.world.overlaps.ended(worker)
            if (task := worker.task).kind == "map":
                self._node.world.mapped_on[task.job].add(self._node)
                longest = self._node.world.longest_item_s
                longest[task.job] = max(longest.get(task.job, 0), seconds / (task.span[1] - task.span[0]))
            self._measure(worker)
            worker.result = spec, bits, seconds
            self.place(worker)

    def place(self, worker: Worker) -> None:
        node, task, (spec, bits, seconds) = self._node, worker.task, worker.result
        node.decide_soon()
        if spec.stored_bytes > INLINE_BYTES and not task.doubted:
            if (on_disk := self._scheduler.place_result(worker.id, spec.stored_bytes)) is None:
                return
            node.memory.set(task.id, 0 if on_disk else spec.stored_bytes)
            node.after(STORE_S * node.world.random.random(), self._stored, worker, task, bits, seconds)
        else:
            self._stored(worker, task, bits, seconds)

    def _stored(self, worker: Worker, task: Task, bits: int, seconds: float) -> None:
        if not worker.killed:
            worker.task = None
            count = worker.result[0].count
            stand_ins = StandIns.among(first_span(*task.span, count, count), worker.replaced)
            self._node.task_done(task, worker.id, bits, seconds, stand_ins)
            if worker.later_bits and (remainder := self._scheduler.remainder(worker.id)):
                worker.task, bits = remainder, worker.later_bits.pop(0)
                self._node.after(STORE_S / 4, self._computed, worker, worker.result[0], bits, 0.0)
            self.unload_ended_jobs(worker)

    def _raised(self, worker: Worker, exception: bytes) -> None:
        if not worker.killed:
            self._node.world.overlaps.ended(worker)
            if worker.item is not None:
                self._scheduler.item_cut(worker.id, worker.item, self._node.clock.now)
            else:
                self._node.world.files.spare(worker)
            worker.task, passing = None, _os_error(self._node.world.specs[worker.task.job]) * (exception == MAY_PASS)
            self._scheduler.task_raised(worker.id, worker.item, exception, passing, self._node.clock.now)
            self._node.decide_soon()

    def _exited(self, worker: Worker) -> None:
        del self.processes[worker.id]
        if self._scheduler.workers.all[worker.id].cuts_nothing or worker.item is None:
            self._node.world.files.spare(worker)
        self._node.world.overlaps.ended(worker)
        self._scheduler.worker_exited(worker.id, worker.item, "died", self._node.clock.now)
        self._node.decide_soon()
