"""Cuts finished subtrees out of goals that losses keep from being complete, so that they go to the driver first.

Such a round waits for no item and has few nodes. But each takes the driver's link for as long as the whole result
would, and the driver has to hold its value.
"""

from treefold._engine.core import ranges
from treefold._engine.core.job.layout import count_pieces, spans_of
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.tree import Span, children, length


class EarlyDelivery:
    def __init__(self, roster: Roster, sections: Sections) -> None:
        self._roster, self._goals, self._sections = roster, roster.goals, sections

    def plan(self, goals: list[Span], least_items: float, most_values: float) -> None:
        """While no round runs. The driver is never left with over `most_values` that it cannot merge."""
        holding, count = self._roster.holding, self._goals.count
        finished = ranges.union(*(member.heard.pieces for member in holding)) if goals else []
        runs = (items for goal in goals for items in ranges.intersect([goal], finished))
        spans = [span for items in runs for span in spans_of(items, count) if length(span) >= least_items]
        for span in sorted(spans, key=length, reverse=True):
            if count_pieces(ranges.union(self._goals.delivered, [span]), count) <= most_values:
                self._cut_out(span)
                return

    def _cut_out(self, span: Span) -> None:
        offcuts = self._sections.offcuts
        while (goal := self._goals.around(span)) != span:
            self._sections.cut(goal)
            offcuts.update(children(goal) if goal in offcuts else [self._goals.around(span)])
