"""One job as one node knows it."""

from dataclasses import dataclass, field
from typing import Literal

from .. import ranges
from ..blocks import DIGEST_BYTES, BlockKey
from ..messages import STOP_S, Admit, Broken, DriverId, Failure, JobId, Names, Orders, Running, Status, Traffic
from ..tree import Span, length
from .backlog import MOST_UNACKNOWLEDGED
from .folding import Folding
from .ledger import least_bytes


@dataclass(eq=False)
class NodeJob:
    driver: DriverId
    admit: Admit
    block_sizes: list[int]
    cores: int
    """What each of its tasks takes."""
    folding: Folding
    worker_bytes: int
    """The most private memory that one of its tasks has been seen to need."""
    asked_at: float
    progress_at: float
    state: Literal["asked", "waiting", "fetching", "ready", "failed", "ended"] = "asked"
    keys: list[BlockKey] = field(default_factory=list)
    pinned: int = 0
    """How many of `keys` it has pinned."""
    orders: Orders | None = None
    ballast: bytes = b""
    """It goes back once, or a slow link would be filled with it."""
    failure: Failure | None = None
    broken: list[Broken] = field(default_factory=list)
    traffic: Traffic = field(default_factory=Traffic)
    notes: dict[bytes, None] = field(default_factory=dict)
    """What its workers have had to tell the driver, each once."""
    most_workers: int = 0
    """A limit, once the system has refused it something."""
    refused_at: float = float("inf")
    """When that first happened with one worker."""
    served_at: float = float("-inf")
    reported_at: float = float("-inf")
    reported: object = None

    @property
    def id(self) -> JobId:
        return self.admit.job

    @property
    def admitted(self) -> bool:
        return self.state in ("fetching", "ready")

    @property
    def unnamed_bytes(self) -> int:
        return sum(self.block_sizes[len(self.keys) :])

    @property
    def working_bytes(self) -> int:
        """What it needs beside its inputs to take one step."""
        beside_inputs = least_bytes(self.admit) - sum(self.admit.buffer_sizes)
        return max(beside_inputs, self.worker_bytes) + 2 * self.folding.work.partial_bytes

    def learn(self, names: Names) -> None:
        digests = [names.digests[at : at + DIGEST_BYTES] for at in range(0, len(names.digests), DIGEST_BYTES)]
        if names.first == len(self.keys):
            self.keys += zip(digests, self.block_sizes[names.first :], strict=False)

    def blocked_merge(self) -> Span | None:
        """A merge of the round that has its operands, but no room to start."""
        step = self.folding.next_merge() if self.admitted and self.folding.round and not self.folding.running else None
        return step.span if step and step.for_round else None

    def news(self) -> object:
        """Changes when the driver should hear at once, and not with the next heartbeat."""
        folding = self.folding
        return (
            self.state,
            len(folding.pieces),
            bool(folding.backlog.unstarted),
            self.broken[-1:],
            folding.backlog.changes,
            self.ballast,
            self.state == "ready" and not folding.running,
        )

    def status(self, running: list[Running], most_jobs: int, spilling_s: float, now: float) -> Status:
        folding, backlog = self.folding, self.folding.backlog
        # Items that are still running cost at least what they have taken so far.
        so_far_s = sum(task.age_s / length(task.span) for task in running) / len(running) if running else 0.0
        mapping = ranges.union(
            (step.span for step in folding.running.values() if step.kind == "map"),
            (task.span for task in running if task.is_map),
        )
        adds_s = [now - step.began_at for step in folding.running.values() if step.kind == "add"]
        return Status(
            job=self.admit.job,
            serial=self.orders.serial if self.orders else 0,
            clock=now,
            state=self.state,
            pieces=[(span, piece.form) for span, piece in folding.pieces.items()],
            unstarted=backlog.unstarted,
            mapping=ranges.subtract(mapping, ranges.union(task.span for task in running if task.stopping_s >= STOP_S)),
            done=folding.done() if self.admitted else [],
            running=running,
            item_s=max(folding.sizing.item_s, so_far_s),
            quiet_s=now - self.progress_at
            if self.state == "ready" and (running or backlog.unstarted or backlog.queue)
            else 0.0,
            failed=backlog.failed[:MOST_UNACKNOWLEDGED],
            broken=list(self.broken),
            failure=self.failure,
            traffic=self.traffic,
            work=folding.work,
            awaits_items=folding.awaits_items(),
            is_adding=bool(adds_s),
            own_work_s=max([spilling_s, *adds_s]),
            timings=folding.timings,
            since=self.asked_at,
            notes=list(self.notes),
            most_jobs=most_jobs,
            ballast=self.ballast,
        )
