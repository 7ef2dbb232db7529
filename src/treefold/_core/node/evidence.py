"""What a node's finished maps show: where `fn` has returned, and which values are `on_error`'s."""

from msgspec.structs import replace

from .. import ranges
from ..form import Form
from ..messages import Orders, Work
from ..stand_ins import StandIns
from ..tree import length
from .steps import Step

MOST_SOUND_RANGES = 8  # a probe needs only one item


class Evidence:
    def __init__(self, maker: str, work: Work) -> None:
        """`maker` is empty for a job without `on_error`."""
        self.maker, self._work = maker, work
        self.unheard: list[StandIns] = []

    def untold(self) -> ranges.Ranges:
        """The maps whose stand-ins the driver is not known to have heard of."""
        return ranges.union(each.span for each in self.unheard)

    def obey(self, orders: Orders) -> None:
        if orders.delivered:  # one of those is a probe's last resort
            self._work.sound = ranges.subtract(self._work.sound, orders.delivered) or self._work.sound[:1]
        maker, heard = orders.stand_ins_heard
        if maker == self.maker:
            del self.unheard[: max(len(self.unheard) - (self._work.maps_with_stand_ins - heard), 0)]

    def mapped(self, step: Step, form: Form, stand_ins: StandIns | None) -> Form:
        """Gives the form that its partial is to have."""
        work, returned, sound = self._work, length(step.span), [step.span]
        if stand_ins:
            items = stand_ins.sound_items()
            returned, sound = len(items), [(item, item + 1) for item in items[:MOST_SOUND_RANGES].tolist()]
        self.returned(step, returned)
        if not step.is_probe:
            work.sound = ranges.union(work.sound, sound)[:MOST_SOUND_RANGES]
        return replace(form, makers=((*step.span, self.maker),)) if self.maker else form

    def returned(self, step: Step, items: int) -> None:
        if items:
            self._work.returned += items
            self._work.last_mapped = max(self._work.last_mapped, step.first_task)

    def count(self, stand_ins: StandIns, mapped: int) -> None:
        self._work.items += mapped
        self.unheard.append(stand_ins)
        self._work.maps_with_stand_ins += 1
