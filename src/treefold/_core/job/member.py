"""What the driver believes about one node's part in one job."""

from dataclasses import dataclass, field
from typing import Literal

from .. import ranges
from ..form import Form
from ..messages import NodeId, Peer, Round, Status
from ..ranges import Ranges
from ..tree import Span, cover, length
from .layout import Load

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

    def give(self, span: Span) -> None:
        fresh = ranges.subtract([span], ranges.union(self.wanted, self.pieces))
        self.wanted = ranges.union(self.wanted, fresh)
        self.unstarted = ranges.union(self.unstarted, fresh)

    def take(self, items: Ranges) -> None:
        self.wanted = ranges.subtract(self.wanted, items)
        self.unstarted = ranges.subtract(self.unstarted, items)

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
        pieces = sum(1 for items in self.wanted for _ in cover(*items, count))
        return Load(self.id, self.slots, self.unstarted, item_s, free_in_s, pieces, ready and self.role != "slow")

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
