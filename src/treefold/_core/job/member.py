"""What the driver believes about one node's part in one job."""

from dataclasses import dataclass, field
from typing import Literal

from .. import ranges
from ..form import Form
from ..messages import NodeId, Peer, Round, Status
from ..ranges import Ranges
from ..tree import Span, length
from .layout import Load, count_spans

PATIENCE_S = 1.5
"""How long a node or a transfer may be silent. It doubles after a false alarm."""
MOST_PATIENCE_S = 30.0

Doing = Literal["broadcast", "map", "redo", "reduce", "silent"] | None


@dataclass
class Member:
    id: NodeId
    address: str
    slots: int
    joined_at: float
    heard_at: float
    patience_s: float
    suspected: bool = False
    gone: bool = False
    sits_out: str = ""
    role: Literal["relay", "late", "slow"] = "relay"
    crawl_rate: float = 0.0
    """Bytes a second, if its role is "slow"."""
    waited: bool = False
    """For memory that other jobs were using."""
    status: Status | None = None
    pieces: dict[Span, Form] = field(default_factory=dict)
    broken_serial: int = 0
    cut_from: set[NodeId] = field(default_factory=set)

    serial: int = 0
    wanted: Ranges = field(default_factory=list)
    unstarted: Ranges = field(default_factory=list)
    spares: list[Span] = field(default_factory=list)
    """Spans that it was given although another node had them first."""
    sources: tuple[Peer, Peer] | None = None
    round: Round | None = None

    ready_at: float | None = None
    progress_clock: float = 0.0
    """When, by its own clock, it last finished a task or had none to finish."""
    steals_from: float = 0.0
    """Having been stolen from, it takes nothing until then, or until it finishes a task."""
    timeline: list[tuple[float, Doing]] = field(default_factory=list)

    @property
    def state(self) -> str:
        return self.status.state if self.status else "asked"

    @property
    def live(self) -> bool:
        """Whether the job can count on it for now."""
        return not (self.suspected or self.gone or self.sits_out) and self.state != "waiting"

    @property
    def running(self) -> list[tuple[Span, float]]:
        return self.status.running if self.status else []

    @property
    def has_free_slot(self) -> bool:
        return len(self.running) < self.slots

    @property
    def longest_running_s(self) -> float:
        return max((age_s for _, age_s in self.running), default=0.0)

    @property
    def longest_task_s(self) -> float:
        """Of those that it has finished."""
        return self.status.work.longest_task_s if self.status else 0.0

    @property
    def unfinished(self) -> Ranges:
        return ranges.subtract(self.wanted, ranges.union(self.pieces))

    @property
    def stalled_s(self) -> float:
        return self.status.clock - self.progress_clock if self.status else 0.0

    def update(self, status: Status, now: float) -> None:
        earlier, self.status, self.heard_at, self.suspected = self.status, status, now, False
        if not earlier or earlier.state != "ready" or earlier.work.busy_s != status.work.busy_s:
            self.progress_clock, self.steals_from = status.clock, 0.0
        elif not self.unfinished:
            self.progress_clock = status.clock
        self.waited |= status.state == "waiting"
        if status.serial == self.serial:
            self.unstarted = status.unstarted
        if status.state == "ready" and self.ready_at is None:
            self.ready_at = now

    def give(self, span: Span) -> None:
        fresh = ranges.subtract([span], ranges.union(self.wanted, self.pieces))
        self.wanted = ranges.union(self.wanted, fresh)
        self.unstarted = ranges.union(self.unstarted, fresh)

    def take(self, items: Ranges) -> None:
        self.wanted = ranges.subtract(self.wanted, items)
        self.unstarted = ranges.subtract(self.unstarted, items)

    def outstanding(self, overdue_s: float) -> Ranges:
        """What it has yet to compute. To take away what only awaits a merge would split its piece for nothing."""
        if self._is_stuck(overdue_s):
            return self.unfinished
        return ranges.intersect(ranges.union(self.unstarted, (span for span, _ in self.running)), self.unfinished)

    def overdue(self, overdue_s: float) -> list[tuple[Span, float]]:
        """Items that others had better try too, and how long they have been waiting."""
        if self._is_stuck(overdue_s):
            return [(items, self.stalled_s) for items in self.unfinished]
        return [(span, s) for span, s in self.running if s >= overdue_s and ranges.contains(self.wanted, span)]

    def is_hindered(self, overdue_s: float) -> bool:
        return self.stalled_s >= overdue_s or self.longest_running_s >= overdue_s

    def _is_stuck(self, overdue_s: float) -> bool:
        """Not if its task may be merely long, or a healthy job would end with more partials."""
        return self.stalled_s >= overdue_s and not any(ranges.contains(self.wanted, span) for span, _ in self.running)

    def load(self, count: int, model_bytes: int, usual_item_s: float, now: float) -> Load:
        status, ready = self.status, self.state == "ready"
        item_s = (status and status.item_s) or usual_item_s
        if status is None or not ready:
            waited_s = now - self.joined_at
            received = status.traffic.model_received if status else 0
            missing = model_bytes - received - (status.traffic.model_cached if status else 0)
            free_in_s = waited_s * missing / received if received else waited_s
        elif status.running:
            # A task that has outrun its estimate is likely to go on for a while yet.
            left_s = sum(max(length(span) * item_s - age_s, age_s / 4) for span, age_s in status.running)
            free_in_s = left_s / self.slots if len(status.running) >= self.slots or self.unstarted else 0
        else:
            free_in_s = status.quiet_s
        pieces = sum(count_spans(items, count) for items in self.wanted)
        # Until it has finished a task, there is no telling when a node whose workers are all busy will be free.
        can_take = ready and now >= self.steals_from and (self.has_free_slot or self.longest_task_s > 0)
        return Load(self.id, self.slots, self.unstarted, item_s, free_in_s, pieces, can_take, self.wanted)

    def note_activity(self, now: float) -> None:
        doing: Doing = None
        if self.suspected or self.gone:
            doing = "silent"
        elif self.sits_out or self.state in ("waiting", "ended"):
            doing = None
        elif self.state != "ready":
            doing = "broadcast"
        elif self.round:
            doing = "reduce"
        elif self.running:
            spares = ranges.union(self.spares)
            doing = "redo" if all(ranges.contains(spares, span) for span, _ in self.running) else "map"
        if not self.timeline or self.timeline[-1][1] != doing:
            self.timeline.append((now, doing))
