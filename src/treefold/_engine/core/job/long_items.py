"""Which long items must begin at once, and where, if the job is not to wait for them at its end."""

import heapq
from collections.abc import Iterator
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.layout import Load, balanced_s, spans_of
from treefold._engine.core.job.stealing import LEAST_GAIN_S, Move
from treefold._engine.core.messages import NodeId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, floor_power_of_two, length

LONG_SHARE = 1 / 5  # of the time that is left
LEAST_TIMES_MEAN = 2
HINT_MARGIN, FORECAST_MARGIN = 1.2, 1.5  # times its expected cost, which an item may turn out to take
CUT_PIECES = 4  # about what a cut from the middle of a span adds, at both nodes


class _Wave(NamedTuple):
    """Long items that one node can begin together."""

    items: Span
    holder: Load
    item_s: float
    begins_in_s: float


def find_long(costs: Costs, loads: list[Load], unit_s: float, piece_s: float) -> dict[NodeId, Ranges]:
    """The unstarted items that should go before all others."""
    long_s = max(LONG_SHARE * balanced_s(loads), LEAST_TIMES_MEAN * costs.mean * unit_s, 2 * CUT_PIECES * piece_s)
    return {load.node: long for load in loads if (long := costs.over(long_s / load.unit_s, load.unstarted))}


def hurry(costs: Costs, loads: list[Load], long: dict[NodeId, Ranges], piece_s: float, slack_s: float) -> list[Move]:
    """Those that would end late where they are go to the nodes that can first begin them, a wave to each.

    A thief would take them only once it had run out. This taker puts its short items off, and those can be stolen.
    """
    price_s = max(CUT_PIECES * piece_s, LEAST_GAIN_S, slack_s)
    in_time_s = max(balanced_s(loads) + price_s, *(load.longest_s for load in loads))
    late = [wave for load in loads for wave in _late_waves(costs, load, long.get(load.node, []), in_time_s)]
    takers = [
        (load.free_in_s + load.finish_s() / 10, at)  # of those that are as soon free, the one with the least to do
        for at, load in enumerate(loads)
        if load.can_take and load.node not in long
    ]
    heapq.heapify(takers)
    moves = []
    for items, holder, _, begins_in_s in sorted(late, key=lambda wave: -wave.item_s):
        if not takers:
            break
        taker = loads[takers[0][1]]
        free = _slots_free_in_s(taker)
        waves, slot = divmod(length(items) - 1, len(free))
        cost = costs.of(items) / length(items)
        gain_s = begins_in_s + cost * holder.unit_s - free[slot] - (waves + 1) * cost * taker.unit_s
        if gain_s > price_s + max(holder.doubt_s, taker.doubt_s):
            heapq.heappop(takers)
            moves += [Move(span, holder.node, taker.node, 0.0, is_urgent=True) for span in spans_of(items, costs.count)]
    return moves


def _late_waves(costs: Costs, load: Load, long: Ranges, in_time_s: float) -> Iterator[_Wave]:
    free = _slots_free_in_s(load) if long else []
    size = floor_power_of_two(len(free))
    for block in (block for start, stop in ranges.union(_aligned(long, size)) for block in range(start, stop, size)):
        for items in ranges.intersect([(block, block + size)], load.unstarted):
            if count := ranges.size(own := ranges.intersect([items], long)):
                item_s = costs.total(own) / count * load.unit_s
                if free[count - 1] + (FORECAST_MARGIN if costs.are_seconds else HINT_MARGIN) * item_s > in_time_s:
                    yield _Wave(items, load, item_s, free[count - 1])
                else:
                    free = sorted(free[count:] + [each + item_s for each in free[:count]])


def _aligned(items: Ranges, size: int) -> Ranges:
    """A whole span is one piece, and a part of it may be many."""
    return [(start - start % size, stop + -stop % size) for start, stop in items]


def _slots_free_in_s(load: Load) -> list[float]:
    return load.slots_free_in_s or [load.free_in_s] * max(int(load.slots), 1)
