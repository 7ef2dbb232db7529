"""What the items that are left will take, going by their neighbours in this call. It works on blocks of items."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.job.costs import Costs, Floats, ItemTimes, runs
from treefold._engine.core.job.heard import Heard

MOST_BLOCKS = 1 << 16
NEIGHBOURS = 8
"""The fewest items that another is judged by."""
MANY_NEIGHBOURS = 32
"""The mean of so many stands out only if they are alike, so their block needs no other to agree with it."""
LEAST_WAVES = 4
S_PER_BLOCK = 0.5e-6  # between two forecasts, which keeps them to about a tenth of a core at most
LEAST_SPREAD = 0.3  # of the mean; a smaller one may be that of the nodes' speeds, which their paces tell better
SAMPLED_PAIRS = 8192


class Forecast:
    """It corrects the hint, or the lack of one, once the errors of neighbouring blocks have proved alike."""

    def __init__(self, hint: Costs) -> None:
        self.costs = hint
        self.times = ItemTimes(hint.count, MOST_BLOCKS, hint.sums)
        self._hint = hint
        self._neighbours = max(NEIGHBOURS >> self.times.shift, 1)
        self._due_at = float("-inf")

    def update(self, nodes: Iterable[Heard], slots: int, now: float) -> None:
        times, least_gap_s = self.times, S_PER_BLOCK * len(self.times.seconds)
        if times.timed < LEAST_WAVES * slots or times.total_s < slots * 10 * least_gap_s:
            return
        if now >= self._due_at and (self.costs is not self._hint or self._are_neighbours_alike()):
            self.costs, self._due_at = self._hint.in_seconds(self._units_s(nodes)), now + least_gap_s

    def _are_neighbours_alike(self) -> bool:
        seconds, costs = self.times.seconds, self.times.costs
        at = np.arange(0, len(seconds) - 1, len(seconds) // SAMPLED_PAIRS | 1)
        beside = at + (costs[at] < MANY_NEIGHBOURS * self._hint.mean if self.times.shift else 1)
        is_timed = (seconds[at] > 0) & (seconds[beside] > 0)
        left, right = (seconds[each[is_timed]] / costs[each[is_timed]] for each in (at, beside))
        return bool(
            len(left) > NEIGHBOURS and left.std() > LEAST_SPREAD * left.mean() and (left - right).var() < left.var()
        )

    def _ages(self, nodes: Iterable[Heard]) -> Floats:
        """For each block that is being mapped, what a unit of its cost is known to have taken so far."""
        ages, shift = np.zeros(len(self.times.seconds)), self.times.shift
        cells = ages.data
        for heard in nodes:
            for start, stop in heard.mapping:
                ages[start >> shift : (stop - 1 >> shift) + 1] = 1e-9
            for task in heard.running:
                if task.is_map and (unit_s := task.age_s / self._hint.of(task.span)) > cells[task.span[0] >> shift]:
                    ages[task.span[0] >> shift] = unit_s
        return ages

    def _units_s(self, nodes: Iterable[Heard]) -> Floats:
        """For each block, the seconds of a unit of the hint."""
        hint, times, ages = self._hint.by_blocks(self.times.shift), self.times, self._ages(nodes)
        is_timed = times.seconds > 0
        seconds: Floats = hint * np.divide(times.seconds, times.costs, out=np.zeros(len(hint)), where=is_timed)
        usual_unit_s = times.total_s / times.costs.sum()
        is_running = (ages > 0) & ~is_timed
        # Neighbours that are all still running are judged by the oldest, and by those near them that have finished.
        starts, stops = runs(is_running)
        unit_s = _mean(seconds, hint * is_timed, starts - self._neighbours, stops + self._neighbours, usual_unit_s)
        oldest_s = np.maximum.reduceat(ages * is_running, starts) if len(starts) else unit_s
        unit_s += 2 * np.maximum(oldest_s - unit_s, 0)  # what has overrun is likely to go on for as long again
        seconds[is_running] = hint[is_running] * unit_s.repeat(stops - starts)
        is_waiting = ~(is_timed | is_running)
        seconds[is_waiting] = hint[is_waiting] * usual_unit_s
        seconds[is_waiting] = hint[is_waiting] * self._between(_sums(seconds), _sums(hint), is_waiting)
        return seconds / hint

    def _between(self, seconds: Floats, costs: Floats, is_waiting: NDArray[np.bool_]) -> Floats:
        """A block 2n beyond the last one begun is thought to be like the last n. The nearer side weighs more."""
        starts, stops = runs(is_waiting)
        at, start, stop = np.flatnonzero(is_waiting), starts.repeat(stops - starts), stops.repeat(stops - starts)
        total, weights = np.zeros(len(at)), np.zeros(len(at))
        for edge, direction in ((start, -1), (stop, 1)):
            reach = np.maximum(abs(at - edge) // 2, self._neighbours)
            far = np.clip(edge + direction * reach, 0, len(is_waiting))
            is_any = far != edge
            total += (seconds[far] - seconds[edge]) / np.where(is_any, costs[far] - costs[edge], 1) / reach
            weights += is_any / reach
        return total / weights


def _sums(each: Floats) -> Floats:
    return np.append(0.0, each.cumsum())


def _mean(
    seconds: Floats, costs: Floats, starts: NDArray[np.intp], stops: NDArray[np.intp], otherwise: float
) -> Floats:
    """The seconds of a unit of cost, in each of the ranges."""
    starts, stops, all_s, all_costs = np.maximum(starts, 0), np.minimum(stops, len(costs)), _sums(seconds), _sums(costs)
    total_s, cost = all_s[stops] - all_s[starts], all_costs[stops] - all_costs[starts]
    unit_s: Floats = np.divide(total_s, cost, out=np.full(len(starts), otherwise), where=(total_s > 0) & (cost > 0))
    return unit_s
