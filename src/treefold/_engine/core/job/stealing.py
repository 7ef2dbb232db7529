"""Which spans move from nodes that run late to nodes that have room, where that saves more seconds than it adds."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.layout import Load, balanced_s, count_pieces, spans_of
from treefold._engine.core.messages import NodeId
from treefold._engine.core.tree import Span, children, length

CROWDING = 0.25  # of a transfer, for each piece beyond a node's first
LEAST_GAIN_S = 0.05  # below this, estimates are noise
MOST_SHARE = 2 / 3  # of a victim's items, beyond its excess; to take all would only make the two change places
LATE_SHARE = 0.5  # of the time that is left; a node that is less late loses items only to those that run out
LEAST_SHARE = 1 / 8  # of that time; a smaller move waits until more is known


@dataclass(frozen=True)
class Move:
    span: Span
    victim: NodeId
    thief: NodeId
    unit_s: float
    """What its items are thought to take."""
    is_urgent: bool = False
    """Its items are long, and must begin at once."""


def steal(
    costs: Costs, loads: list[Load], piece_s: float, *, lead_s: float = 0.0, slack_s: float = 0.0, move_s: float = 0.0
) -> Iterator[Move]:
    """Nodes that will run out within `lead_s` take a span each. If that is infinite, all take the long spans that fit.

    Late means later than if all the work were shared evenly. A thief takes the longest span that it has room for,
    even if that is more than the victim's excess. The victim then has room itself, and steals a shorter one in its
    turn. So no node collects more than a few pieces, however few the thieves were at first. `loads` is changed.

    `move_s` is what an item's values take to reach a thief. It maps the first while the others come.
    """
    even_s, record = balanced_s(loads), max(load.pieces for load in loads)
    in_time_s, ahead = even_s + max(piece_s, slack_s, LEAST_GAIN_S), lead_s == inf
    in_time_s = max(in_time_s, *(load.longest_s for load in loads))  # no move shortens a running item
    late_s = max(in_time_s, (1 + LATE_SHARE) * even_s) if ahead else in_time_s
    least_s = LEAST_SHARE * even_s if ahead else 0.0
    thieves: list[tuple[int, int, float, int]] = []
    victims: dict[str, list[tuple[float, int]]] = defaultdict(list)
    """By rack, the latest first."""

    def enter(at: int) -> None:
        load = loads[at]
        if load.unstarted and (finish_s := load.finish_s()) > late_s + load.doubt_s:
            heapq.heappush(victims[load.rack], (even_s - finish_s, at))
        elif load.can_take and (
            load.finish_s() + least_s <= in_time_s if ahead else load.cost * load.unit_s <= lead_s * load.slots
        ):
            heapq.heappush(thieves, (load.reliefs, 0 if ahead else load.pieces, load.finish_s(), at))

    for at in range(len(loads)):
        enter(at)
    while thieves and (latest := min(filter(None, victims.values()), key=lambda heap: heap[0], default=None)):
        thief = loads[thief_at := heapq.heappop(thieves)[-1]]
        near = victims[thief.rack]
        heap = near if near and 2 * near[0][0] <= latest[0][0] else latest  # an uplink is dearer than a node's link
        victim = loads[heap[0][1]]
        unit_s = thief.unit_s if costs.is_known else victim.unit_s
        excess = (victim.finish_s() - even_s) * victim.slots / victim.unit_s
        span = _cut(costs, victim, thief, unit_s, in_time_s + thief.doubt_s, max(excess, MOST_SHARE * victim.cost))
        work_s = costs.of(span) * unit_s
        if ahead and (work_s < least_s * thief.slots or 2 * length(span) <= thief.slots):
            continue
        fetched_s = length(span) * move_s + work_s / length(span) if move_s else 0.0
        gain_s = victim.finish_s() - max(thief.finish_s(length(span), work_s) + move_s, fetched_s, even_s)
        gain_s -= max(LEAST_GAIN_S, slack_s, victim.doubt_s, thief.doubt_s)
        if gain_s <= 0 or not _pays(costs, span, victim, thief, excess, record, gain_s / piece_s):
            continue
        yield Move(span, victim.node, thief.node, unit_s)
        thief.add(length(span), work_s)
        victim.unsent, victim.unstarted = (ranges.subtract(each, [span]) for each in (victim.unsent, victim.unstarted))
        victim.items, victim.cost = victim.items - length(span), victim.cost - costs.of(span)
        victim.pieces, victim.can_take = count_pieces(victim.unsent, costs.count), victim.can_take and ahead
        record = max(record, thief.pieces)
        enter(heapq.heappop(heap)[1])
        if ahead and thief.finish_s() < even_s:
            enter(thief_at)


def _cut(costs: Costs, victim: Load, thief: Load, unit_s: float, in_time_s: float, most: float) -> Span:
    """The span for a thief. It may always have as many items as it can begin together."""
    limit_s = max(in_time_s, thief.finish_s(1, victim.cost / victim.items * unit_s) + LEAST_GAIN_S)
    room = ((limit_s - min(thief.free_in_s, 0)) * thief.slots - thief.cost * thief.unit_s) / unit_s
    return _tail(
        costs, victim, min(room, most), lambda span: thief.finish_s(length(span), costs.of(span) * unit_s) <= limit_s
    )


def _pays(costs: Costs, cut: Span, victim: Load, thief: Load, excess: float, record: int, gain: float) -> bool:
    """Whether a gain of so many transfers is more than the round would lose. `record` is the most pieces on a node."""

    def transfers(pieces: int) -> float:
        # Nodes send in parallel, so only a new record lengthens the round by whole transfers.
        return max(pieces - record, 0) + CROWDING * (pieces - 1)

    if gain > transfers(record + victim.items.bit_length() + 1):  # whatever the cut; this spares the counting
        return True
    # However large this cut, some node will in the end have lost only the excess, and will be left in more pieces.
    cuts = (cut, _tail(costs, victim, 2 * excess, lambda _: True))
    left = (count_pieces(ranges.subtract(victim.unsent, [each]), costs.count) for each in cuts)
    return gain > transfers(max(*left, thief.pieces + 1))


def _tail(costs: Costs, victim: Load, most: float, fits: Callable[[Span], bool]) -> Span:
    """A span that costs as near to `most` as may be, from the end of one of the victim's ranges.

    It is cut from the shortest span that will do, since each halving leaves the victim one more piece.
    """
    tails: list[Span] = []
    for items in victim.unstarted:
        spans = spans_of(items, costs.count)
        tails += spans[max(range(len(spans)), key=lambda at: (length(spans[at]), at)) :]
    enough = [span for span in reversed(tails) if 2 * costs.of(span) > most]
    span = min(enough, key=costs.of) if enough else max(reversed(tails), key=costs.of)
    while length(span) > 1 and (costs.of(span) > most or not fits(span)):
        left, right = children(span)
        span = right if costs.of(right) >= min(costs.of(left), most) / 2 else left
    return span
