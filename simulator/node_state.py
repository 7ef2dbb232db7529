"""What a node's workers and transfers share, and how they tell its scheduler what has happened."""

from abc import ABC, abstractmethod
from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Hashable

import msgspec

from treefold._engine.core import ranges
from treefold._engine.core.form import Checking, Form, Joinable
from treefold._engine.core.messages import DRIVER, Admit, DriverId, JobId, NodeId, Peer, Traffic
from treefold._engine.core.node.commands import Task, ValueId, WorkerId
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.stand_ins import Makers, StandIns
from treefold._worker.leaves import LEAST_ARRAY_BYTES

from .clock import Scope, Signal
from .common import Common
from .network import POLL_S, Control, Host, Machine, Route
from .scenario import NodeSpec
from .values import is_joinable


class Memory:
    """What is really allocated, whatever the scheduler's ledger says. What has been told to go counts as gone."""

    def __init__(self) -> None:
        self.users: dict[Hashable, int] = {}
        self.used_bytes = 0

    def set(self, user: Hashable, nbytes: int) -> None:
        self.used_bytes += nbytes - self.users.pop(user, 0)
        if nbytes:
            self.users[user] = nbytes


class NodeState(Host, ABC):
    def __init__(self, world: Common, machine: Machine, node: NodeId, spec: NodeSpec) -> None:
        super().__init__(world.network, machine)
        self.world, self.id, self.spec = world, node, spec
        self.scheduler = Scheduler(spec.workers, spec.memory, spec.gpus, node)
        self.clients: dict[DriverId, Control | None] = {}
        self.jobs: dict[JobId, NodeJob] = {}
        self.values: dict[ValueId, int] = {}
        self.memory = Memory()
        self.model_received: dict[DriverId, Counter[JobId]] = defaultdict(Counter)
        self.blocks_changed, self.pieces_changed = Signal(), Signal()
        self.stalled: set[str] = set()
        """The kinds of its own threads that hang, as on a dead disk: "add", "spill" or "round"."""
        self._stalled_work: list[tuple] = []
        self._due = False

    def post(self, event: Callable, *args) -> None:
        self.after(0, event, *args)
        self.decide_soon()

    def on_thread(self, kind: str, work: Callable, *args) -> None:
        if kind in self.stalled:
            self._stalled_work.append((work, *args))
        else:
            work(*args)

    def release_stalled(self) -> None:
        self.stalled.clear()
        while self._stalled_work:
            self.post(*self._stalled_work.pop(0))

    def inputs_ready(self, job: JobId) -> None:
        self.scheduler.inputs_ready(job, self.clock.now)
        self.decide_soon()

    def fetched(self, job: JobId, value: ValueId, bits: int, nbytes: int, on_disk: bool, makers: Makers) -> None:
        if self.scheduler.fetched(job, value, nbytes, makers):
            self.values[value] = bits
            self.memory.set(value, 0 if on_disk else nbytes)
        self.decide_soon()

    def checking_of(self, task: Task) -> Checking:
        return Checking(may_have_written=self.world.specs[task.job].writes)

    def task_done(
        self, task: Task, worker: WorkerId | None, bits: int, seconds: float, stand_ins: StandIns | None = None
    ) -> bool:
        spec = self.world.specs[task.job]
        size = spec.stored_bytes
        form = Form(size) if spec.kind == "whole" else Form(size, b"array", spec.partial_bytes, spec.kind == "sparse")
        if spec.kind != "whole" and task.kind == "map" and size >= LEAST_ARRAY_BYTES:
            form = msgspec.structs.replace(form, leaf_bytes=size)
        if spec.line_items:
            strip, share = spec.strip_of(task.span)
            blank = tuple(ranges.subtract([(0, spec.partial_bytes)], [strip]))
            form = msgspec.structs.replace(form, nbytes=int(share * spec.partial_bytes), blank=blank)
        if task.is_sampled and form.sparse:
            sample = spec.boxes_of(task.span) if spec.boxes else range(*(256 * at // spec.count for at in task.span))
            form = msgspec.structs.replace(form, sample=frozenset(sample))
        if spec.kind == "gathered":  # but a few merges are for workers
            form = Form(size, joinable=Joinable() if is_joinable(bits) else None)
        checking = self.checking_of(task)
        if keep := self.scheduler.task_done(task, worker, form, seconds, self.clock.now, checking, stand_ins):
            self.values[task.id] = bits
        self.decide_soon()
        return keep

    def decide_soon(self) -> None:
        if not self._due:
            self._due = True
            self.after(0, self._decide)

    @abstractmethod
    def blocks_arrived(self) -> None:
        """Workers that wait for a stream may go on."""

    @abstractmethod
    def _decide(self) -> None:
        """Carry out the scheduler's commands."""


class NodeJob:
    """One job on one node, and its connections to the others."""

    def __init__(self, node: NodeState, driver: DriverId, admit: Admit, traffic: Traffic) -> None:
        self.node, self.driver, self.admit, self.traffic, self.id = node, driver, admit, traffic, admit.job
        self.spec = node.world.specs[admit.job]
        self.scope = Scope(node)

    def connect(self, peer: Peer, patience_s: float) -> Generator:
        node, hosts = self.node, [self.node]
        if peer.id == DRIVER or peer.via_driver:
            waited_s = 0.0
            while not node.clients.get(self.driver):  # it is the driver that dials, when the node asks
                if waited_s >= patience_s:
                    raise TimeoutError
                waited_s += POLL_S
                yield POLL_S
            hosts.append(node.world.hosts[self.driver])
        if peer.id != DRIVER:
            hosts.append(node.world.hosts[peer.id])
        route = Route(hosts, patience_s)
        yield node.network.latency_s
        yield from route.answer()
        return route

    def broke(self, peer: Peer, round_id: int, *, unreachable: bool) -> None:
        self.node.post(self.node.scheduler.transfer_broke, self.id, peer.id, round_id, unreachable)
