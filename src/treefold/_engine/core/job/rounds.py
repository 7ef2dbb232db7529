"""Plans for combining pieces across nodes. The tree fixes every merge; a plan only says where each happens."""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection
from math import ceil
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.messages import DRIVER, Flow, NodeId, Peer, Round
from treefold._engine.core.tree import Span, ceil_power_of_two, children, floor_power_of_two

LEAST_PERIOD, MOST_PERIOD = 4, 32
LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES, LEAST_CHUNKS = 64 << 10, 1 << 20, 16
MOST_LANES, LANE_BYTES = 4, 8 << 20  # one connection is slower than a fast link
LARGE_CHUNK_BYTES, LEAST_PERIODS_OF_LARGE = 4 << 20, 16  # for a shallow tree, which even those fill soon
LEAST_CHUNK_S, LEAST_PERIODS = 0.002, 4  # on the link; a shorter chunk waits for the GIL instead
SLOW_LINK_RATE = 500e6  # the usual chunks fill such a link, and large ones only start late
BUFFER_CHUNKS, BUFFER_SHARE = 64, 1 / 32  # of a node's memory
LEAST_WEIGHT = 1 / 64  # each chunk costs something, however few of its bytes travel
LEAST_SCALE = 1 / 2  # the driver gets the blank chunks too
MANY_LIGHT, CHUNK_BYTES_FOR_MANY = 128, 256 << 10  # a round of so many light pieces waits for processors, not links
DEEP_PIECES = 256  # so deep a tree takes seconds to fill with the usual chunks (journal/where-the-time-goes.md)
LIGHT_OPERAND, LIGHT_LOAD = 1 / 16, 1 / 2
"""In results. A merge is shared out only beyond either, since that doubles the peers of every merge above it."""
LIGHT_TIMES_MEAN = 2
"""Where all nodes have many light pieces, sharing out their merges would only move load among equals."""

Owners = dict[NodeId, int]
"""Which node has which phases of a value."""


def why_whole(forms: Collection[Form]) -> str:
    """Why these pieces cannot be combined stripe by stripe, or "" if they can."""
    for form in forms:
        if not form.signature:
            return form.why_whole or "op is not known to be elementwise"
    if len({form.signature for form in forms}) > 1:
        return "the partials differ in shape, type or structure"
    return ""


def stripe_bytes(dense_bytes: int, pieces: int, least_memory: int, link_rate: float | None = None) -> int:
    """Enough chunks that filling the pipeline takes a small share of the time."""
    for_one_period, room = dense_bytes / stripe_period(pieces, dense_bytes), least_memory * BUFFER_SHARE
    large = min(for_one_period / LEAST_PERIODS_OF_LARGE, room / BUFFER_CHUNKS, LARGE_CHUNK_BYTES)
    if large >= 2 * MOST_CHUNK_BYTES and not (link_rate and link_rate < SLOW_LINK_RATE):
        return floor_power_of_two(large)
    brief = min((link_rate or 0) * LEAST_CHUNK_S, for_one_period / LEAST_PERIODS, room / LEAST_CHUNKS)
    wanted = dense_bytes / 256
    if link_rate and pieces >= DEEP_PIECES:
        wanted = min(wanted, max(dense_bytes / 1024, CHUNK_BYTES_FOR_MANY))
    return min(max(floor_power_of_two(max(wanted, brief)), LEAST_CHUNK_BYTES), MOST_CHUNK_BYTES)


def stripe_period(pieces: int, chunks: int) -> int:
    return min(MOST_PERIOD, ceil_power_of_two(max(pieces, LEAST_PERIOD)), floor_power_of_two(chunks / 4))


def weight(form: Form) -> float:
    """What a piece takes on the wire, as a share of the result. Its zeros do not travel."""
    return min(max(form.nbytes / form.dense_bytes, LEAST_WEIGHT), 1.0) if form.sparse else 1.0


def scale(forms: Collection[Form]) -> float:
    """A round of these pieces is planned as for so much of the result: twice what they lie within."""
    whole = [(0, max(form.dense_bytes for form in forms) or 1)]
    within = ranges.union(*(ranges.subtract(whole, ranges.union(blank)) for blank in {form.blank for form in forms}))
    return min(max(2 * ranges.size(within) / ranges.size(whole), LEAST_SCALE), 1.0)


