"""Which node sums and stages each box of a result that goes to storage. See `journal/out.md`.

A box is whole units of its target, so each unit has one writer. That pulls what other nodes' pieces have in the box.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from ..form import Form, remade
from ..messages import NodeId, Peer
from ..timings import STILL_S
from ..tree import Span

BoxId = tuple[int, int]
"""An array's number in the partials, and a box's in that array's grid."""
Touched = Mapping[Span, Mapping[BoxId, int]]
"""About how many bytes each piece has in a box. Where it has no entry, it is zero."""

MOST_LANES, MOST_BOXES_AT_ONCE = 3, 1024
"""Of one node, so that it sums one box while it syncs another; and of all, since each takes a thread of the driver."""
BOX_COPIES, LANE_BYTES = 2, 16 << 20  # the sum and its encoding; and the operands on their way
BUFFER_SHARE = 1 / 4  # of a node's memory
NEARLY_MOST = 0.9  # of the bytes; among nodes that have so many, the least busy one writes
OVERDUE_TIMES = 4  # the longest that a box has taken


class StoringPlan(NamedTuple):
    holders: dict[Span, NodeId]
    forms: dict[Span, Form]
    lanes: dict[NodeId, int]
    reach: Callable[[NodeId, NodeId], Peer]
    """How the first gets to the second."""


class Sources(NamedTuple):
    pieces: list[tuple[Span, NodeId]]
    absent: list[Span]


def lane_bytes(box_bytes: int) -> int:
    return BOX_COPIES * box_bytes + min(LANE_BYTES, 8 * box_bytes)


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
        self._in_hand: dict[NodeId, dict[BoxId, float]] = {}
        self._finished_at: dict[NodeId, float] = {}
        self._longest_s = 0.0

    @property
    def is_complete(self) -> bool:
        return not self._left

    def begin(self, plan: StoringPlan, touched: Touched, boxes: Iterable[BoxId], now: float) -> None:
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
        writers = dict.fromkeys(holders[span] for span in sorted(touched))
        self._queues = {node: deque() for node in writers}
        self._in_hand, self._finished_at = {node: {} for node in writers}, dict.fromkeys(writers, now)
        for turn, box in enumerate(sorted(self._left, key=lambda box: (len(self._pieces[box]) != 1, box))):
            self._queues[self._writer_of(box, [*writers][turn % len(writers)])].append(box)

    def _writer_of(self, box: BoxId, otherwise: NodeId) -> NodeId:
        held: dict[NodeId, int] = defaultdict(int)
        for span in self._pieces[box]:
            held[self._holders[span]] += self._touched[span][box]
        least = NEARLY_MOST * max(held.values(), default=0)
        nearest = (node for node, nbytes in held.items() if nbytes >= least)
        return min(nearest, key=lambda node: len(self._queues[node]), default=otherwise)

    def sources(self, box: BoxId) -> Sources:
        return Sources([(span, self._holders[span]) for span in self._pieces[box]], self._absent)

    def take(self, node: NodeId, now: float) -> BoxId | None:
        """Its own next box, or else one of a node whose disk seems to hang. None if there is none for now."""
        in_hand, queue = self._in_hand[node], self._queues[node]
        while queue and (queue[0] not in self._left or queue[0] in in_hand):
            queue.popleft()
        box = queue.popleft() if queue else self._take_over(node, now)
        if box is not None:
            if not in_hand:
                self._finished_at[node] = now
            in_hand[box] = now
        return box

    def _take_over(self, node: NodeId, now: float) -> BoxId | None:
        """Two attempts at a box are staged apart and have the same bits, so either may count."""
        since = now - max(STILL_S, OVERDUE_TIMES * self._longest_s)
        stuck = {other for other, at in self._finished_at.items() if at < since and self._in_hand[other]}
        if not stuck or node in stuck:
            return None
        tried = Counter(box for other, boxes in self._in_hand.items() if other not in stuck for box in boxes)
        for other in sorted(stuck):
            while self._queues[other]:
                if (box := self._queues[other].pop()) in self._left:
                    return box
            for box in self._in_hand[other]:
                if box in self._left and not tried[box]:
                    return box
        return None

    def finished(self, node: NodeId, box: BoxId, now: float) -> bool:
        """False if another attempt has been quicker."""
        began, self._finished_at[node] = self._in_hand[node].pop(box), now
        if is_first := box in self._left:
            self._longest_s = max(self._longest_s, now - began)
            self._left.remove(box)
            self.staged.add(box)
        return is_first
