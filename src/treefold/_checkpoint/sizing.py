"""Which items the next stage has. A kill loses the stages that are running, and each stage costs a round and a save."""

from bisect import bisect_right
from collections.abc import Sequence

from treefold._core.tree import Span, first_span, floor_power_of_two, length
from treefold._ops.trial import TRIAL_ITEMS

LONGEST_S = 25.0
"""A kill loses one stage, with what the next has done while that was finished and saved."""
SHORTEST_S, LEAST_STAGES = 0.5, 16
SAVES_A_STAGE = 3
"""A stage takes so many times as long as the last round and save, so that those never queue up."""


def stage_seconds(job_s: float, saving_s: float, longest_item_s: float, *, is_hurried: bool) -> float:
    """`job_s` is the whole job's expected time. It `is_hurried` once a time limit is near.

    The longest item may be the last to begin, so it shortens the stage.
    """
    most_s = LONGEST_S - min(longest_item_s, LONGEST_S) / 2
    return max(0 if is_hurried else min(job_s / LEAST_STAGES, most_s), SHORTEST_S, SAVES_A_STAGE * saving_s)


def least_items(slots: float, item_s: float) -> int:
    """No more than can run at once, but all those of a trial of `op` unless they would take too long."""
    return max(floor_power_of_two(slots), TRIAL_ITEMS if TRIAL_ITEMS * item_s <= slots * LONGEST_S else 1)


def next_stage(gap: Span, sums: Sequence[float], cost: float, slots: float, item_s: float = 0.0) -> Span:
    """The first stage of the items of `gap`. `sums[i]` is the cost of the items before i, and it may have `cost`."""
    start, count = gap[0], len(sums) - 1
    most = bisect_right(sums, sums[start] + cost) - 1 - start
    return first_span(start, gap[1], count, max(most, least_items(slots, item_s)))


def second_half(gap: Span) -> Span:
    """About so. It begins where a long span can."""
    step = max(floor_power_of_two(length(gap) / 4), TRIAL_ITEMS)
    middle = (gap[0] + length(gap) // 2) // step * step
    return max(middle, gap[0]), gap[1]
