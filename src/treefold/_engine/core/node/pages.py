"""The pages of a job's items that a node has at hand."""

from collections.abc import Callable, Iterable
from math import inf

from treefold._engine.core.messages import Admit
from treefold._engine.core.node.commands import Command, FetchPage, ValueId
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, floor_power_of_two

PAGES_AHEAD_BYTES = 64 << 20
MOST_PAGE_FETCHES, EMPTY_PAGES_A_SLOT = 4, 8
LARGE_INPUTS_BYTES = 4 << 20
"""Pages wait for larger inputs, with which they share the driver's link. For smaller ones a round trip costs more."""


class Pages:
    def __init__(self, admit: Admit, slots: int, spare_bytes: int, ledger: Ledger, commands: list[Command]) -> None:
        self._admit, self._ledger, self._commands = admit, ledger, commands
        room = min(spare_bytes, max(PAGES_AHEAD_BYTES, slots * admit.page_bytes))
        self._most_ahead = min(max(room // max(admit.page_bytes, 1), 1), 2 * slots)
        if admit.has_empty_pages:
            fitting = min(spare_bytes, PAGES_AHEAD_BYTES) // max(admit.page_items * admit.held_bytes, 1)
            self._most_ahead = max(min(fitting, EMPTY_PAGES_A_SLOT * slots), 2 * slots)
        self._values: dict[int, ValueId] = {}
        self.fetching: set[ValueId] = set()
        self.series = ""
        """If the driver has streamed such items before: the name under which their pages are cached."""

    def lacks(self, items: Span) -> bool:
        values = map(self._values.get, self._admit.pages_of(items) if self._admit.page_items else ())
        return any(value is None or value in self.fetching for value in values)

    def most_items(self, first: int) -> float:
        """For a task that begins there."""
        per_page, pages = self._admit.page_items, 1
        while self._admit.has_empty_pages and not self.lacks((item := first + pages * per_page, item + 1)):
            pages += 1
        return floor_power_of_two(pages * per_page) if per_page else inf

    def operands(self, span: Span) -> tuple[ValueId, ...]:
        """The page of a map, if the job has pages."""
        return (self._values[span[0] // self._admit.page_items],) if self._admit.page_items else ()

    def arrived(self) -> list[ValueId]:
        return [value for value in self._values.values() if value not in self.fetching]

    def stream(
        self, queue: Ranges, mapping: Iterable[Span], may_map: bool, room: Callable[[], int], due: Span | None = None
    ) -> None:
        """Keep the pages of the next items at hand, and no others.

        All need `room` but the very next, and those of the items that are `due` together.
        """
        per_page = self._admit.page_items
        if not per_page or not (may_map or sum(self._admit.buffer_sizes) <= LARGE_INPUTS_BYTES):
            return
        ahead: dict[int, None] = {}
        needed = len(self._admit.pages_of(due)) if due else 1
        for items in queue:
            ahead.update(dict.fromkeys(self._admit.pages_of(items)[: max(self._most_ahead, needed) - len(ahead)]))
        in_use = {start // per_page for start, _ in mapping}
        for page, value in list(self._values.items()):
            if page not in ahead and page not in in_use and value not in self.fetching:
                self._let_go(page)
        for place, page in enumerate(ahead):
            if page not in self._values and len(self.fetching) < MOST_PAGE_FETCHES:
                if place >= needed and room() < self._admit.page_bytes:
                    break
                job = self._admit.job  # a cached page is fetched too, but the driver sends it only if it has changed
                value = self._ledger.take_cached(job, self._name(page)) or self._ledger.reserve(
                    job, self._admit.page_bytes
                )
                self._values[page] = value
                self.fetching.add(value)
                self._commands.append(FetchPage(self._admit.job, page, value))

    def _let_go(self, page: int) -> None:
        if self.series:
            self._ledger.cache(self._values.pop(page), self._name(page))
        else:
            self._ledger.discard(self._values.pop(page))

    def _name(self, page: int) -> bytes:
        return f"{self.series} {page}".encode()