def buffer_bytes(part: Round, dense_bytes: int, memory: int) -> int:
    phases = sum(flow.phases.bit_count() for flow in (*part.inbound, *part.outbound))
    most = BUFFER_CHUNKS * max(part.chunk_bytes, MOST_CHUNK_BYTES)
    return min(2 * dense_bytes * phases // part.period, most, int(memory * BUFFER_SHARE))


def plan_gathering(
    holders: dict[Span, NodeId], new_part: Callable[[], Round], peer: Callable[[NodeId, NodeId], Peer]
) -> dict[NodeId, Round]:
    """Every piece goes straight to the driver."""
    parts: dict[NodeId, Round] = defaultdict(new_part)
    for span, node in holders.items():
        parts[node].pieces.append(span)
        parts[node].outbound.append(Flow(span, 1, Peer(DRIVER)))
        parts[DRIVER].inbound.append(Flow(span, 1, peer(DRIVER, node)))
    return dict(parts)


def plan_round(
    goal: Span,
    holders: dict[Span, NodeId],
    new_part: Callable[[], Round],
    peer: Callable[[NodeId, NodeId], Peer],
    stand_ins: dict[NodeId, NodeId],
    forms: dict[Span, Form],
) -> dict[NodeId, Round]:
    """Each participant's part, the driver's too. `holders` tiles the goal; `peer(a, b)` is how a reaches b.

    A merge happens where one of its operands is, so a piece's worth of bytes leaves its node at most once. The chunk's
    phase says which operand. A node in `stand_ins` does no merges: the other operand's node does, or else its stand-in.
    A piece that is not in `forms` is absent.
    """
    planner = _Planner(holders, new_part, peer, stand_ins, forms)
    root = planner.place(goal, None)._replace(blank=())  # the driver counts every chunk
    for node, phases in root.owners.items():
        planner.send(root, phases, node, DRIVER)
    planner.enlarge_chunks()
    return dict(planner.parts)


def with_zeros_for(
    lost: Collection[Span], holders: dict[Span, NodeId], forms: dict[Span, Form]
) -> tuple[dict[Span, NodeId], dict[Span, Form]]:
    """A piece of zeros lies with each lost one's neighbour. It is really added, since -0.0 + 0.0 is not -0.0."""
    holders, forms, node = {**holders}, {**forms}, next(holders[span] for span in forms if span in holders)
    for span, form in forms.items():
        node = holders.setdefault(span, node)
        if span in lost:
            forms[span] = Form(0, dense_bytes=form.dense_bytes, sparse=True, blank=((0, form.dense_bytes),))
    return holders, forms


class _Value(NamedTuple):
    span: Span
    owners: Owners
    weight: float
    blank: tuple[Span, ...] = ()
    absent: tuple[Span, ...] = ()
    """What it has been merged with since it last changed. A value with no owners is absent itself."""


class _Planner:
    def __init__(
        self,
        holders: dict[Span, NodeId],
        new_part: Callable[[], Round],
        peer: Callable[[NodeId, NodeId], Peer],
        stand_ins: dict[NodeId, NodeId],
        forms: dict[Span, Form],
    ) -> None:
        self._holders, self._peer, self._stand_ins, self._forms = holders, peer, stand_ins, forms
        self.parts: dict[NodeId, Round] = defaultdict(new_part)
        self._period = self.parts[DRIVER].period
        self._dense_bytes = max(form.dense_bytes for form in forms.values())
        self._received: dict[NodeId, float] = defaultdict(float)
        self._to_send: dict[NodeId, float] = defaultdict(float)
        """Both are in results. A node sends all its pieces, but for what it merges with its own."""
        self._weights = {span: weight(form) for span, form in forms.items()}
        for span, each in self._weights.items():
            self._to_send[holders[span]] += each
        light = sum(each for each in self._weights.values() if each <= LIGHT_OPERAND)
        self._scale = scale(forms.values())
        self._light_load = max(LIGHT_LOAD * self._scale, LIGHT_TIMES_MEAN * light / len(self._to_send))

    def place(self, span: Span, next_holder: NodeId | None) -> _Value:
        """`next_holder` has the piece that this span's value is merged with next, if that is a piece."""
        if span in self._holders and span not in self._forms:
            return _Value(span, {}, 0.0)
        if span in self._holders:
            self.parts[self._holders[span]].pieces.append(span)
            blank = tuple(ranges.union(self._forms[span].blank))
            return _Value(span, {self._holders[span]: (1 << self._period) - 1}, self._weights[span], blank)
        first, second = children(span)
        left, right = self.place(first, self._holders.get(second)), self.place(second, self._holders.get(first))
        if not (left.owners and right.owners):
            other, absent = (left, second) if left.owners else (right, first)
            return other._replace(absent=(*other.absent, absent))
        owners: Owners = defaultdict(int)
        for left_node, left_phases in left.owners.items():
            for right_node, right_phases in right.owners.items():
                if shared := left_phases & right_phases:
                    rightwards = self._rightwards(shared, left, left_node, right, right_node, next_holder)
                    for phases, node in (
                        (rightwards, self._merger(right_node, left_node)),
                        (shared & ~rightwards, self._merger(left_node, right_node)),
                    ):
                        if phases:
                            self.send(left, phases, left_node, node)
                            self.send(right, phases, right_node, node)
                            owners[node] |= phases
        for node in owners:
            self.parts[node].merges.append(span)
            self.parts[node].absent += (*left.absent, *right.absent)
        blank = tuple(ranges.intersect([*left.blank], [*right.blank])) if left.blank and right.blank else ()
        # Neighbours' Windows overlap, so a sum weighs no more than the bytes that its operands lie within.
        most = max(1 - ranges.size(blank) / self._dense_bytes, left.weight, right.weight) if blank else 1.0
        return _Value(span, owners, min(left.weight + right.weight, most), blank)

    def send(self, value: _Value, phases: int, source: NodeId, target: NodeId) -> None:
        if source != target:
            share = self._share(value, phases)
            self._received[target] += share
            lanes = max(min(ceil(share * MOST_LANES), int(share * self._dense_bytes / LANE_BYTES)), 1)
            self.parts[source].outbound.append(Flow(value.span, phases, Peer(target), lanes, value.blank))
            self.parts[target].inbound.append(Flow(value.span, phases, self._peer(target, source), lanes, value.blank))

    def enlarge_chunks(self) -> None:
        """Each chunk of each flow costs processor time. Where a link has several results to carry, the pipeline need
        not fill as soon: that link is the bottleneck, and it is busy from the start."""
        chunk_bytes = self.parts[DRIVER].chunk_bytes
        results = max(*self._received.values(), *self._to_send.values()) / self._scale
        most = min(self._dense_bytes / max(self._period, LEAST_CHUNKS), MOST_CHUNK_BYTES)
        are_many = sum(each <= LIGHT_OPERAND for each in self._weights.values()) >= MANY_LIGHT
        wanted = max(chunk_bytes * results**2, CHUNK_BYTES_FOR_MANY * are_many)
        for part in self.parts.values():
            part.chunk_bytes = chunk_bytes and max(floor_power_of_two(min(wanted, most)), chunk_bytes)

    def _rightwards(
        self, shared: int, left: _Value, left_node: NodeId, right: _Value, right_node: NodeId, holder: NodeId | None
    ) -> int:
        """Of the phases whose operands these two nodes have, those that the right one merges."""
        if left_node == right_node:
            self._to_send[left_node] -= min(self._share(left, shared), self._share(right, shared))
            return 0

        def busier(rightwards: int) -> float:
            return max(
                self._received[left_node] + self._share(right, shared & ~rightwards),
                self._received[right_node] + self._share(left, rightwards),
            )

        # The next operand's holder need not send that, which pays while it has more to send than to receive.
        if holder in (left_node, right_node):
            moved, kept = (right, left) if holder == left_node else (left, right)
            received = self._received[holder] + self._share(moved, shared)
            if received <= self._to_send[holder] - self._share(kept, shared):
                return shared * (holder == right_node)
        undivided = min((0, shared), key=busier)
        # Halves are better than an even load now, since whoever takes more has more to merge at the next level too.
        operand = left if undivided else right
        is_light = self._share(operand, shared) <= LIGHT_OPERAND and busier(undivided) <= self._light_load
        return undivided if is_light else _every_other(shared) or undivided

    def _merger(self, usual: NodeId, other: NodeId) -> NodeId:
        return self._stand_ins.get(other, other) if usual in self._stand_ins else usual

    def _share(self, value: _Value, phases: int) -> float:
        return value.weight * phases.bit_count() / self._period


@functools.lru_cache(maxsize=4096)
def _every_other(phases: int) -> int:
    return sum([1 << phase for phase in range(phases.bit_length()) if phases >> phase & 1][1::2])
