"""Which node sums and stages each box of a result that goes to storage. See `journal/out.md`.

A box is whole units of its target, so each unit has one writer. That pulls what other nodes' pieces have in the box.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from treefold._engine.core.form import Form, remade
from treefold._engine.core.messages import NodeId, Peer
from treefold._engine.core.timings import STILL_S
from treefold._engine.core.tree import Span

BoxId = tuple[int, int]
"""An array's number in the partials, and a box's in that array's grid."""
Touched = Mapping[Span, Mapping[BoxId, int]]
"""About how many bytes each piece has in a box. Where it has no entry, it is zero."""

MOST_LANES, MOST_BOXES_AT_ONCE = 3, 1024
"""Of one node, so that it sums one box while it syncs another; and of all, since each takes a thread of the driver."""
BOX_COPIES, LANE_BYTES = 2, 16 << 20  # the sum and its encoding; and the operands on their way
PART_BYTES = 16 << 20  # of a box, that the caller asks a node for at once
BUFFER_SHARE = 1 / 4  # of a node's memory
NEARLY_MOST = 0.9  # of the bytes; among nodes that have so many, the least busy one writes
MOST_REFUSALS = 3  # in a row
SLOWEST_DISK_RATE = 2e6  # bytes a second, for one box among many
OVERDUE_TIMES = 4  # the longest that a box has taken
MANY_NODES, BYTES_A_NODE = 32, 4 << 20
"""The caller gets and writes so much in the time that a writer takes to dial one node and ask it for each piece."""
CALLERS_SHARE = 1 / 4  # of its memory


class StoringPlan(NamedTuple):
    holders: dict[Span, NodeId]
    forms: dict[Span, Form]
    lanes: dict[NodeId, int]
    reach: Callable[[NodeId, NodeId], Peer]
    """How the first gets to the second."""
    small: frozenset[NodeId] = frozenset()
    """Those with no room to stage a box. The caller fetches their sums part by part."""


class Sources(NamedTuple):
    pieces: list[tuple[Span, NodeId]]
    absent: list[Span]


def is_sooner_striped(result_bytes: int, nodes: int, callers_memory: int) -> bool:
    """Each writer of a box may have to ask every node in turn, while a stripe passes through a few."""
    return nodes >= MANY_NODES and result_bytes <= min(nodes * BYTES_A_NODE, CALLERS_SHARE * callers_memory)


def lane_bytes(box_bytes: int) -> int:
    return BOX_COPIES * box_bytes + min(LANE_BYTES, 8 * box_bytes)


def is_too_small(memory: int, box_bytes: int) -> bool:
    return box_bytes > PART_BYTES and lane_bytes(box_bytes) > memory


def lanes_of(memory: int, box_bytes: int, writers: int) -> int:
    """How many boxes a node has in hand."""
    return max(min(int(memory * BUFFER_SHARE / lane_bytes(box_bytes)), MOST_LANES, MOST_BOXES_AT_ONCE // writers), 1)


class Storing:
    """It outlives a round, since a box stays staged unless a piece that has any of it is made anew."""

    def __init__(self) -> None:
        self.staged: set[BoxId] = set()
        self._forms: dict[Span, Form] = {}
        self._holders: dict[Span, NodeId] = {}
        self._touched: Touched = {}
        self._absent: list[Span] = []
        self._pieces: dict[BoxId, list[Span]] = {}
        self._left: set[BoxId] = set()
        self._queues: dict[NodeId, deque[BoxId]] = {}

    @property
    def is_complete(self) -> bool:
        return not self._left

    def begin(self, plan: StoringPlan, touched: Touched, boxes: Iterable[BoxId]) -> None:
        """A round. `boxes` have to be written even if no piece touches them."""
        holders, forms = plan.holders, plan.forms
        old, new = remade(self._forms, forms) if self._forms else ([], [])
        # An fn that draws unseeded numbers gives other bits each time, and no cell may have another attempt's.
        for earlier, spans in ((self._touched, old), (touched, new)):
            self.staged.difference_update(*(earlier.get(span, ()) for span in spans))
        self._holders, self._forms, self._touched = holders, forms, touched
        self._absent = [span for span, form in forms.items() if form.is_absent]
        self._pieces = {box: [] for box in boxes}
        for span in sorted(touched):
            for box in touched[span]:
                self._pieces.setdefault(box, []).append(span)
        self._left = self._pieces.keys() - self.staged
        writers = [*dict.fromkeys(holders[span] for span in sorted(touched))]
        self._queues = {node: deque() for node in writers}
        for turn, box in enumerate(sorted(self._left, key=lambda box: (len(self._pieces[box]) != 1, box))):
            self._queues[self._writer_of(box, writers[turn % len(writers)])].append(box)

    def _writer_of(self, box: BoxId, otherwise: NodeId) -> NodeId:
        held: dict[NodeId, int] = defaultdict(int)
        for span in self._pieces[box]:
            held[self._holders[span]] += self._touched[span][box]
        least = NEARLY_MOST * max(held.values(), default=0)
        nearest = (node for node, nbytes in held.items() if nbytes >= least)
        return min(nearest, key=lambda node: len(self._queues[node]), default=otherwise)

    def sources(self, box: BoxId) -> Sources:
        return Sources([(span, self._holders[span]) for span in self._pieces[box]], self._absent)

    def take(self, node: NodeId) -> BoxId | None:
        return self._queues[node].popleft() if self._queues[node] else None

    def finished(self, box: BoxId) -> None:
        self._left.remove(box)
        self.staged.add(box)


class Writers:
    """Which nodes stage their own boxes. One whose disk refuses or hangs sends its sums to the caller for a while."""

    def __init__(self, box_bytes: int) -> None:
        self.patience_s = STILL_S + box_bytes / SLOWEST_DISK_RATE
        """For the writing of one box."""
        self._refusals, self._last_at = Counter[NodeId](), dict[NodeId, float]()

    def may_stage(self, node: NodeId, now: float) -> bool:
        """The fault may have been the store's, which the caller alone would take far longer to fill."""
        beyond = self._refusals[node] - MOST_REFUSALS
        return beyond < 0 or now >= self._last_at[node] + self.patience_s * 2**beyond

    def refused(self, node: NodeId, now: float) -> None:
        self._refusals[node] += 1
        self._last_at[node] = now

    def staged(self, node: NodeId, seconds: float) -> None:
        del self._refusals[node]
        self.patience_s = max(self.patience_s, OVERDUE_TIMES * seconds)
