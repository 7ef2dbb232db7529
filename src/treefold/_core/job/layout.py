"""Who maps which items: at the start, after a loss, and when some nodes run late."""

import heapq
from dataclasses import dataclass, field
from functools import lru_cache

from .. import ranges
from ..messages import NodeId
from ..ranges import Ranges
from ..tree import Span, ceil_power_of_two, children, cover, floor_power_of_two, length

LATE_SHARE = 0.05  # how far past the balanced finish a node may run before it loses work
LEAST_GAIN_S = 0.05  # below this, estimates are noise
PIECE_S = 0.25  # or a node that looks a moment freer would be given dozens of short spans, each with its own flows
CROWDING = 0.25  # of a transfer, for each piece beyond a node's first
ROUND_UP = 1.4  # floor_power_of_two(x * ROUND_UP) is the power of two nearest to x


@lru_cache(1 << 14)
def count_spans(items: Span, count: int) -> int:
    return sum(1 for _ in cover(*items, count))


@dataclass
class Load:
    """A node's outlook."""

    node: NodeId
    slots: int
    unstarted: Ranges
    item_s: float
    free_in_s: float
    """Until it could start on more items."""
    pieces: int
    """How many it will hold when it is done."""
    can_take: bool
    wanted: Ranges = field(default_factory=list)

    def finish_s(self, items: int, item_s: float) -> float:
        return self.free_in_s + -(-items // self.slots) * item_s

    def pieces_without(self, span: Span, count: int) -> int:
        """Seven eighths of a span are three pieces."""
        return sum(count_spans(items, count) for items in ranges.subtract(self.wanted, [span]))

    @property
    def eta_s(self) -> float:
        return self.finish_s(ranges.size(self.unstarted), self.item_s)


@dataclass(frozen=True)
class Move:
    span: Span
    victim: NodeId
    thief: NodeId


def one_span_each(count: int, slots: dict[NodeId, int]) -> dict[NodeId, Span]:
    """At most one span a node, as short as will still fill its workers. Larger nodes get the longer spans."""
    fill = min(slots.values())
    width = max(ceil_power_of_two(-(-count // len(slots))), ceil_power_of_two(fill))
    spans = [(start, min(start + width, count)) for start in range(0, count, width)]
    halved = min(len(slots) - len(spans), count // width) if width // 2 >= fill else 0
    spans[:halved] = [half for span in spans[:halved] for half in children(span)]
    longest_first = sorted(spans, key=length, reverse=True)
    return dict(zip(sorted(slots, key=slots.__getitem__, reverse=True), longest_first, strict=False))


def spread(orphans: Ranges, count: int, loads: list[Load]) -> list[tuple[NodeId, Span]]:
    """Share out items that nobody is working on, in spans that fill a node's workers, earliest finisher first."""
    fill = min(load.slots for load in loads)
    width = floor_power_of_two(max(fill, ranges.size(orphans) / len(loads) * ROUND_UP))
    queue = [(load.eta_s + load.pieces * PIECE_S, load.pieces, index) for index, load in enumerate(loads)]
    heapq.heapify(queue)
    given = []
    for span in sorted((s for orphan in orphans for s in cover(*orphan, count, width)), key=length, reverse=True):
        eta_s, pieces, index = queue[0]
        load = loads[index]
        given.append((load.node, span))
        heapq.heapreplace(queue, (eta_s + length(span) * load.item_s / load.slots + PIECE_S, pieces + 1, index))
    return given


def steal(count: int, loads: list[Load], elapsed_s: float, transfer_s: float) -> list[Move]:
    """Let nodes that have run out take spans from the tails of late ones, where that is worth a further partial.

    Late means later than if all the work were shared evenly. Comparing with the job's finish instead would
    never help two nodes that are equally late.
    """
    thieves = [load for load in loads if load.can_take and not load.unstarted]
    thieves.sort(key=lambda load: (load.pieces, load.free_in_s), reverse=True)
    victims = [(-load.eta_s, index) for index, load in enumerate(loads) if load.unstarted]
    heapq.heapify(victims)
    balanced_s = sum(
        (load.free_in_s * load.slots if load.can_take else 0) + ranges.size(load.unstarted) * load.item_s
        for load in loads
    ) / sum(load.slots for load in loads)
    slack_s = LATE_SHARE * (elapsed_s + balanced_s)
    most_pieces = max(load.pieces for load in loads)
    moves = []

    def finish_with(cut: Span, victim: Load, thief: Load) -> float:
        """When the victim's items could all be in the result, if further cuts bring it down to the balance."""
        pieces = max(victim.pieces_without(cut, count), thief.pieces + 1)
        # Nodes send in parallel, so only a new record in pieces lengthens the round by whole transfers.
        transfers = max(pieces - most_pieces, 0) + (pieces - 1) * CROWDING
        return max(thief.finish_s(length(cut), victim.item_s), balanced_s) + transfers * transfer_s

    while thieves and victims:
        victim, thief = loads[victims[0][1]], thieves[-1]
        if victim.eta_s - balanced_s <= max(slack_s, LEAST_GAIN_S):
            break
        thieves.pop()
        excess = (victim.eta_s - balanced_s) / victim.item_s * victim.slots
        room = (balanced_s + slack_s - thief.free_in_s) / victim.item_s * thief.slots
        even_share = floor_power_of_two(min(excess, max(room, thief.slots)))
        cuts = [_tail(victim.unstarted[-1], count, even_share << doublings) for doublings in range(3)]
        finish_s, span = min((finish_with(cut, victim, thief), cut) for cut in cuts)
        if finish_s + LEAST_GAIN_S >= victim.eta_s:
            continue
        moves.append(Move(span, victim.node, thief.node))
        victim.pieces = victim.pieces_without(span, count)
        victim.wanted, victim.unstarted = (ranges.subtract(each, [span]) for each in (victim.wanted, victim.unstarted))
        most_pieces = max(most_pieces, thief.pieces + 1)
        _, index = heapq.heappop(victims)
        if victim.unstarted:
            heapq.heappush(victims, (-victim.eta_s, index))
    return moves


@lru_cache(1 << 14)
def _tail(items: Span, count: int, most: int) -> Span:
    """The longest span of at most `most` items with which a range ends."""
    *_, span = cover(*items, count)
    while length(span) > most:
        span = children(span)[1]
    return span
