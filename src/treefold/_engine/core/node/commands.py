"""What a node's decisions ask its I/O to do. Stored values (partials and pages of items) are known by number."""

from dataclasses import dataclass
from math import inf
from typing import Literal

from treefold._engine.core.blocks import BlockKey
from treefold._engine.core.messages import Admit, Bequest, DriverId, JobId, Peer, Round, Sources, Status, Traffic
from treefold._engine.core.parcels import Holds, Source
from treefold._engine.core.stand_ins import Makers, StandIns
from treefold._engine.core.tree import Span

ValueId = int
WorkerId = int


@dataclass(frozen=True)
class Task:
    id: ValueId
    """Also the number of its result."""
    job: JobId
    kind: Literal["map", "merge", "add"]
    """An "add" is an elementwise merge of any number of operands. It runs no user code, so it needs no worker."""
    span: Span
    operands: tuple[ValueId, ...]
    """The partials in order, or a map's page of items if it has one."""
    spans: tuple[Span, ...] = ()
    """Those of the partials."""
    into: ValueId | None = None
    """The operand that an add overwrites, if one is dense."""
    most_held_bytes: int = 0
    """What a map's leaves may take while they wait to be folded in one pass."""
    signature: bytes = b""
    """That of an add's operands."""
    output_bytes: int = 0
    """If a map gets the place for its result beforehand, the size that is expected."""
    threads: float = inf
    """The most that share an add."""
    replaced: tuple[Span, ...] = ()
    bad_kinds: tuple[str, ...] = ()
    """See `RetryPlan` for both."""
    doubted: StandIns | None = None
    """If so, the map only calls `fn` for these, until one returns."""
    is_dry: bool = False
    """It is a probe, and may change no file."""
    is_sampled: bool = False
    """Whether an add's sum, if it is sparse, gets a sample in its form."""

    @property
    def is_divisible(self) -> bool:
        return self.kind == "map" and self.span[1] - self.span[0] > 1 and not self.doubted

    def describe(self) -> str:
        start, stop = self.span
        if self.kind != "map":
            return f"the merge of items {start} to {stop - 1}"
        return f"item {start}" if stop - start == 1 else f"the span of items {start} to {stop - 1}"


@dataclass(frozen=True)
class SendStatus:
    driver: DriverId
    status: Status


@dataclass(frozen=True)
class SendBeat:
    driver: DriverId
    job: JobId
    clock: float


@dataclass(frozen=True)
class Open:
    driver: DriverId
    admit: Admit
    traffic: Traffic


@dataclass(frozen=True)
class AddBlocks:
    """These are the job's next blocks. Make room for those that are new, and say when the job has them all."""

    job: JobId
    keys: list[BlockKey]


@dataclass(frozen=True)
class FetchBlocks:
    job: JobId
    sources: Sources
    order: list[int]


@dataclass(frozen=True)
class FetchPage:
    job: JobId
    page: int
    value: ValueId


@dataclass(frozen=True)
class FetchPiece:
    job: JobId
    round: int
    """0 for a copy, of which a job has one at a time."""
    span: Span
    source: Peer
    value: ValueId
    patience_s: float


@dataclass(frozen=True)
class FetchParcels:
    """For no job. Each ends in the store's `stored` or `not_fetched`."""

    driver: DriverId
    sources: list[Source]


@dataclass(frozen=True)
class SendHolds:
    driver: DriverId
    holds: Holds


@dataclass(frozen=True)
class StopCopy:
    job: JobId


@dataclass(frozen=True)
class Prepare:
    """Start this worker, and have it import the job's libraries while the inputs arrive."""

    job: JobId
    worker: WorkerId


@dataclass(frozen=True)
class StartTask:
    """A worker that has not been named before is to be started."""

    task: Task
    worker: WorkerId | None


@dataclass(frozen=True)
class Stop:
    """This worker's items cost more than was foreseen. It is to begin no more of them."""

    task: Task
    worker: WorkerId


@dataclass(frozen=True)
class Place:
    """This worker's result has waited for memory. Ask again where it goes."""

    task: Task
    worker: WorkerId
    nbytes: int


@dataclass(frozen=True)
class EndWorker:
    worker: WorkerId


@dataclass(frozen=True)
class PauseWorker:
    """Freeze it and its programs, or let them go on."""

    worker: WorkerId
    is_paused: bool


@dataclass(frozen=True)
class OfferPieces:
    """Say what the heir answers, or that it does not."""

    job: JobId
    heir: Peer
    bequest: Bequest


@dataclass(frozen=True)
class Join:
    """`value` now stands for these two, which stay where they are until it is discarded."""

    job: JobId
    value: ValueId
    operands: tuple[ValueId, ValueId]
    left_bytes: int


@dataclass(frozen=True)
class Publish:
    """Others may now pull this piece."""

    job: JobId
    span: Span
    value: ValueId
    makers: Makers


@dataclass(frozen=True)
class Withdraw:
    """These pieces are no longer to be had."""

    job: JobId
    spans: list[Span]


@dataclass(frozen=True)
class SetRound:
    """Stop the transfers of any earlier round. If this one is striped, take part in it."""

    job: JobId
    round: Round | None


@dataclass(frozen=True)
class Discard:
    values: list[ValueId]
    blocks: list[BlockKey]


@dataclass(frozen=True)
class Spill:
    """Move these to disk, and say when that is done."""

    values: list[tuple[JobId, ValueId]]
    """With their jobs, or for parcels their drivers."""
    blocks: list[BlockKey]
    job: JobId
    """The one that needs the room."""
    is_last_resort: bool = False
    """No task is running that could give memory back, so a full disk fails that job here."""
    is_optional: bool = False
    """Memory is not short, so a disk that makes no headway counts as one that refuses."""
    is_reversed: bool = False
    """They come back from the disk instead."""


@dataclass(frozen=True)
class Close:
    job: JobId


@dataclass(frozen=True)
class Log:
    """The node is done with a job, whether or not it took it on."""

    job: JobId
    driver: DriverId
    text: str


@dataclass(frozen=True)
class ForgetDriver:
    driver: DriverId
    abandoned: list[tuple[Admit, float]]
    """Its jobs that had not ended, and their ages."""
    keeps_parcels: bool = False
    """Then only its jobs are forgotten, and another of these follows."""


@dataclass(frozen=True)
class ReleaseLive:
    worker: WorkerId
    series: int


@dataclass(frozen=True)
class EndInterpreter:
    """The zygote of a caller's Python, which has no workers."""

    python: str


@dataclass(frozen=True)
class Exit:
    """The node is leaving, and no job needs it any more."""


Command = (
    SendStatus
    | SendBeat
    | Open
    | AddBlocks
    | FetchBlocks
    | FetchPage
    | FetchPiece
    | FetchParcels
    | SendHolds
    | StopCopy
    | OfferPieces
    | Prepare
    | StartTask
    | Stop
    | Place
    | EndWorker
    | PauseWorker
    | ReleaseLive
    | EndInterpreter
    | Join
    | Publish
    | Withdraw
    | SetRound
    | Discard
    | Spill
    | Close
    | Log
    | ForgetDriver
    | Exit
)
