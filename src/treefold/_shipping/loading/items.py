"""Gives tasks their items, from the page that a worker has loaded last."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span
from treefold._python.notes import note_place
from treefold._shipping.loading.loaded import LoadedJob
from treefold._shipping.pack.packet import Page
from treefold._shipping.pack.questions import PageOfItems


class LoadedPage(NamedTuple):
    sent: Page
    items: Sequence[Any]
    regions: list[memoryview]
    recurring: list[Any]
    """The arrays and libraries' objects that other items may hold too."""
    load_again: Callable[[], Sequence[Any]]


class Items:
    def __init__(self, job: LoadedJob, turn_to: Callable[[LoadedPage | None], None]) -> None:
        """`turn_to` is shown each new page, and before that told to let go of the last."""
        self._job, self._turn_to = job, turn_to
        self._items: Sequence[Any] = ()
        self._originals: dict[int, Any] = {}
        self.unused: ranges.Ranges = []
        """The items of the page that `fn` has not seen, and so cannot have changed."""

    def take(self, span: Span, message: memoryview | None) -> Sequence[Any]:
        """`message` is their page. With none, one that is needed is fetched."""
        job, (start, stop) = self._job, span
        inline, per_page = job.manifest.inline_items, job.manifest.page_items
        job.folder.ownership.loans.clear()
        if isinstance(inline, range):
            job.local = {}
            return inline[start:stop]
        first = start - start % per_page if per_page else 0
        if not ranges.contains(self.unused, span):
            self._items, self._originals = (), {}
            self._turn_to(None)
            try:
                at_hand, question = inline or message, PageOfItems(start // (per_page or 1))
                self._load(*(question.read(memoryview(at_hand)) if at_hand else job.ask(question)))
            except BaseException as error:
                note_place(error, f"loading item {start} or one near it")
                raise
            self.unused = [(first, first + len(self._items))]
        items, job.local = self._items[start - first : stop - first], self._originals
        self.unused = ranges.subtract(self.unused, [span])
        if not self.unused:
            self._items, self._originals = (), {}
        return items

    def _load(self, page: Page, beside: list[memoryview]) -> None:
        job = self._job
        job.load_later_parts(page.parts)
        job.local, cells = {}, len(job.cells)
        new_loader = functools.partial(job.loader_of, page.packet, beside.__getitem__, beside.__getitem__, job.primed)
        loader, regions = new_loader()
        self._items, (originals, recurring) = loader.load(), loader.load()
        del job.cells[cells:]
        self._originals = {page.renamed.get(key, key): each for key, each in originals.items()}
        self._turn_to(LoadedPage(page, self._items, regions, recurring, lambda: new_loader()[0].load()))
