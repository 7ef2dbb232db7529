"""What items are expected to cost, and what they did cost. None of it can change a result."""

from collections.abc import Sequence
from functools import cached_property
from math import exp2, log2
from typing import cast

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, length

MOST_TIMED_BLOCKS = 1 << 22
"""A larger job's times are kept for blocks of items."""
COMPLETE_SHARE = 0.99
LEAST_SPREAD = 0.1  # of the mean; costs that vary less are taken for even
LEAST_SHARE = 1e-3  # of the mean; an item that is said to cost nothing still takes some time
LONG_SHARE = 0.01
LEAD_TIMES = 2  # a long item starts once its node has only so many times its cost left to do, for each worker

Floats = NDArray[np.float64]


def runs(is_in: NDArray[np.bool_]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Where each run of True starts, and where it stops."""
    edges = np.flatnonzero(np.diff(is_in, prepend=False, append=False))
    return edges[::2], edges[1::2]


def _shift(count: int, most_blocks: int) -> int:
    """Blocks have 2 to the power of this many items, but for the last."""
    return ((max(count, 1) - 1) // most_blocks).bit_length()


class _BlockSums:
    """The cost before each index, where each block's items cost a multiple of what `within` says."""

    def __init__(self, before: Floats, factors: Floats, shift: int, within: Sequence[float]) -> None:
        self._before, self._factors = before.data, np.append(factors, 0.0).data
        self._shift, self._within = shift, within

    def __getitem__(self, index: int) -> float:
        block, within = index >> self._shift, self._within
        return self._before[block] + self._factors[block] * (within[index] - within[block << self._shift])


class Costs:
    """The expected costs, in a unit of their own. Without a hint, each item is one unit."""

    def __init__(self, count: int, hint: Floats | None = None) -> None:
        """`hint` has a cost for each item, or that of one item for each block of them."""
        self.count = count
        self.is_known = False
        self.are_seconds = False
        """If so, they were measured in this call, and need no node's pace."""
        self.sums: Sequence[float] = range(count + 1)
        """For each index, the cost of the items before it."""
        self.mean = 1.0
        self._factors, self._shift, self._before = np.ones(1), _shift(count, 1), np.array([0.0, count])
        self._base: Costs | None = None
        """An item costs its block's factor, times what it costs here."""
        if hint is not None and hint.any() and (scaled := hint / hint.max()).std() > LEAST_SPREAD * scaled.mean():
            self._set(scaled, Costs(count))

    def in_seconds(self, units_s: Floats) -> "Costs":
        """Where a unit of these costs takes so long in each block."""
        costs = Costs(self.count)
        costs._set(units_s, self)
        costs.are_seconds = True
        return costs

    def _set(self, factors: Floats, base: "Costs") -> None:
        self._factors, self._shift = np.maximum(factors, LEAST_SHARE * factors.mean()), _shift(self.count, len(factors))
        self.is_known, self._base = True, base if base.is_known else None
        blocks = self._factors * base.by_blocks(self._shift) if self._shift or self._base else self._factors
        self._before = before = np.append(0.0, blocks.cumsum())
        sums = _BlockSums(before, self._factors, self._shift, base.sums) if self._shift else before.data
        self.sums, self.mean = cast("Sequence[float]", sums), float(before[-1]) / self.count

    def by_blocks(self, shift: int) -> Floats:
        """The cost of each. They are no shorter than its own blocks, if it is known."""
        edges = np.append(np.arange(0, self.count, 1 << shift), self.count)
        if not self.is_known:
            return np.diff(edges).astype(np.float64)
        costs: Floats = np.diff(self._before[-(-edges >> self._shift)])
        return costs

    def each(self, items: Span) -> Floats:
        each: Floats = self._factors[np.arange(*items) >> self._shift]
        return each * self._base.each(items) if self._base else each

    def over(self, cost: float, items: Ranges) -> Ranges:
        """Those of the items that cost more."""
        found, shift = list[Span](), self._shift
        for start, stop in items if cost < self._peak else ():
            if (is_over := self._peaks[start >> shift : (stop - 1 >> shift) + 1] > cost).any():
                if self._base:
                    edges = start + np.array(runs(self.each((start, stop)) > cost))
                else:
                    edges = np.clip((start >> shift) + np.array(runs(is_over)) << shift, start, stop)
                found += zip(*edges.tolist(), strict=True)
        return found

    @cached_property
    def _peaks(self) -> Floats:
        """The cost of each block's costliest item."""
        if not (base := self._base):
            return self._factors
        firsts = np.arange(0, len(base._factors), 1 << self._shift - base._shift)
        return self._factors * np.maximum.reduceat(base._factors, firsts)

    @cached_property
    def _peak(self) -> float:
        return float(self._peaks.max())

    def of(self, span: Span) -> float:
        return self.sums[span[1]] - self.sums[span[0]]

    def in_items(self, span: Span) -> float:
        """Its length, or more if they are costly. The least span is so many seconds' work, and may be fewer items."""
        return max(length(span), self.of(span) / self.mean)

    def has_long_items(self, slots: int) -> bool:
        """Whether much of the work is in items so long that one which began last would delay the job."""
        if not self.is_known:
            return False
        total = self.sums[self.count]
        return bool(np.diff(self._before).sum(where=self._peaks > LONG_SHARE * total / slots) > LONG_SHARE * total)

    def roughly(self, span: Span) -> float:
        """In items of the mean cost. It ignores noise, so that each call sends a node the items that it has cached."""
        times_the_mean = self.of(span) / length(span) * self.count / self.sums[self.count]
        return length(span) * exp2(round(2 * log2(times_the_mean)) / 2)

    def total(self, spans: list[Span]) -> float:
        sums = self.sums
        return sum([sums[stop] - sums[start] for start, stop in spans])

    def order(self, items: list[Span], slots: int) -> list[Span]:
        """The order for one node: short ranges first, whose pieces can then travel while it maps the others.

        A long item moves ahead until enough short ones follow it to keep the other workers busy meanwhile.
        """
        items = sorted(items, key=length)
        if not (self.is_known and items):
            return items if len(items) > 1 else []
        index = np.concatenate([np.arange(*span) for span in items])
        cost = np.concatenate([self.each(span) for span in items])
        following = np.minimum(cost, cost.mean())[::-1].cumsum()[::-1]
        lead = LEAD_TIMES * slots * cost
        index = index[np.argsort(-np.maximum(following, lead), kind="stable")]
        breaks = np.flatnonzero(np.diff(index) != 1)
        starts, stops = index[np.append(0, breaks + 1)], index[np.append(breaks, -1)] + 1
        return list(zip(starts.tolist(), stops.tolist(), strict=True))


class Pace:
    """The seconds that one of a node's workers has lately taken for a unit of cost."""

    def __init__(self) -> None:
        self.mapped_s = 0.0
        """In all."""
        self._seconds = self._units = 0.0

    @property
    def unit_s(self) -> float:
        """0 if there is no telling yet."""
        return self._seconds / self._units if self._units else 0.0

    def add(self, units: float, seconds: float, window: float) -> None:
        """`window` is the share of its time so far that counts as lately."""
        self.mapped_s += seconds
        kept = 1 / (1 + seconds / (window * self.mapped_s)) if seconds else 1.0
        self._seconds, self._units = self._seconds * kept + seconds, self._units * kept + units

    def expect(self, unit_s: float, units: float) -> None:
        """Its next items are of another kind. The guess weighs as much as so many units."""
        self._seconds, self._units = unit_s * units, units


class ItemTimes:
    """The seconds that each block of items has taken so far. The items of one task share its time."""

    def __init__(self, count: int, most_blocks: int = MOST_TIMED_BLOCKS, sums: Sequence[float] | None = None) -> None:
        self.count, self.shift = count, _shift(count, most_blocks)
        self.seconds, self.costs = np.zeros((2, -(-count >> self.shift)), np.float32)
        """The second is what the items that are timed were expected to cost by `sums`, or else how many they are."""
        self.timed = 0
        self.total_s = 0.0
        self._sums = range(count + 1) if sums is None else sums

    @property
    def is_complete(self) -> bool:
        """Nearly, since the times in a status that is lost are not told again."""
        return self.timed > COMPLETE_SHARE * self.count

    def add(self, timings: list[tuple[int, int, float]]) -> tuple[float, float]:
        """Returns their expected cost and their seconds."""
        all_seconds, costs = cast("tuple[list[float], list[float]]", (self.seconds.data, self.costs.data))  # quicker
        shift, sums, items, total_cost, total_s = self.shift, self._sums, 0, 0.0, 0.0
        for start, stop, seconds in timings:
            block, cost = start >> shift, sums[stop] - sums[start]
            if blocks := (stop - 1 >> shift) - block:
                self.seconds[block : block + blocks + 1] += seconds / (blocks + 1)
                self.costs[block : block + blocks + 1] += cost / (blocks + 1)
            else:
                all_seconds[block] += seconds
                costs[block] += cost
            items += stop - start
            total_cost += cost
            total_s += seconds
        self.timed, self.total_s = self.timed + items, self.total_s + total_s
        return total_cost, total_s

    def filled(self) -> Floats:
        """The seconds of one item of each block. A block whose time was never heard of gets the mean."""
        each_s = np.full(len(self.seconds), self.total_s / max(self.timed, 1))
        np.divide(self.seconds, self.costs, out=each_s, where=self.seconds > 0)
        return each_s
