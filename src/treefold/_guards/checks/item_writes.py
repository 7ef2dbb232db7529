"""Finds what `fn` has changed in its items. The caller judges that, since only it knows what other items hold."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from treefold._guards.checks.task import CheckedTask
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.items import LoadedPage
from treefold._shipping.loading.loaded import LoadedJob, arrays_at
from treefold._shipping.pack import questions
from treefold._shipping.pack.arrays import extent_of
from treefold._shipping.pack.contents import Containers, Contents
from treefold._shipping.pack.lazy_fields import LazyFields
from treefold._shipping.pack.packet import Page, beside_in
from treefold._shipping.pack.snapshot import Snapshot
from treefold._shipping.pack.variables import Mark, take_marks
from treefold._system.libc import same_bytes
from treefold._values.arrays import Array
from treefold._values.sameness import are_same


class ItemWrites:
    def __init__(self, job: LoadedJob) -> None:
        self._job = job
        self.turn_to(None)

    def turn_to(self, page: LoadedPage | None) -> None:
        self._page, is_checked = page, self._job.manifest.check_fn
        self._recurring = _own_to_watch(page.recurring, page.regions) if page else {}
        self._writes = _PageWrites(page.sent, page.regions) if page and page.sent.homes and is_checked else None
        self.files = arrays_at(page.sent.packet.files, page.regions) if page else []
        """The page's memory that is a file's in the caller."""
        self.overlaps = arrays_at(page.sent.packet.overlapping, page.regions) if page else []
        """The memory that several of its items share."""
        if page and self.overlaps and is_checked:
            self.overlaps = _shared_among(page.items, self.overlaps, self._job.primed)

    @around_users_code
    def checking(self, task: CheckedTask, *, ends_the_page: bool) -> Iterator[None]:
        job, page, watched, parts = self._job, self._page, self._recurring, self._job.part_count
        if ends_the_page:
            self._page, self._recurring = None, {}
        items = task.items if job.manifest.check_fn and isinstance(task.items, list | tuple) else ()
        task.suspicions.append(lambda: bool(self._writes or job.part_count > parts))
        if page and page.sent.is_unshared and parts <= max(page.sent.parts, len(job.manifest.parts)):
            yield
            changed = self._changes_since_loading(page, task) if items and job.part_count > parts else []
        else:
            containers = Containers(items, job.own_ids())
            contents, shared = Contents(containers), _SharedParts(containers, watched)
            task.suspicions.append(lambda: bool(contents.changes() or shared.changes()))
            yield
            changed = contents.changes() + shared.changes()
        if changed:
            job.ask(questions.Changed(task.span, changed))
        if task.page and self._writes and (places := self._writes.new(task.page)):
            job.ask(questions.Wrote(task.span[0] // job.manifest.page_items, places))

    def _changes_since_loading(self, page: LoadedPage, task: CheckedTask) -> list[int]:
        """For items that were not watched. A global that `fn` has fetched meanwhile may be the list of them."""
        start = task.span[0] % self._job.manifest.page_items
        sent = page.load_again()[start : start + len(task.items)]
        return [] if are_same(sent, task.items) else [*range(len(Containers(sent, self._job.own_ids())))]


class _PageWrites:
    def __init__(self, page: Page, regions: list[memoryview]) -> None:
        self._payloads, self._regions = page.packet.regions, regions
        self._homes = np.frombuffer(page.homes, np.int64).reshape(-1, 3)
        self._reported: set[int] = set()

    def new(self, message: memoryview) -> list[int]:
        """The places in `Page.homes` that now differ from the page's `message`, and have not been given before."""
        beside = beside_in(message)
        changed: dict[int, tuple[Array, Array]] = {}
        for number, (payload, region) in enumerate(zip(self._payloads, self._regions, strict=True)):
            now, sent = (
                np.asarray(region),
                np.frombuffer(beside[payload] if isinstance(payload, int) else payload, np.uint8),
            )
            if not same_bytes(now, sent):
                changed[number] = now, sent
        found = [
            place
            for place, (number, offset, nbytes) in enumerate(self._homes.tolist() if changed else ())
            if number in changed
            and place not in self._reported
            and not same_bytes(*(each[offset : offset + nbytes] for each in changed[number]))
        ]
        self._reported.update(found)
        return found


def _own_to_watch(recurring: list[Any], regions: list[memoryview]) -> dict[int, Any]:
    """By id. An array that is not in the page's `regions` came with `fn`, and the check of `fn` covers it."""
    arrays = [*map(np.asarray, regions)] if recurring else []
    return {
        id(each): each
        for each in recurring
        if not isinstance(each, np.ndarray)
        or each.dtype.hasobject
        or (each.flags.writeable and any(np.may_share_memory(each, region) for region in arrays))
    }


class _SharedParts:
    def __init__(self, containers: Containers, watched: dict[int, Any]) -> None:
        self._places = [(~place, id(each)) for place, each in enumerate(containers.opaque) if id(each) in watched]
        self._parts, self._lazy = {key: watched[key] for _, key in self._places}, LazyFields()
        self._marks = self._take(is_first=True)

    def changes(self) -> list[int]:
        """The complements of their places among the opaque objects."""
        marks = self._take(is_first=False)
        return [place for place, key in self._places if marks[key] != self._marks[key]]

    def _take(self, *, is_first: bool) -> dict[int, dict[str, Mark]]:
        with self._lazy.marking(is_first):
            return {key: take_marks([("", part)], lazy=self._lazy) for key, part in self._parts.items()}


def _shared_among(items: Sequence[Any], regions: list[Array], primed: Sequence[Any]) -> list[Array]:
    """Of `regions`, which several arrays use. Those may be one item's own views, or columns that share no byte."""
    regions = sorted(regions, key=extent_of)
    starts, stops = (np.array([extent_of(each)[end] for each in regions]) for end in (0, 1))
    used: dict[int, Array] = {}
    shared = set[int]()
    for item in items:
        own = []
        for array in Snapshot(item, primed).plain_arrays():
            low, _, first = extent_of(array)
            number = int(starts.searchsorted(low, "right")) - 1
            if number >= 0 and low < stops[number] and number not in shared:
                if number not in used:
                    used[number] = np.zeros(stops[number] - starts[number], bool)
                shape, strides = (*array.shape, array.itemsize), (*array.strides, 1)
                own.append((number, np.ndarray(shape, bool, used[number], first - int(starts[number]), strides)))
        shared.update(number for number, its_bytes in own if its_bytes.any())
        for _, its_bytes in own:
            its_bytes[...] = True
        if len(shared) == len(regions):
            break
    return [each for number, each in enumerate(regions) if number in shared or number not in used]
