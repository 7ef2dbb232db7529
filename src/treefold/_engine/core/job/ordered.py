"""What the driver wants of one node. Planners write it, and then add the node to `Roster.touched`."""

from dataclasses import dataclass, field

from treefold._engine.core.messages import Again, Copy, MergeOrder, Orders, Owner, Peer, RetryPlan, Round, Sources
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span


@dataclass(slots=True)
class Ordered:
    """`Orders` says what the fields mean."""

    serial: int = 0
    wanted: Ranges = field(default_factory=list)
    offered: Ranges = field(default_factory=list)
    order: list[Span] = field(default_factory=list)
    sources: Sources | None = None
    block_order: list[int] = field(default_factory=list)
    maps_early: bool = False
    python: str = ""
    retry_plan: RetryPlan = field(default_factory=RetryPlan)
    round: Round | None = None
    add: Span | None = None
    copies: list[Copy] = field(default_factory=list)
    likely_peers: list[Peer] = field(default_factory=list)
    place: float = 0.0
    nodes: int = 1
    cluster_nodes: int = 0
    delivered: Ranges = field(default_factory=list)
    heirs: list[Peer] = field(default_factory=list)
    piece_items: int = 0
    surplus: list[Span] = field(default_factory=list)
    merge: MergeOrder | None = None
    unattended: Ranges = field(default_factory=list)
    again: Again = field(default_factory=Again)
    owners: list[Owner] = field(default_factory=list)
    owes_echo: bool = False
    in_force: list[tuple[Orders, float]] = field(default_factory=list)
    """The last orders that it has acknowledged and all since, each with when it was sent."""
