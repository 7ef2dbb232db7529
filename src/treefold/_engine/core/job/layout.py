"""Who maps the items that nobody has: at the start, and after a loss."""

import heapq
from dataclasses import dataclass, field
from functools import lru_cache
from math import ceil, inf

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.messages import NodeId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, children, cover, length

CUTS_A_NODE = 16  # in one deal of orphans
MOST_SLACKS = 40  # each is a third of the last
SCATTERING = 0.1
"""The share of a transfer that a round takes longer if every node has one more piece, and not only one node."""


@lru_cache(1 << 14)
def spans_of(items: Span, count: int) -> tuple[Span, ...]:
    return tuple(cover(*items, count))


def count_pieces(items: Ranges, count: int) -> int:
    """Seven eighths of a span are three pieces."""
    return sum(len(spans_of(each, count)) for each in items)


@dataclass(slots=True)
class Load:
    """A node's outlook."""

    node: NodeId
    slots: float
    """How many of the job's items it runs at once. On a node that is shared, that may be under one."""
    unit_s: float
    """What one of its workers takes for a unit of cost."""
    unstarted: Ranges = field(default_factory=list)
    items: int = 0
    cost: float = 0.0
    """Those two are of the items that it has yet to begin."""
    free_in_s: float = 0.0
    """What is left of its running tasks, over all its slots."""
    slots_free_in_s: list[float] = field(default_factory=list)
    """The same for each slot, in order, if it has a whole number of them."""
    longest_s: float = 0.0
    """What is left of its longest running item, if that is known."""
    doubt_s: float = 0.0
    """By how much its finish may be misjudged."""
    unsent: Ranges = field(default_factory=list)
    """The items of the pieces that it will have to send."""
    pieces: int = 0
    can_take: bool = True
    reliefs: int = 0
    """How often it has had items and not run them. It may look idle for just that reason."""
    rack: str = ""
    least_items: int = 1
    """No span is cut shorter for it."""

    def finish_s(self, items: int = 0, work_s: float = 0.0) -> float:
        """When it would be done, with so many more items that take one worker so long."""
        if not (items := items + self.items):
            return self.free_in_s
        item_s = (self.cost * self.unit_s + work_s) / items
        if not (free := self.slots_free_in_s):
            return (
                self.free_in_s
                + (ceil(items / self.slots) if self.slots % 1 == 0 else max(items / self.slots, 1)) * item_s
            )
        waves, slot = divmod(items - 1, len(free))
        # A slot that is long busy is passed over for one that has had a further turn.
        finish_s = min(free[slot], free[slot // 2] + item_s) + (waves + 1) * item_s
        return max(finish_s, self.free_in_s + items / self.slots * item_s) if waves else finish_s

    def add(self, items: int, work_s: float) -> None:
        """One more piece."""
        self.items, self.cost, self.pieces = self.items + items, self.cost + work_s / self.unit_s, self.pieces + 1


def balanced_s(loads: list[Load], more_s: float = 0.0) -> float:
    """When all would finish if the work were shared evenly, with more that takes one worker so long."""
    work_s = sum(load.free_in_s * load.slots * load.can_take + load.cost * load.unit_s for load in loads)
    return (work_s + more_s) / sum(load.slots for load in loads)


def one_span_each(costs: Costs, slots: dict[NodeId, float]) -> dict[NodeId, Span]:
    """At most one span a node, in the nodes' order, but that larger nodes get the costlier spans.

    The costliest span is halved for as long as a node has none, unless its halves would not fill a node's workers.
    Of equal spans, those halved lie far apart, so that each rack gets its part of the short ones.
    """
    fill, spans = min(slots.values()), list[Span]()
    halvable = [(0.0, 0, (0, costs.count))]
    while halvable and len(halvable) + len(spans) < len(slots):
        span = heapq.heappop(halvable)[2]
        if length(span) <= max(fill, 1) or length(children(span)[0]) < fill:
            spans.append(span)
            continue
        for half in children(span):
            heapq.heappush(halvable, (-costs.roughly(half), int(f"{half[0]:064b}"[::-1], 2), half))
    spans = sorted([*spans, *(span for _, _, span in halvable)])
    nodes = sorted(slots, key=slots.__getitem__, reverse=True)
    is_alike = slots[nodes[0]] < 2 * slots[nodes[-1]]
    if is_alike:  # nodes without a span are spread over the racks too
        nodes = list(slots)
        return {nodes[at * len(nodes) // len(spans)]: span for at, span in enumerate(spans)}
    return dict(zip(nodes, sorted(spans, key=costs.roughly, reverse=True), strict=False))


def spread(
    orphans: Ranges, costs: Costs, loads: list[Load], unit_s: float, piece_s: float, slack: float = 0.0
) -> dict[NodeId, list[Span]]:
    """Share out items that nobody has, in spans so long that shorter ones would cost the round more than they save.

    `unit_s` is what they are thought to take, where their costs are not known, and `piece_s` the price of a piece.
    Up to the share `slack` of the time that is left may stay uneven, for later moves that know more.
    """
    work_s = costs.total(orphans) * unit_s
    even_s = max(balanced_s(loads, work_s), _soonest_s(loads, work_s))
    slack_s = 2 * work_s / min(load.slots for load in loads)
    least_slack_s = min(max(work_s / ranges.size(orphans), piece_s / 16, slack * even_s), slack_s)
    # A node that has finished the items next to them can take them all, and the round then has no further piece.
    idle = (load for load in loads if not load.finish_s())
    neighbours = [load for load in idle if _pieces_with(load, orphans, costs.count) <= load.pieces]
    deals = [_deal(orphans, costs, [load], unit_s, inf, piece_s) for load in neighbours]
    while slack_s >= least_slack_s and len(deals) < len(neighbours) + MOST_SLACKS:
        slack_s /= 3
        deals.append(_deal(orphans, costs, loads, unit_s, even_s + slack_s, piece_s))

    def total_s(deal: tuple[float, dict[NodeId, list[Span]]]) -> float:
        finish_s, shares = deal
        pieces = [_pieces_with(load, shares.get(load.node, []), costs.count) for load in loads]
        return max(finish_s, even_s) + piece_s * (max(pieces) + SCATTERING * sum(pieces) / len(pieces))

    return min(deals, key=total_s)[1]


def _pieces_with(load: Load, items: list[Span], count: int) -> int:
    """Siblings on one node are one piece to the round."""
    if not items:
        return load.pieces
    return load.pieces + count_pieces(ranges.union(load.unsent, items), count) - count_pieces(load.unsent, count)


def _soonest_s(loads: list[Load], work_s: float) -> float:
    """When the nodes that are first free could have done so much more. No span would fit under an earlier limit."""
    soonest_s, slots = inf, 0.0
    for busy_s, more_slots in sorted(
        (load.free_in_s + load.cost * load.unit_s / load.slots, load.slots) for load in loads
    ):
        work_s, slots = work_s + busy_s * more_slots, slots + more_slots
        soonest_s = min(soonest_s, work_s / slots)
    return soonest_s


def _deal(
    orphans: Ranges, costs: Costs, loads: list[Load], unit_s: float, limit_s: float, piece_s: float
) -> tuple[float, dict[NodeId, list[Span]]]:
    """The costliest span goes to the node that is first free, or is halved if it would not be done there in time.

    A node that seems very slow would have every span cut to its size. So once the cuts are used up, it is passed over.
    """
    spans = [(-costs.of(span), span) for each in orphans for span in spans_of(each, costs.count)]
    queue = [(load.finish_s(), load.pieces, at, 0, 0.0) for at, load in enumerate(loads)]
    heapq.heapify(spans)
    heapq.heapify(queue)
    last_s, shares, cuts = 0.0, dict[NodeId, list[Span]](), CUTS_A_NODE * (len(loads) + 1)
    passed_over: set[int] = set()
    while spans:
        span = heapq.heappop(spans)[1]
        _, pieces, at, items, work_s = queue[0]
        load = loads[at]
        items, work_s = items + length(span), work_s + costs.of(span) * (load.unit_s if costs.is_known else unit_s)
        finish_s = load.finish_s(items, work_s)
        is_too_long = finish_s > limit_s and length(span) > max(load.slots_free_in_s.count(0) or load.slots, 1)
        is_too_long = is_too_long and costs.in_items(span) > load.least_items
        if is_too_long and cuts:
            cuts -= 1
            for half in children(span):
                heapq.heappush(spans, (-costs.of(half), half))
            continue
        if is_too_long and at not in passed_over:
            passed_over.add(at)
            heapq.heapreplace(queue, (finish_s, *queue[0][1:]))
            heapq.heappush(spans, (-costs.of(span), span))
            continue
        shares.setdefault(load.node, []).append(span)
        last_s = max(last_s, finish_s)
        heapq.heapreplace(queue, (finish_s + piece_s * len(shares[load.node]), pieces + 1, at, items, work_s))
    return last_s, shares
