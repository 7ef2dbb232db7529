"""What a job is to deliver. A plain job has one goal: the value of all its items, for the caller.

Each goal is a subtree, so no choice of goals changes a bit. Items that lie in no goal yet are not mapped.
"""

from bisect import bisect_left, insort
from collections import deque
from collections.abc import Sequence
from itertools import count, dropwhile
from math import inf
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, children, cover, first_span, length, parent


class Verdict(NamedTuple):
    """What a worker needs to make the exception of an item that is at fault."""

    exception: bytes
    """It is empty after a crash."""
    address: str
    text: str


class Agenda(NamedTuple):
    """What a job in sections starts with. More goals can be added as it runs."""

    goals: Sequence[Span] = ()
    done: Sequence[Span] = ()
    """What an earlier run has delivered."""
    sound_item: int | None = None
    """One of those for which `fn` returned. If all other items fail, a probe maps that one."""
    processor: str = ""
    """That of the nodes which mapped those."""
    verdicts: Sequence[tuple[int, Verdict]] = ()
    """The items that it has found at fault. They are not tried again."""
    first_processor: str = ""
    """For a repair, that of the first run. Nodes imitate it if they can, and only otherwise compute as themselves."""

    @classmethod
    def for_the_rest(cls, items: int, done: Ranges) -> "Agenda":
        gaps = ranges.subtract([(0, items)], done)
        return cls([span for gap in gaps for span in cover(*gap, items)], done)


class Goals:
    def __init__(self, items: int, agenda: Agenda | None = None) -> None:
        self.count, self.whole = items, (0, items)
        self.has_sections = agenda is not None
        self.may_deliver = True
        """False while the driver has no room for a further value."""
        self.horizon: float = inf
        """Nor has it room for a goal that starts at this item, or later."""
        self.merging: Span | None = None
        """Delivered items whose values a node is to merge."""
        self._serials = count()
        self.start(agenda or Agenda([self.whole]))

    def start(self, agenda: Agenda) -> None:
        """Or start again."""
        goals, done, sound_item, self.verdicts = agenda.goals, agenda.done, agenda.sound_item, agenda.verdicts
        self.open: dict[Span, None] = {}
        """Those that have yet to be delivered, the oldest first."""
        self.ages: dict[Span, tuple[int, int]] = {}
        """The lower is the older. Of the parts of a goal that was cut, the first items are."""
        self.delivered = self.dealt = self.scope = ranges.union(done)
        """Each includes the one before it. The scope has the items of all goals so far."""
        self.size = ranges.size(self.scope)
        self.undealt: deque[Span] = deque()
        """The items of each goal that no node has been given yet."""
        self.sound: Ranges = [] if sound_item is None else [(sound_item, sound_item + 1)]
        self.needs_more = False
        """The job waits for a further goal, however many are open: `fn` has returned for no item of these."""
        self._in_order: list[Span] = []
        self._behind: tuple[Span | None, Ranges] = None, []
        for goal in goals:
            self.add(goal)

    @property
    def is_plain(self) -> bool:
        return self.whole in self.open

    @property
    def are_all_known(self) -> bool:
        return self.size == self.count

    @property
    def are_met(self) -> bool:
        return self.are_all_known and not self.open

    @property
    def front(self) -> Span:
        """The goal whose items are dealt next."""
        return self.around(self.undealt[0])

    @property
    def behind_the_front(self) -> Ranges:
        """The items of younger goals."""
        if not self.undealt:
            return []
        if self._behind[0] != (front := self.front):
            self._behind = front, ranges.union([*dropwhile(front.__ne__, self.open)][1:])
        return self._behind[1]

    def add(self, span: Span) -> None:
        start, stop = span
        if not 0 <= start < stop <= self.count or first_span(start, stop, self.count, self.count) != span:
            raise ValueError(f"the goal {span} is not a subtree of {self.count} items")
        if ranges.intersect([span], self.scope):
            raise ValueError(f"the goal {span} has items of an earlier one")
        self.open[span], self.ages[span] = None, (next(self._serials), start)
        self._behind = None, []
        self.scope, self.size, self.needs_more = ranges.union(self.scope, [span]), self.size + length(span), False
        self.undealt.append(span)
        insort(self._in_order, span)

    def cut(self, span: Span) -> None:
        """Its halves take its place. If a node has a piece of all of it, that is mapped again."""
        del self.open[span]
        (age, _), at = self.ages.pop(span), bisect_left(self._in_order, span)
        self._in_order[at : at + 1] = halves = children(span)
        for half in halves:
            self.open[half], self.ages[half] = None, (age, half[0])
        self.has_sections = True
        self._sort_by_age()

    def put_last(self, goal: Span) -> None:
        self.ages[goal] = next(self._serials), goal[0]
        self._sort_by_age()

    def _sort_by_age(self) -> None:
        self.open = dict.fromkeys(sorted(self.open, key=self.ages.__getitem__))
        self._behind = None, []
        self._set_dealt(self.dealt)

    def take_back(self, items: Ranges) -> None:
        """They are to be dealt again."""
        self._set_dealt(ranges.subtract(self.dealt, ranges.subtract(items, self.delivered)))

    def count_as_dealt(self, items: Ranges) -> bool:
        """For items that a node has in some other way. False if that is no news."""
        if new := ranges.intersect(ranges.subtract(items, self.dealt), self.scope):
            self._set_dealt(ranges.union(self.dealt, new))
        return bool(new)

    def _set_dealt(self, dealt: Ranges) -> None:
        self.dealt, self.undealt = dealt, deque(ranges.subtract([*self.open], dealt))

    def deal(self, most: int) -> Span:
        """The next span, of at most so many items."""
        start, stop = self.undealt.popleft()
        span = first_span(start, stop, self.count, most)
        if span[1] < stop:
            self.undealt.appendleft((span[1], stop))
        self.dealt = ranges.union(self.dealt, [span])
        return span

    def deliver(self, goal: Span) -> None:
        del self.open[goal], self.ages[goal], self._in_order[bisect_left(self._in_order, goal)]
        self.delivered = ranges.union(self.delivered, [goal])
        self.count_as_dealt([goal])

    def includes(self, span: Span) -> bool:
        """Whether it lies in one open goal. A node that has not heard of a cut may make a piece that does not."""
        return any(start <= span[0] and span[1] <= stop for start, stop in ranges.touching(self._in_order, span))

    def around(self, span: Span) -> Span:
        """The open goal that it lies in."""
        (goal,) = ranges.touching(self._in_order, span)
        return goal

    def touching(self, items: Ranges) -> list[Span]:
        """The open goals that have any of them, in the items' order."""
        return list(dict.fromkeys(goal for each in items for goal in ranges.touching(self._in_order, each)))

    def by_age(self, items: Ranges) -> list[Ranges]:
        """Those of each goal, the oldest first."""
        return [ranges.intersect([goal], items) for goal in sorted(self.touching(items), key=self.ages.__getitem__)]

    def parent(self, span: Span) -> Span | None:
        """Nodes merge nothing above a goal."""
        return None if span in self.open else parent(span, self.count)
