"""What a node's finished maps show: where `fn` has returned, and which values are `on_error`'s."""

from collections import deque
from collections.abc import Iterable
from itertools import pairwise
from math import inf

from msgspec.structs import replace

from treefold._engine.core import ranges
from treefold._engine.core.form import Effects, Form
from treefold._engine.core.messages import Orders, Probe, Work
from treefold._engine.core.node.steps import Step
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.timings import MOST_SKIPPED_S, SKIPPED_S
from treefold._engine.core.tree import Span, length

MOST_SOUND_RANGES = 8  # a probe needs only one item
MOST_WRITTEN_RANGES = 32  # Every status has them.
MOST_REMEMBERED = 256  # of the failed maps and items
_CANNOT_REPEAT = ("raised FileExistsError", "raised FileNotFoundError")


class Evidence:
    def __init__(self, maker: str, work: Work) -> None:
        """`maker` is empty for a job without `on_error`."""
        self.maker, self._work = maker, work
        self.unheard: list[StandIns] = []
        self._usual_effects = 0
        """By the last probe's orders."""
        self._may_come_again = deque[Span](maxlen=MOST_REMEMBERED)
        """The maps in which `fn` has both returned and failed."""
        self._skipped = 0
        """The number of the last task whose items may only have found their own output."""
        self._failed: set[int] = set()
        """The items that have failed since `fn` last did its work."""
        self._failing_since = inf
        self._items_errors: set[str] = set()

    def untold(self) -> ranges.Ranges:
        """The maps whose stand-ins the driver is not known to have heard of."""
        return ranges.union(each.span for each in self.unheard)

    def obey(self, orders: Orders) -> None:
        if probe := orders.retry_plan.probe:
            self._usual_effects = probe.effects
        if orders.delivered:  # one of those is a probe's last resort
            self._work.sound = ranges.subtract(self._work.sound, orders.delivered) or self._work.sound[:1]
        maker, heard = orders.stand_ins_heard
        if maker == self.maker:
            del self.unheard[: max(len(self.unheard) - (self._work.maps_with_stand_ins - heard), 0)]

    def mapped(self, step: Step, form: Form, stand_ins: StandIns | None, effects: int) -> Form:
        """Gives the form that its partial is to have."""
        work, returned, sound = self._work, length(step.span), [step.span]
        if stand_ins:
            items = stand_ins.sound_items()
            returned, sound = len(items), [(item, item + 1) for item in items[:MOST_SOUND_RANGES].tolist()]
        if returned and step.is_probe:
            self.returned(step, 1, has_skipped=bool(self._usual_effects & ~effects))
        elif returned:
            is_a_repeat = any(start < step.span[1] and step.span[0] < stop for start, stop in self._may_come_again)
            lacking = work.usual_effects & ~(0 if stand_ins else effects)  # An item that failed may have had them.
            self.returned(step, returned, has_skipped=is_a_repeat and bool(lacking))
            work.first_maps += not is_a_repeat
            for effect in map(int, Effects(effects)) if effects and not is_a_repeat else ():
                work.effects[effect] = work.effects.get(effect, 0) + 1
            work.sound = ranges.union(work.sound, sound)
            del work.sound[MOST_SOUND_RANGES:-1]  # The last will be delivered last.
        if stand_ins and not step.is_probe:
            self._may_come_again += [step.span] * bool(returned)
            self._note_failures(stand_ins.items())
        return replace(form, makers=((*step.span, self.maker),)) if self.maker else form

    def wrote(self, items: ranges.Ranges) -> None:
        written = ranges.union(self._work.written, items)
        while len(written) > MOST_WRITTEN_RANGES:
            gaps = ((left[1], right[0]) for left, right in pairwise(written))
            written = ranges.union(written, [min(gaps, key=length)])
        self._work.written = written

    def failed(self, step: Step, item: int, text: str) -> None:
        self.note_errors([text])
        self._may_come_again += [(step.span[0], item)] * (item > step.span[0])
        self._note_failures([item])

    def note_errors(self, texts: Iterable[str]) -> None:
        self._items_errors.update(start for text in texts for start in _CANNOT_REPEAT if text.startswith(start))

    def _note_failures(self, items: list[int]) -> None:
        self._failed.update(items[: MOST_REMEMBERED - len(self._failed)])

    def has_found_its_output(self, step: Step, failure: str) -> bool:
        """That excuses a probe, unless it could convict a sound item that a failed task has had to map again."""
        was_not_tried = failure.partition(":")[0].endswith(".NoDryRun")
        return was_not_tried or any(map(failure.startswith, {*_CANNOT_REPEAT} - self._items_errors))

    def lacks(self, probe: Probe) -> bool:
        return probe.after >= max(self._work.last_mapped, self._skipped)

    def returned(self, step: Step, items: int, *, has_skipped: bool = False) -> None:
        self._work.returned += items
        if has_skipped:
            self._skipped = max(self._skipped, step.first_task)
        elif items:
            self._work.last_mapped = max(self._work.last_mapped, step.first_task)
            self._failed, self._failing_since = set(), inf

    def count_the_skipped(self, now: float) -> bool:
        """If no other item is left to try, only time tells bad items from an outage. True if it has just passed."""
        if self._failed:
            self._failing_since = min(self._failing_since, now)
        patience_s = min(SKIPPED_S * len(self._failed), MOST_SKIPPED_S)
        if is_due := self._skipped > self._work.last_mapped and now >= min(self._failing_since, now) + patience_s:
            self._work.last_mapped = self._skipped
        return is_due

    def count(self, stand_ins: StandIns, mapped: int) -> None:
        self._work.items += mapped
        self.unheard.append(stand_ins)
        self._work.maps_with_stand_ins += 1
