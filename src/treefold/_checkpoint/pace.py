"""What a call has learnt of its speed, from which its next stage is sized. The clock corrects a wrong forecast."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from treefold._checkpoint import overruns
from treefold._checkpoint.overruns import Overrun, begun_items, running_maps
from treefold._checkpoint.sizing import least_items, next_stage, stage_seconds
from treefold._core import ranges
from treefold._core.job.coordinator import Coordinator
from treefold._core.job.costs import Costs, ItemTimes
from treefold._core.tree import Span, children, length

SLOWER_YET = 3  # a stage may be given up before any of its slow items has ended
_LOOKS_REMEMBERED = 120


@dataclass(eq=False)
class Paced:
    span: Span
    overrun: Overrun
    number: int
    """Stages are counted as they begin."""


class _Slowdown(NamedTuple):
    """What a stage that was given up has shown."""

    item: int
    unit_s: float
    """From that item on."""
    most_items: int
    """Fewer than it had, so that no stage is given up twice."""


class SavePace:
    def __init__(self, costs: Costs) -> None:
        self._costs, self._unit_s, self._last_unit_s = costs, 0.0, 0.0
        self._rounds_s = deque([0.0], maxlen=2)
        """One that was long may have met an outage."""
        self._begun = self._first_trusted = 0
        self._slowdown: _Slowdown | None = None
        self._most_at_once = inf
        """The items that have run together since a stage was last given up."""
        self._look_at = 0.0
        self._running_s = deque([0.0], maxlen=_LOOKS_REMEMBERED)
        """At each of the last looks, how long the oldest item had run."""

    def next_stage(self, gap: Span, slots: float, save_s: float, *, is_hurried: bool) -> Paced:
        """The nodes are expected to run `slots` items at once."""
        if (slowdown := self._slowdown) and gap[0] < slowdown.item:
            gap = gap[0], min(gap[1], slowdown.item)
        elif slowdown:
            gap = gap[0], min(gap[1], gap[0] + slowdown.most_items)
            self._unit_s, self._slowdown, self._first_trusted = slowdown.unit_s, None, self._begun
        slots = max(min(slots, self._most_at_once), 1)
        if (longest_s := max(self._running_s)) > overruns.OVERDUE_S:  # A few quick items among long ones are luck.
            self._unit_s = max(self._unit_s, self._last_unit_s / 2)
        self._last_unit_s = self._unit_s
        rate = slots / self._unit_s if self._unit_s else 0.0
        job_s = self._costs.of((0, self._costs.count)) / rate if rate else 0.0
        seconds = stage_seconds(job_s, min(self._rounds_s) + save_s, longest_s, is_hurried=is_hurried)
        item_s = self._unit_s * self._costs.of((gap[0], gap[0] + 1))
        span = next_stage(gap, self._costs.sums, rate * seconds, slots, max(item_s, longest_s))
        self._begun += 1
        return Paced(span, Overrun(self._costs.of(span) / rate if rate else 0.0, seconds), self._begun)

    def note_times(self, stage: Paced, times: ItemTimes) -> None:
        if stage.number > self._first_trusted and 2 * times.timed >= length(stage.span):  # the first are the shortest
            self._unit_s = self._per_unit(times.total_s / times.timed, stage.span)

    def note_round(self, seconds: float) -> None:
        self._rounds_s.append(seconds)

    def first_too_late(self, stages: Sequence[tuple[Paced, Coordinator]], now: float) -> Paced | None:
        """The caller is to give it up."""
        if now < self._look_at:
            return None
        self._look_at = now + overruns.LOOK_S
        at_once = len(tasks := [task for _, job in stages for task in running_maps(job)])
        self._running_s.append(max((task.item_s for task in tasks), default=0.0))
        self._most_at_once = max(self._most_at_once, at_once)
        for stage, job in stages:
            if not stage.overrun.is_too_late(job, at_once):
                continue
            item_s = SLOWER_YET * stage.overrun.item_s
            least = least_items(max(at_once, 1), item_s)
            if (count := length(stage.span)) > max(least, 2 * at_once):  # or shorter ones would be saved no sooner
                reached = ranges.subtract([(0, count)], begun_items(job))[0][0]
                unit_s, half = self._per_unit(item_s, stage.span), length(children(stage.span)[0])
                self._slowdown = _Slowdown(stage.span[0] + reached // least * least, unit_s, half)
                self._most_at_once = at_once
                return stage
        return None

    def _per_unit(self, item_s: float, span: Span) -> float:
        return item_s * length(span) / self._costs.of(span)
