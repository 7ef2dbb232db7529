"""A node's part in second opinions: its partials whose stand-ins await one, and those that it gives to other nodes."""

from typing import NamedTuple

from treefold._engine.core.messages import Doubt, Opinion, RetryPlan
from treefold._engine.core.node.steps import Partial
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.tree import Span

MOST_IN_A_SEARCH = 64  # each is in every status
MOST_BYTES_IN_A_SEARCH = 64 << 20


class Doubted(NamedTuple):
    """It is merged with nothing, since a merge cannot be undone."""

    doubt: Doubt
    partial: Partial
    stand_ins: StandIns
    """All of them, with those that the driver had ordered."""
    mapped: int
    """The items for which `fn` was called."""


class Doubts:
    def __init__(self, slots: int) -> None:
        self._most = 2 * slots + 2  # Otherwise a node that fails quickly would run through all its items.
        self.held: dict[Span, Doubted] = {}
        self.opinions: dict[int, Opinion] = {}
        self._asked: dict[int, StandIns] = {}
        self._searches = False

    @property
    def are_too_many(self) -> bool:
        searches = self._searches and sum(each.form.nbytes for each in self.partials) < MOST_BYTES_IN_A_SEARCH
        return len(self.held) >= self._most + MOST_IN_A_SEARCH * searches

    @property
    def partials(self) -> list[Partial]:
        return [each.partial for each in self.held.values()]

    def obey(self, plan: RetryPlan) -> list[Doubted]:
        """Gives those that now count."""
        self._asked, self._searches = plan.asked, plan.searches
        self.opinions = {number: opinion for number, opinion in self.opinions.items() if number in plan.asked}
        return [self.held.pop(span) for span, each in list(self.held.items()) if each.doubt.serial in plan.upheld]

    def unanswered(self) -> dict[Span, int]:
        return {items.span: number for number, items in self._asked.items() if number not in self.opinions}

    def answer(self, number: int, raised: StandIns | None, serial: int) -> bool:
        """Whether `fn` has returned. The worker went through the items in order, and stopped there."""
        if number not in self._asked:
            return False
        failed = {*raised.items()} if raised else set()
        item = next((item for item in self._asked[number].items() if item not in failed), None)
        self.opinions[number] = Opinion("raised" if item is None else "returned", item, serial)
        return item is not None
