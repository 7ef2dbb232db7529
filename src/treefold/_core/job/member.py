"""What the driver believes about one node's part in one job."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import Literal

from .. import ranges
from ..form import Form
from ..messages import Copy, JobId, NodeId, Orders, Peer, RetryPlan, Round, Running, Sources, Status, Work
from ..node_order import OrderKey, order_key
from ..ranges import Ranges
from ..timings import ACKNOWLEDGE_S, BLOCKED_S, PATIENCE_S
from ..tree import Span
from .costs import Pace
from .standing import TERMS, Cause, Outcome

PADDING = bytes(16 << 10)  # more than a jumbo frame

Doing = Literal["broadcast", "map", "redo", "reduce", "silent"] | None


@dataclass(eq=False)
class Member:
    id: NodeId
    address: str
    slots: int
    joined_at: float
    heard_at: float
    patience_s: float
    rack: str = ""
    causes: dict[Cause, str] = field(default_factory=dict)
    """Its standing, with the details for the report. Only the roster changes it."""
    past_causes: set[Cause] = field(default_factory=set)
    memory: int = 0
    is_newcomer: bool = False
    was_missing: bool = False
    """It was silent before the job began, and has been ever since."""
    is_failing: bool = False
    """Its attempts keep failing, and it is not yet known whether the fault is its own."""
    is_flapping: bool = False
    lapses: int = 0
    recalls: int = 0
    role: Literal["relay", "late", "slow"] = "relay"
    crawl_rate: float = 0.0
    """Bytes a second, if its role is "slow"."""
    status: Status | None = None
    state: str = "asked"
    acknowledged: int = 0
    running: list[Running] = field(default_factory=list)
    """Those three are from its last status. Every decision reads them for every node."""
    pieces: dict[Span, Form] = field(default_factory=dict)
    broken_serial: int = 0
    cut_from: set[NodeId] = field(default_factory=set)

    serial: int = 0
    wanted: Ranges = field(default_factory=list)
    offered: Ranges = field(default_factory=list)
    unstarted: Ranges = field(default_factory=list)
    """Without those that are offered."""
    order: list[Span] = field(default_factory=list)
    spares: list[Span] = field(default_factory=list)
    """Spans that it was given although another node had them first."""
    sources: Sources | None = None
    retry_plan: RetryPlan = field(default_factory=RetryPlan)
    round: Round | None = None
    copy: Copy | None = None
    add: Span | None = None
    inherited: list[Copy] = field(default_factory=list)
    inherited_s: float = 0.0
    """What the pieces that it has inherited took to make."""
    likely_peers: list[Peer] = field(default_factory=list)
    place: float = 0.0
    nodes: int = 1
    owes_echo: bool = False
    in_force: list[tuple[Orders, float]] = field(default_factory=list)
    """The last orders that it has acknowledged and all since, each with when it was sent."""

    itemless_s: float = 0.0
    """The seconds that its slots have been free with no item to begin."""
    timings: list[tuple[int, int, float]] = field(default_factory=list)
    """Those of its last status, without any pause of the node."""
    pause: tuple[float, float] = (0.0, 0.0)
    """The length and the end of the last, by its own clock."""
    pace: Pace = field(default_factory=Pace)
    latest_pace: Pace = field(default_factory=Pace)
    ready_at: float | None = None
    progress_clock: float = 0.0
    """When, by its own clock, it last finished a task or had none to finish."""
    reliefs: int = 0
    """How often it has lost items while it was getting on with none. Those with the fewest are offered items first."""
    steals_from: float = 0.0
    """Having been stolen from, it takes nothing until then, or until it finishes a task."""
    timeline: list[tuple[float, Doing]] = field(default_factory=list)

    @cached_property
    def order_key(self) -> OrderKey:
        return order_key(self.rack, self.address, self.id)

    @property
    def work(self) -> Work:
        return self.status.work if self.status else Work()

    @property
    def cores(self) -> float:
        """How many of the job's items it would run at once, beside its other jobs and in its memory."""
        return min(self.status.cores or self.slots, self.slots) if self.status else self.slots

    @property
    def live(self) -> bool:
        """Whether the job can count on it for now."""
        return not self.causes

    @property
    def holds(self) -> bool:
        """Whether its pieces count."""
        return self.causes.keys() <= {Cause.LEAVING}

    @property
    def worth_s(self) -> float:
        """The workers' time that would be lost with it."""
        return self.work.busy_s + self.inherited_s

    @property
    def answers(self) -> bool:
        return all(TERMS[cause].answers for cause in self.causes)

    @property
    def cause(self) -> Cause | None:
        return min(self.causes, key=lambda cause: cause.value, default=None)

    @property
    def outcome(self) -> Outcome:
        return TERMS[self.cause].outcome if self.cause else "ok"

    @property
    def reason(self) -> str:
        return TERMS[self.cause].note.format(self.causes[self.cause]) if self.cause else ""

    @property
    def awaits_items(self) -> bool:
        return bool(self.status and self.status.awaits_items)

    @property
    def is_doubted(self) -> bool:
        """It keeps the items that it has, but gets more only if no other node can."""
        return self.is_failing or self.is_flapping

    @property
    def quiet_since(self) -> float:
        """A node that reports but takes no orders is as good as silent."""
        for orders, sent_at in self.in_force:
            if orders.serial > self.acknowledged:
                return min(self.heard_at, sent_at + ACKNOWLEDGE_S)
        return self.heard_at

    @property
    def done(self) -> Ranges:
        return self.status.done if self.status else []

    @property
    def mapping(self) -> Ranges:
        return self.status.mapping if self.status else []

    @property
    def is_idle(self) -> bool:
        return not (self.unstarted or self.mapping)

    @property
    def has_free_slot(self) -> bool:
        return len(self.running) < self.slots

    @property
    def longest_running_s(self) -> float:
        return max((task.age_s for task in self.running), default=0.0)

    @property
    def longest_task_s(self) -> float:
        """Of those that it has finished."""
        return self.status.work.longest_task_s if self.status else 0.0

    @property
    def unfinished(self) -> Ranges:
        return ranges.subtract(self.wanted, ranges.union(self.pieces))

    @property
    def outstanding(self) -> Ranges:
        """What it has yet to map."""
        return ranges.subtract(self.wanted, self.done)

    @property
    def may_be_mapping(self) -> Ranges:
        """Now or before it next hears from the driver."""
        wanted = ranges.union(self.wanted, *(orders.wanted for orders, _ in self.in_force))
        plans = (self.retry_plan, *(orders.retry_plan for orders, _ in self.in_force))
        probes = (each.probe.item for each in plans if each.probe)
        return ranges.union(ranges.subtract(wanted, self.done), self.mapping, probes)

    @property
    def stalled_s(self) -> float:
        return self.status.clock - self.progress_clock if self.status else 0.0

    def is_hindered(self, overdue_s: float) -> bool:
        return self.stalled_s >= overdue_s or self.longest_running_s >= overdue_s

    def is_blocked(self, overdue_s: float) -> bool:
        """It has had work for so long and runs none of it, as when other jobs have all its cores or memory."""
        return self.stalled_s >= overdue_s and not any(ranges.contains(self.wanted, task.span) for task in self.running)

    @property
    def is_stuck(self) -> bool:
        """It is held up by a thread or a worker that may never end. One that other jobs hold up will get its turn."""
        if not self.status:
            return False
        could_not_begin = self.reliefs > 0 or self.state == "waiting"
        return self.status.own_work_s >= BLOCKED_S or (could_not_begin and self.status.dying_s >= BLOCKED_S)

    def orders(self, job: JobId, now: float) -> Orders:
        self.serial += 1
        padding = PADDING * self.owes_echo
        orders = Orders(job, self.serial, self.wanted, self.offered, self.sources, self.retry_plan, self.round, padding)
        orders.place, orders.nodes, orders.order = self.place, self.nodes, self.order
        orders.copy, orders.add, orders.likely_peers = self.copy, self.add, self.likely_peers
        orders.inherited, orders.may_leave = self.inherited, Cause.LEFT in self.causes
        orders.stand_ins_heard = self.status.maker if self.status else "", self.work.maps_with_stand_ins
        self.in_force.append((orders, now))
        return orders

    def update(self, status: Status, now: float) -> None:
        earlier, self.status, self.heard_at, self.was_missing = self.status, status, now, False
        self.state, self.acknowledged, self.running = status.state, status.serial, status.running
        self._note_timings(status, earlier.clock if earlier and earlier.running else status.clock)
        if earlier and earlier.state == "ready" and not (earlier.unstarted or self.round):
            self.itemless_s += max(self.slots - len(earlier.running), 0) * (status.clock - earlier.clock)
        if not earlier or earlier.state != "ready" or earlier.work.busy_s != status.work.busy_s:
            self.progress_clock, self.steals_from = status.clock, 0.0
        elif status.own_work_s or not self.unfinished:
            self.progress_clock = status.clock
        while self.in_force and self.in_force[0][0].serial < status.serial:
            del self.in_force[0]
        if status.serial == self.serial:
            self.unstarted = ranges.subtract(ranges.intersect(status.unstarted, self.wanted), self.offered)
        if status.state == "ready" and self.ready_at is None:
            self.ready_at = now

    def _note_timings(self, status: Status, since: float) -> None:
        """A pause would make the next call take the items that it struck for long ones."""
        if status.clock - since > PATIENCE_S:
            self.pause = status.clock - since, status.clock
        pause_s, ended = self.pause
        least_s = pause_s + max(since - ended, 0.0)  # of a task that began before it
        self.timings = status.timings
        if pause_s:
            self.timings = [(start, stop, s - pause_s * (s > least_s)) for start, stop, s in status.timings]

    def give(self, span: Span) -> None:
        fresh = ranges.subtract([span], ranges.union(self.wanted, self.pieces))
        self.wanted = ranges.union(self.wanted, fresh)
        self.unstarted = ranges.union(self.unstarted, fresh)

    def take(self, items: Ranges) -> None:
        self.wanted, self.offered, self.unstarted = (
            ranges.subtract(each, items) for each in (self.wanted, self.offered, self.unstarted)
        )

    def note_activity(self, now: float) -> None:
        doing: Doing = None
        if self.outcome == "lost":
            doing = "silent"
        elif not self.holds or self.state == "ended":
            doing = None
        elif self.state != "ready":
            doing = "broadcast"
        elif self.round:  # it keeps its part in that while it maps a lost node's items
            doing = "redo" if self._are_spares([task for task in self.running if task.is_map]) else "reduce"
        elif self.running:
            doing = "redo" if self._are_spares(self.running) else "map"
        if not self.timeline or self.timeline[-1][1] != doing:
            self.timeline.append((now, doing))

    def _are_spares(self, tasks: list[Running]) -> bool:
        spares = ranges.union(self.spares)
        return bool(tasks) and all(ranges.contains(spares, task.span) for task in tasks)
