"""What a driver and a node tell each other about a job.

Both directions state the whole truth and not a change: `Orders` is everything that the driver wants and `Status`
everything that the node has. So either can be repeated, and a broken connection is mended by saying it again.
"""

from typing import Literal, NamedTuple

from msgspec import Struct, field

from treefold._engine.core import ranges
from treefold._engine.core.blocks import UNIT_BYTES
from treefold._engine.core.form import Form
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.tree import Span

NodeId = str
"""Random for each start of a node, so a restarted node is a new one."""
DriverId = str
JobId = str

DRIVER: NodeId = ""
LOST_ITS_CALLER = "lost its caller"
"""The outcome of a job whose driver never said how it ended."""


class Message(Struct, array_like=True, tag=True):
    pass


class Peer(Struct, frozen=True, array_like=True, gc=False):
    """The other end of a transfer."""

    id: NodeId
    address: str = ""
    via_driver: bool = False


Evidence = Literal["none", "modules", "files", "unsaved"]
"""What workers tell of. The last is as "files", for a call that no save is made of."""
"""What workers tell the driver that they have used, for a checkpoint. Files include modules."""


class Link(Struct, frozen=True, array_like=True):
    """One of the `persist` calls that a repair's tasks take their items through."""

    series: int
    buffers: tuple[int, int]
    """Which of the job's are its own."""
    last_to_read: list[int]
    """The earlier links whose values no later one needs."""
    most_items: int
    """Of a task, so that it has one page of them, and their values fit."""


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
    chunk_bytes: int = UNIT_BYTES
    """How much of the inputs a node asks for at a time."""
    user: str = ""
    """A node shares its cores equally among users. If it is empty, the driver is one of its own."""
    variables: bytes = b""
    """The job's environment variables, pickled. A node keeps them only for as long as the job."""
    cluster_nodes: int = 1
    """How many nodes the driver knows, from which a node reckons a user's equal share."""
    item_bytes: int = 0
    """What the caller says that one item needs."""
    gpus: float = 0.0
    """For each worker: a whole number, or a fraction of one."""
    kind: int = 0
    """It is equal for a driver's calls of the same code, whose items are taken to need the same memory."""
    evidence: Evidence = "none"
    name: str = ""
    priority: int = 0
    """A node gives a free core, and its memory, to the highest."""
    has_on_error: bool = False
    python: str = ""
    """The key of the caller's interpreter. A node that was asked for it, and has it, starts workers in it."""
    caller: str = ""
    """It decides where the job's nodes begin. Workers are kept for each caller, so its calls should return to them."""
    items_resumed: int = 0
    """For `treefold status`."""
    streamed: list[int] = field(default_factory=list)
    """The buffers that only streams lie in. The map may begin without them."""
    speculates: bool = False
    """The driver may race any task on any node, so no status is a summary."""
    sampled_tasks: int = 7
    """How many a summary lists of those that are in no way special."""
    status_s: float = 0.0
    """For so long after a status, a node with no news and plenty to do may send a `Beat` instead."""
    in_order: bool = False
    """It is an `imap`, so an item's exception does not end the map of earlier items."""
    keeps: int = 0
    """It is a `persist`, or its repair, and this is its series."""
    reads: list[int] = field(default_factory=list)
    """The series whose values are its items. It then has pages, which take no bytes unless the caller adds items."""
    links: list[Link] = field(default_factory=list)
    """For a repair of several. Their plain items come as answers."""
    values_an_item: int = 1
    held_bytes: int = 0
    """What those take for an item, on average, or else those that its own are likely to be zipped with."""
    box_bytes: int = 0
    """The most that a box takes, if the result goes to storage. Otherwise 0."""
    rebalance: bool = True
    earlier_jobs: tuple[JobId, ...] = ()
    """Those of killed runs with the same checkpoint, whose workers may only be paused."""
    samples: dict[int, list[bytes]] = field(default_factory=dict)
    """By large buffer: digests of a few stretches, which do not depend on its array's alignment."""
    live: dict[int, tuple[int, int]] = field(default_factory=dict)
    """The live series that it reads, each with the blocks of its recipe. Workers keep those mapped."""
    builds: bool = False
    """It only builds live values."""
    has_state: bool = False
    """Its items are known to have some in workers, so statuses list every map in `mapped`."""
    ranks: int = 0
    """If not 0, a worker is an MPI job. `threads`, `private_bytes` and `item_bytes` are then those of all its ranks."""
    small_blocks: dict[int, bytes] = field(default_factory=dict)
    """By number: those that the last call of its kind did not have. They spare a lone node a request."""
    addresses: list[int] = field(default_factory=list)
    """For a caller's private node, which can read its memory: each block's, or 0."""

    @property
    def stores(self) -> bool:
        return self.box_bytes > 0

    @property
    def has_empty_pages(self) -> bool:
        """They only stand for parcels, so a task may have several."""
        return bool(self.reads) and not self.page_bytes

    def pages_of(self, items: Span) -> range:
        return range(items[0] // self.page_items, (items[1] - 1) // self.page_items + 1)

    def values_of(self, items: Span) -> Span:
        return items[0] * self.values_an_item, items[1] * self.values_an_item


class Names(Message):
    """The digests of the job's blocks from number `first` on. They come in instalments, as they are computed."""

    job: JobId
    first: int
    digests: bytes


class Flow(Struct, frozen=True, array_like=True, gc=False):
    """The chunks of a span's value whose number modulo the round's period is a set bit of `phases`."""

    span: Span
    phases: int
    peer: Peer
    lanes: int = 1
    """How many connections take turns with its chunks."""
    blank: tuple[Span, ...] = ()
    """Bytes that are zero in all the span's pieces. Neither end spends any time on a chunk that lies within them."""


class Round(Struct, array_like=True):
    """One participant's part in an attempt to combine one goal's pieces into its value."""

    id: int
    chunk_bytes: int
    """0 if values travel whole."""
    period: int
    kept: list[tuple[int, int]]
    """The result's bytes that the driver has from earlier rounds. Chunks that lie within them do not travel."""
    patience_s: float
    pieces: list[Span] = field(default_factory=list)
    merges: list[Span] = field(default_factory=list)
    inbound: list[Flow] = field(default_factory=list)
    outbound: list[Flow] = field(default_factory=list)
    buffer_bytes: int = 0
    """What the node's own process allocates for it."""
    participant: NodeId = DRIVER
    absent: list[Span] = field(default_factory=list)
    """Spans below its merges that have no value. The merge with one is the other operand, unchanged."""
    goal: Span | None = None
    """None if that is the whole job."""
    stores: bool = False
    """The driver asks for the sum box by box, and no flow travels as such. See `job/storing`."""

    zeros: list[Span] = field(default_factory=list)
    """Lost pieces. They are operands all the same, and are zero in every chunk that travels."""
    awaited: list[tuple[int, int]] = field(default_factory=list)
    """The result's bytes in which any lost piece had a part. If there are any, the round ends without a value."""

    def brings(self, chunk: tuple[int, int]) -> bool:
        """The header comes again with every value, since each piece has a part in it."""
        return not (ranges.touching(self.awaited, chunk) or (chunk[0] and ranges.contains(self.kept, chunk)))

    def concerns(self, span: Span) -> bool:
        return self.goal is None or self.goal[0] <= span[0] < self.goal[1]


class Copy(Struct, frozen=True, array_like=True, gc=False):
    """Another node's piece. This node maps none of its items meanwhile, and merges it as its own if they are wanted."""

    span: Span
    source: Peer
    form: Form
    serial: int
    """It tells a retry from what has failed."""
    patience_s: float


class Bequest(Struct, frozen=True, array_like=True):
    """What a leaving node asks another to fetch, while their driver is silent."""

    copies: list[Copy]
    notes: list[bytes]
    """As in `Status`. The heir passes them on."""
    written: list[Span] = field(default_factory=list)
    """As in `Work`. It passes those on too."""


class MergeOrder(Struct, frozen=True, array_like=True):
    """Fetch these delivered spans' values from the driver, and keep what a worker makes of them for it to pull."""

    serial: int
    span: Span
    operands: list[Span]


class Probe(Struct, frozen=True, array_like=True):
    """Map an item that is known to be sound and drop its value, unless a task numbered above `after` has succeeded."""

    item: Span
    after: int
    effects: int = 0
    """The usual `Effects` of the job's items."""


class Again(Struct, frozen=True, array_like=True):
    """Finished items to map only for what they write, before any others. Their values are dropped."""

    serial: int = 0
    items: list[Span] = field(default_factory=list)


class MappedAgain(Struct, frozen=True, array_like=True):
    """What has come of the `Again` with that serial. After a failure the node maps no more of it."""

    serial: int = 0
    items: list[Span] = field(default_factory=list)
    failure: str = ""
    is_final: bool = False
    """No further attempt would be spared it."""


class Doubt(Struct, frozen=True, array_like=True):
    """`fn` has raised for these items of one map, whose partial does not count yet. See `FailedAttempt`."""

    serial: int
    task: int
    items: StandIns


class Opinion(Struct, frozen=True, array_like=True):
    """What came of trying another node's failed items: all raised, or at `item` `fn` returned or the task broke off."""

    outcome: Literal["raised", "returned", "broke"]
    item: int | None
    serial: int = 0
    """As that of a `FailedAttempt`."""


class RetryPlan(Struct, array_like=True):
    """What a node is to do about attempts that have failed or stalled."""

    acknowledged: int = 0
    """The serial of its last failure that these take into account. Until then it leaves that work alone."""
    retried: list[Span] = field(default_factory=list)
    """Items that go before its others."""
    alone: list[Span] = field(default_factory=list)
    """Last tries after crashes, which must not be the victims of other tasks."""
    only_retried: bool = False
    held: list[Span] = field(default_factory=list)
    """Merges that must not run for now."""
    probe: Probe | None = None
    replaced: list[Span] = field(default_factory=list)
    """All the job's items that are at fault. `on_error` gives their values, and `fn` is not called."""
    asked: dict[int, StandIns] = field(default_factory=dict)
    """Other nodes' doubts, on each of which it is to give an opinion under that number."""
    upheld: list[int] = field(default_factory=list)
    """The serials of its own doubts whose stand-ins count."""
    searches: bool = False
    """Its doubts wait until `fn` has returned somewhere, so it maps on although it holds many."""
    bad_kinds: tuple[str, ...] = ()
    """Of the retried errors for which items were found at fault. These become doubts, so no further item moves."""


class Owner(Struct, frozen=True, array_like=True, gc=False):
    """A worker of this node has these items' state, which another would take so long to build for each."""

    span: Span
    worker: int
    building_s: float


class Mapped(NamedTuple):
    """A map that has built or used state in a worker. `seconds` include `building_s`."""

    span: Span
    worker: int
    seconds: float
    building_s: float


Sources = tuple[Peer | None, Peer | None]
"""Of the inputs, in each tree. With None, that half has to wait."""


class Orders(Message):
    job: JobId
    serial: int
    wanted: list[Span]
    """It stops any task that maps other items, at the end of the item that it is on."""
    offered: list[Span]
    """Wanted items that another node may get. It begins no more of them."""
    sources: Sources | None
    retry_plan: RetryPlan
    round: Round | None
    padding: bytes = b""
    """To be sent back, which shows that full-size packets pass both ways."""
    place: float = 0.0
    """Where this node comes in the user's order of the nodes, from 0 to 1. Crowded nodes admit only low places."""
    nodes: int = 1
    """How many nodes the job has."""
    cluster_nodes: int = 0
    """If not 0, it replaces that of `Admit`, since nodes have come or gone."""
    order: list[Span] = field(default_factory=list)
    """Wanted items go in this order, and those that it leaves out go last."""
    copies: list[Copy] = field(default_factory=list)
    """It fetches them one at a time."""
    add: Span | None = None
    """It has pieces of one signature that tile this span. Their sum is to become a piece too."""
    likely_peers: list[Peer] = field(default_factory=list)
    """It will probably pull from these in the round, each as often as it is listed."""
    may_leave: bool = False
    """The job needs nothing more of it."""
    stand_ins_heard: tuple[str, int] = ("", 0)
    """A maker, and its `maps_with_stand_ins` in a status that has arrived."""
    goals: list[Span] | None = None
    """Those that it has a part in, in order. No task or piece crosses their edges. None: the whole job is one."""
    delivered: list[Span] = field(default_factory=list)
    """It drops all that it has of these items."""
    heirs: tuple[Peer, list[Peer]] | None = None
    """How others reach it, and to which of them it offers its pieces if it has to leave while the driver is silent."""
    piece_items: int = 0
    """If not 0, a partial of so many items becomes a piece, and it merges its pieces as it can."""
    surplus: list[Span] = field(default_factory=list)
    """Pieces to drop, since it has longer ones with their items."""
    merge: MergeOrder | None = None
    unattended: list[Span] = field(default_factory=list)
    """While its driver is silent, these items are wanted too, and go last."""
    heard_clock: float = 0.0
    """The `clock` of the last status that the driver has seen."""
    renews_the_lease: bool = True
    """Not while a node that was away has yet to learn which of its attempts still count."""
    repeats: list[Span] = field(default_factory=list)
    """Another node may have mapped these."""
    block_order: list[int] = field(default_factory=list)
    """That in which it fetches the streams' blocks, after all others."""
    maps_early: bool = False
    """Whether it maps while the streams arrive. If not, it stops any item that waits for them."""
    python: str = ""
    """If set, it replaces that of `Admit`, so that workers compute as the job's kind of node does."""
    allowances_s: tuple[float, float] = (0.0, 0.0)
    """An item that is no longer wanted is killed once it has been idle for the first, or has run for the second."""
    moved: list[Span] = field(default_factory=list)
    """Unwanted items that it stops at once, since another node may be at them."""
    again: Again = field(default_factory=Again)
    items_write: bool | None = None
    """Whether any node has items in `Work.written`. None until a map has returned."""
    owners: list[Owner] = field(default_factory=list)
    """In order. They are hints."""


class End(Message):
    job: JobId
    outcome: str = "ended"
    """For the node's log."""


class Ping(Message):
    """The driver is alive, and these are all its jobs."""

    jobs: list[JobId]
    has_other_nodes: bool = True
    """That answer and are not leaving."""
    heard_clocks: dict[JobId, float] = field(default_factory=dict)
    """As in `Orders`. The node has been sent all orders that follow from what it said then."""


class Goodbye(Message):
    pass


class TreeTraffic(Struct, array_like=True):
    received: int = 0
    starved_s: float = 0.0
    """Time spent waiting for a source that had nothing to send."""
    done: bool = False
    borrowed: int = 0
    """Bytes that another job with the same input fetched first."""
    on_wire: int = 0
    """What the bytes received took on the link, where they may be encoded."""

    def count(self, received: int, on_wire: int) -> None:
        self.received += received
        self.on_wire += on_wire


class Arrived(Struct, array_like=True):
    """What has come from one peer, and for how long some frame of it was on its way."""

    nbytes: int = 0
    seconds: float = 0.0
    until: float = 0.0

    def count(self, nbytes: int, began: float, now: float) -> None:
        self.nbytes += nbytes
        self.seconds += max(now - max(began, self.until), 0.0)
        self.until = now


Arrivals = dict[NodeId, Arrived]


class Traffic(Struct, array_like=True):
    """Byte counts, kept up to date by whatever moves the bytes."""

    trees: tuple[TreeTraffic, TreeTraffic] = field(default_factory=lambda: (TreeTraffic(), TreeTraffic()))
    model_cached: int = 0
    model_sent: int = 0
    model_at_hand: int = 0
    """The part of what it has received that came with `Admit`, or from its caller's memory."""
    partials_received: int = 0
    partials_sent: int = 0
    arrivals: Arrivals = field(default_factory=dict)
    """In the current round."""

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
    dense_bytes: int = 0
    """The largest partial, with its Windows filled in. The result will be no smaller."""
    merges: int = 0
    last_mapped: int = 0
    """The highest number of a map task in which `fn` has returned. A node numbers its tasks as they begin."""
    added_s: float = 0.0
    """The part of `busy_s` that went to the node's own adds, and not to workers."""
    for_memory_s: float = 0.0
    for_items_s: float = 0.0
    for_other_jobs_s: float = 0.0
    """These three are the seconds that its slots have waited while it had items to begin, by cause."""
    has_shared: bool = False
    """The node has run other jobs beside this one."""
    memory_stops: int = 0
    """The tasks that it has stopped because memory ran out."""
    returned: int = 0
    """The items for which `fn` has returned. Only those show that the node can map, and no stand-in does."""
    sound: list[Span] = field(default_factory=list)
    """Some of them."""
    maps_with_stand_ins: int = 0
    for_streams_s: float = 0.0
    """How long its workers have waited for blocks. That is no part of any task's time."""
    spilled_bytes: int = 0
    """What it has put on disk for want of memory."""
    again: MappedAgain = field(default_factory=MappedAgain)
    written: list[Span] = field(default_factory=list)
    """The items of the maps that may have written a file or started a program, and perhaps some between those."""
    first_maps: int = 0
    """The maps in which `fn` has returned, and for no item a second time."""
    effects: dict[int, int] = field(default_factory=dict)
    """How many of those have had each of the `Effects`."""

    @property
    def usual_effects(self) -> int:
        """And not only those of filling a cache."""
        return sum(effect for effect, maps in self.effects.items() if 2 * maps > self.first_maps)


class Running(Struct, frozen=True, array_like=True, gc=False):
    span: Span
    age_s: float
    is_map: bool
    task: int = 0
    """0 if it is not in a worker's hands."""
    item: int | None = None
    item_s: float = 0.0
    """How long it has been on `item`, or in `op` if that is None."""
    idle_s: float = 0.0
    """For how much of that, lately, it has used no processor time and done no I/O."""
    stopping_s: float = 0.0


WorkKind = Literal["item", "merge", "probe", "span"]
"""A "span" has failed outside `fn`, and is mapped in halves until one merge is to blame."""


class FailedAttempt(Struct, frozen=True, array_like=True):
    serial: int
    """Above the numbers of the tasks that had begun when it failed, and below all others."""
    task: int
    span: Span
    work: WorkKind
    kind: Literal["crashed", "raised", "stalled", "too large"]
    text: str
    exception: bytes = b""
    is_outside_fn: bool = False
    """As in `setup` or an import, so it earns no stand-in."""
    is_final: bool = False
    """No further attempt would be spared it. Only a job that is `in_order` outlives such a failure."""


class Cut(Struct, frozen=True, array_like=True):
    """An attempt has ended in mid-item, and may have left a file half written."""

    item: int
    at: float
    hung_at: str = ""
    """A file that it was writing, if it was no longer wanted and then hung."""


class Broken(Struct, frozen=True, array_like=True):
    """A transfer from `peer` failed, in a round or (round 0) in the broadcast."""

    serial: int
    peer: NodeId
    round: int
    unreachable: bool


class Failure(Struct, frozen=True, array_like=True):
    kind: Literal["raised", "changed", "cancelled", "memory", "broken", "other files"]
    """The last three only take this node out of the job. The others end it."""
    text: str = ""
    exception: bytes = b""


State = Literal["asked", "waiting", "admitted", "failed", "ended"]


class Status(Message):
    job: JobId
    serial: int
    """That of the last orders that the node has seen."""
    clock: float
    state: State
    may_map: bool
    """Its workers can begin the job's tasks."""
    has_inputs: bool
    """It has every block, so it fetches no more and can be any node's source."""
    pieces: list[tuple[Span, Form]]
    unstarted: list[Span]
    mapping: list[Span]
    """The items of tasks that have begun and not ended."""
    done: list[Span]
    """The items that it has mapped, whether or not they are in a piece yet."""
    running: list[Running]
    item_s: float
    """What an item has lately cost, or 0 if there is no telling yet."""
    quiet_s: float
    """How long the node has had work and finished none."""
    failed: list[FailedAttempt]
    """Those that the driver has yet to acknowledge."""
    broken: list[Broken]
    failure: Failure | None
    traffic: Traffic
    work: Work
    awaits_items: bool = False
    tiny: list[tuple[Span, bytes]] = field(default_factory=list)
    """The bytes of tiny pieces that are bound for the driver, which saves it a round trip: the root, or `imap`'s."""
    most_jobs: int = 0
    """How many of this driver's jobs it would have at once."""
    padding: bytes = b""
    timings: list[tuple[int, int, float]] = field(default_factory=list)
    """The start, stop and seconds of the maps since the last status. They are hints, and are not said again."""
    notes: list[bytes] = field(default_factory=list)
    """All that its workers have told. A status that shows a piece has those told before the piece was made."""
    cores: float = 0.0
    """How many of the job's tasks it would run at once, if the job had endless items."""
    own_work_s: float = 0.0
    """The age of the oldest add, spill or allocation that the node's own threads are at for this job."""
    joined_round: int = 0
    """The last round whose flows it has started, or 0."""
    since: float = 0.0
    """When it was given the job, by its clock. If it forgets the job and makes a piece again, this tells them apart."""
    lag_s: float = 0.0
    """How late its own event loop has lately been running."""
    failed_at: float = 0.0
    """When an attempt last failed here, by its clock. The driver may hear of that much later."""
    is_leaving: bool = False
    """From now on it begins no item, and takes no other node's piece."""
    dying_s: float = 0.0
    """If all the node's busy workers have been killed and have not exited: for how long."""
    maker: str = ""
    stand_ins: list[StandIns] = field(default_factory=list)
    """Those that the driver has yet to acknowledge."""
    doubts: list[Doubt] = field(default_factory=list)
    """Their items are among `mapping`."""
    is_full_of_doubts: bool = False
    """It begins none of its items until some are settled."""
    opinions: dict[int, Opinion] = field(default_factory=dict)
    merged: int = 0
    """The serial of the `MergeOrder` whose value it has."""
    unattended: list[Span] = field(default_factory=list)
    """The items that it takes for wanted, beyond its orders, until the driver has seen this."""
    asked_blocks: list[tuple[int, int]] = field(default_factory=list)
    """While it fetches: the ranges of blocks that its workers have read from streams, or are waiting for."""
    unlisted_tasks: int = 0
    """If there are any, the last of `running` are a sample. See `summary`."""
    unlisted_items: int = 0
    """How many of `mapping` are in fact done."""
    crowd: float = 0.0
    """How many users' shares it has to serve, for each of its cores."""
    cuts: list[Cut] = field(default_factory=list)
    """Until the driver has seen them, or the node has mapped their items after all."""
    awaits_a_lease: bool = False
    """Any orders renew it."""
    mapped: list[Mapped] = field(default_factory=list)
    """As `timings`."""


class Beat(Message):
    """The node is mapping as its last status foresaw."""

    job: JobId
    clock: float
    lag_s: float = 0.0


ToNode = Admit | Names | Orders | End | Ping | Goodbye
