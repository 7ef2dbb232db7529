"""What a driver and a node tell each other about a job.

Both directions state the whole truth and not a change: `Orders` is everything that the driver wants and `Status`
everything that the node has. So either can be repeated, and a broken connection is mended by saying it again.
"""

from typing import Literal

from msgspec import Struct, field

from .form import Form
from .tree import Span

NodeId = str
"""Random for each start of a node, so a restarted node is a new one."""
DriverId = str
JobId = str

DRIVER: NodeId = ""


class Message(Struct, array_like=True, tag=True):
    pass


class Peer(Struct, frozen=True, array_like=True):
    """The other end of a transfer."""

    id: NodeId
    address: str = ""
    via_driver: bool = False


class Admit(Message):
    job: JobId
    count: int
    buffer_sizes: list[int]
    page_items: int
    """Items to a page, or 0 if the items are among the broadcast inputs."""
    page_bytes: int
    private_bytes: int
    """What each worker copies when it loads the job."""
    environment: bytes
    """A worker serves jobs of one driver and one environment."""
    threads: int = 1
    beat_s: float = 0.2
    log_levels: dict[str, int] = field(default_factory=dict)


class Names(Message):
    """The digests of the job's blocks from number `first` on. They come in instalments, as they are computed."""

    job: JobId
    first: int
    digests: bytes


class Flow(Struct, frozen=True, array_like=True):
    """The chunks of a span's value whose number modulo the round's period is a set bit of `phases`."""

    span: Span
    phases: int
    peer: Peer


class Round(Struct, array_like=True):
    """One participant's part in an attempt to combine the pieces into the root."""

    id: int
    chunk_bytes: int
    """0 if values travel whole."""
    period: int
    skip: int
    """How many chunks the driver has from earlier rounds."""
    patience_s: float
    pieces: list[Span] = field(default_factory=list)
    merges: list[Span] = field(default_factory=list)
    inbound: list[Flow] = field(default_factory=list)
    outbound: list[Flow] = field(default_factory=list)


class Orders(Message):
    job: JobId
    serial: int
    wanted: list[Span]
    sources: tuple[Peer, Peer] | None
    last_try: list[Span]
    """Items that have killed two workers, here or elsewhere."""
    round: Round | None


class End(Message):
    job: JobId


class Ping(Message):
    """The driver is alive, and these are all its jobs."""

    jobs: list[JobId]


class Goodbye(Message):
    pass


class TreeTraffic(Struct, array_like=True):
    received: int = 0
    starved_s: float = 0.0
    """Time spent waiting for a source that had nothing to send."""
    done: bool = False
    borrowed: int = 0
    """Bytes that another job with the same input fetched first."""


class Traffic(Struct, array_like=True):
    """Byte counts, kept up to date by whatever moves the bytes."""

    trees: tuple[TreeTraffic, TreeTraffic] = field(default_factory=lambda: (TreeTraffic(), TreeTraffic()))
    model_cached: int = 0
    model_sent: int = 0
    partials_received: int = 0
    partials_sent: int = 0

    @property
    def model_received(self) -> int:
        return self.trees[0].received + self.trees[1].received


class Work(Struct, array_like=True):
    items: int = 0
    busy_s: float = 0.0
    longest_task_s: float = 0.0
    longest_item_s: float = 0.0
    partial_bytes: int = 0
    crashes: int = 0
    peak_memory: int = 0


class Broken(Struct, frozen=True, array_like=True):
    """A transfer from `peer` failed, in a round or (round 0) in the broadcast."""

    serial: int
    peer: NodeId
    round: int
    unreachable: bool


class Failure(Struct, frozen=True, array_like=True):
    kind: Literal["raised", "crashed", "changed", "memory", "broken"]
    """The last two only take this node out of the job. The others end it."""
    text: str = ""
    exception: bytes = b""


class Status(Message):
    job: JobId
    serial: int
    """That of the last orders that the node has seen."""
    clock: float
    state: Literal["asked", "waiting", "fetching", "ready", "failed", "ended"]
    pieces: list[tuple[Span, Form]]
    unstarted: list[Span]
    running: list[tuple[Span, float]]
    """With the seconds for which each has run."""
    item_s: float
    """What an item has lately cost, or 0 if there is no telling yet."""
    quiet_s: float
    """How long the node has had work and finished none."""
    crashing: list[Span]
    """Items that have killed two workers, and wait for the driver's word."""
    broken: list[Broken]
    failure: Failure | None
    traffic: Traffic
    work: Work
    awaits_items: bool = False
    begun_unwanted: list[Span] = field(default_factory=list)
    """The items that it had begun by the time its orders took them away."""


ToNode = Admit | Names | Orders | End | Ping | Goodbye
