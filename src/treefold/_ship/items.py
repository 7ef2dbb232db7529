"""Cuts the items into pages."""

import functools
import itertools
import operator
import statistics
import sys
from collections.abc import Sequence
from typing import Any

import numpy as np

from treefold._core.tree import floor_power_of_two
from treefold._errors import InputChanged, NotSerializable
from treefold._fold.objects import is_tensor
from treefold._fold.ownership import ONE_HOLDER
from treefold._ship.arrays import Layout
from treefold._ship.code import ItemPickler, Part, Shipment
from treefold._ship.common import Common, partner_of
from treefold._ship.copies import Copies
from treefold._ship.left_behind import Culprit, culprits, refusal
from treefold._ship.libraries import pandas_managers, shared_blocks, with_shared_blocks
from treefold._ship.overlaps import Overlaps, find_overlaps
from treefold._ship.packet import Packet, join
from treefold._ship.pickling import Call, dump
from treefold._ship.reach import Reach
from treefold._values.arrays import Array
from treefold._values.garbage import no_collections

PAGE_BYTES = 1 << 20
_MOST_PAGE_BYTES = 8 << 20
_RECORD_BYTES = 1024
_PAGES_A_WORKER = 4
_ALL_WORKERS_PAGE_BYTES = 256 << 20
_PAGES_IN_MEMORY = 128
_LIGHT_PAGE_SHARE = 1 / 8
_MOST_INLINE_ITEMS = 1024
_MOST_INLINE_BYTES = 16 << 10
_LEAST_KEPT_BYTES, _MOST_KEPT_BYTES, _KEPT_BYTES_AN_ITEM = 32 << 20, 256 << 20, 128
"""Pickles are kept if they take about as much room as the smallest objects do. Others are made again to be sent."""
_MANY_PAGES = 1024
_SMALL_PAGE_BYTES = 64 << 10
_ODD_PAGE_BYTES = 16 << 20
_SAMPLES = 9
_PLACE_BYTES = 64


class _PagePickler(ItemPickler):
    def write(self, value: Any) -> None:
        self.dump(value)
        noted = self.noted.copy()
        self.managers = pandas_managers(noted.values())
        blocks = shared_blocks(self.managers)
        self.dump(Call(with_shared_blocks, noted, blocks) if blocks else noted)


class Pages:
    """Every item is pickled once at the start, to learn its size and what it refers to."""

    def __init__(
        self,
        items: Sequence[Any],
        shipment: Shipment,
        common: Common,
        workers: int,
        memory: int,
        snapshot: bool,
    ) -> None:
        self._items, self._shipment, self._common, self._snapshot = items, shipment, common, snapshot
        self._memory, self._sent = memory, shipment.sent
        self._aliases = True
        self.overlaps: Overlaps | None = None
        self._kept: dict[int, Part | list[memoryview]] = {}
        self.parts: list[Part] = []
        """What the job's own pickle must be followed by, for the items' sake."""
        self.originals: dict[int, Any] = {}
        """The items' objects that compare by identity, by token."""
        self.page_items = self.largest_bytes = 0
        self.inline: range | bytes | None = items if isinstance(items, range) else self._few_tiny_items()
        if self.inline is None:
            self._workers = workers = max(workers, 1)
            self.page_items = self._guess_page_items(floor_power_of_two(len(items) / (_PAGES_A_WORKER * workers)))
            with no_collections():
                while not self._survey():
                    pass
        if pending := shipment.reach.take_pending():
            shipment.reach.pending = pending
            self.parts.append(shipment.add({}))
        self._originals = dict(shipment.reach.originals)

    def detach(self, copies: Copies) -> None:
        """Copy what the pages still share with the caller."""
        for number in list(self._kept):
            self._kept[number] = copies.keep(self.page(number))[0]

    def page(self, number: int) -> list[memoryview]:
        page, start = self._kept.get(number), number * self.page_items
        if page is None:
            scratch = Reach()  # this runs in any thread
            scratch.originals, scratch.locate = self._originals, self._shipment.reach.locate
            page = self._pickle(start, start + self.page_items, scratch)
            if _size(page) > self.largest_bytes:
                raise InputChanged(
                    f"an item from {start} to {start + self.page_items - 1} grew while the job was running"
                )
        return self._message(page) if isinstance(page, Part) else page

    def partner_of(self, index: int) -> int | None:
        may_have_one = self._common.seldom or (self.overlaps and self.overlaps.shared)
        return partner_of(self._items, index, self._common) if may_have_one else None

    def _message(self, page: Part) -> list[memoryview]:
        is_watched = self.overlaps and len(self.overlaps.watched[0])
        watched = page.layout.homes(self.overlaps.are_watched(page.layout.rows)) if self.overlaps and is_watched else []
        return join(lambda beside: Packet.of(*page, beside)._replace(files=page.layout.files + watched))

    def _pickle(self, start: int, stop: int, scratch: Reach | None = None) -> Part:
        frames, arrays = self._dump(start, stop, scratch)
        return Part(frames, Layout(arrays, *self._sent))

    def _dump(self, start: int, stop: int, scratch: Reach | None = None) -> tuple[list[Any], list[Any]]:
        items = self._items[start:stop]
        try:
            pickler = dump(lambda: _PagePickler(scratch or self._shipment.reach, self._common.objects), items)
        except Exception as error:
            raise self._refusal(items, start, error) from error
        frames, arrays, noted = pickler.frames, pickler.arrays, pickler.noted
        has_frames = bool(pickler.managers)
        del pickler
        if not scratch and noted:
            # pandas copies on write, so an edit of one slice of a frame does not reach another.
            self._aliases &= not has_frames
            # What pickling made must not be kept, since it may be a copy of all that an item holds.
            self.originals |= {key: noted[key] for key in noted if sys.getrefcount(noted[key]) > ONE_HOLDER}
        return frames, arrays

    def _few_tiny_items(self) -> bytes | None:
        count = len(self._items)
        # The first item alone shows that most large lists are too large, without the cost of pickling them.
        if count > _MOST_INLINE_ITEMS or _size(self._pickle(0, 1)) > _MOST_INLINE_BYTES:
            return None
        page = self._pickle(0, count)
        return b"".join(self._message(page)) if _size(page) <= _MOST_INLINE_BYTES else None

    @functools.cached_property
    def _page_bytes(self) -> float:
        """Each page costs a request and a task. But large ones delay the start, and small objects load slowly."""
        most = min(_ALL_WORKERS_PAGE_BYTES / self._workers, _MOST_PAGE_BYTES, self._memory / _PAGES_IN_MEMORY)
        return max(PAGE_BYTES, most * (statistics.mean(self._samples.values()) > _RECORD_BYTES))

    def _guess_page_items(self, most: int) -> int:
        """By the pages around the largest item that was sampled."""
        at = max(self._samples, key=self._samples.__getitem__)
        page_items, size = 1, self._samples[at]
        while page_items < most:
            start = min(at - at % (2 * page_items), len(self._items) - 2 * page_items)
            doubled = _size(self._pickle(start, start + 2 * page_items))
            if doubled > max(self._page_bytes, 1.1 * size) and self._halving_helps(start, 2 * page_items, doubled):
                break
            page_items, size = 2 * page_items, doubled
        return page_items

    def _survey(self) -> bool:
        """Pickle every page. False if that must be done again, with shorter pages or with more memory broadcast."""
        self._kept.clear()
        room = min(_LEAST_KEPT_BYTES + _KEPT_BYTES_AN_ITEM * len(self._items), _MOST_KEPT_BYTES)
        rows, arrays, sizes, kept_bytes = list[Any](), list[Any](), [], 0
        for number, start in enumerate(range(0, len(self._items), self.page_items)):
            frames, beside = self._dump(start, start + self.page_items)
            is_callers = _are_held_elsewhere(beside)
            page = Part(frames, Layout(beside, *self._sent))
            sizes.append(size := _size(page))
            if size > 2 * self._page_bytes and self._halving_helps(start, self.page_items, size):
                self.page_items //= 2
                return False
            # The caller's memory is kept until it is compared. What pickling has allocated is not.
            layout, own_bytes = page.layout, size
            if layout.arrays:
                is_callers &= layout.rows["number"] >= 0
                rows.append(layout.rows if is_callers.all() else layout.rows[is_callers])
                arrays += itertools.compress(layout.arrays, is_callers.tolist())
                own_bytes -= int(rows[-1]["cost"].sum())
            own_bytes *= own_bytes > _LIGHT_PAGE_SHARE * size
            if self._snapshot or kept_bytes + own_bytes <= room:
                self._kept[number] = page
                kept_bytes += own_bytes
        if len(rows) > 1 and arrays and not self.overlaps:
            self.overlaps = find_overlaps(rows, arrays.__getitem__, room=self._memory // 2, are_aliases=self._aliases)
            if self.overlaps.shared:
                self.parts.append(self._shipment.add({"shared": self.overlaps.shared}))
                self._sent = self._shipment.sent
                return False
        # Pickling the same items again can differ a little, in what the pickler remembers.
        self.largest_bytes = max(sizes) + (max(sizes) // 16 if len(self._kept) < len(sizes) else 0)
        return True

    def _halving_helps(self, start: int, count: int, size: int) -> bool:
        """All pages hold as many items, and each costs a task, so a few large items must not make them all tiny."""
        half = count // 2
        is_odd = len(self._items) > _MANY_PAGES * half and size <= _ODD_PAGE_BYTES
        if not half or (is_odd and half * statistics.median(self._samples.values()) < _SMALL_PAGE_BYTES):
            return False
        # A page that hardly shrinks consists of one item, or of something that its items share.
        return all(_size(self._pickle(at, at + half)) < 0.9 * size for at in (start, start + half))

    @functools.cached_property
    def _samples(self) -> dict[int, int]:
        """The sizes of a few items from the first to the last, by index."""
        places = {(len(self._items) - 1) * k // (_SAMPLES - 1) for k in range(_SAMPLES)}
        return {at: _size(self._pickle(at, at + 1)) for at in sorted(places)}

    def _refusal(self, items: Sequence[Any], start: int, error: Exception) -> NotSerializable:
        failure = self._shipment.failure
        while len(items) > 1:
            half = len(items) // 2
            items, start = (items[:half], start) if failure(items[:half]) else (items[half:], start + half)
        suspect = Culprit(f"items[{start}]", items[0], str(error), None, [])
        return refusal(f"item {start} holds {next(culprits(suspect, failure, set()), suspect).describe()}")


def _are_held_elsewhere(beside: list[tuple[Array, Any]]) -> Array:
    held = np.fromiter(map(sys.getrefcount, map(operator.itemgetter(0), beside)), int, len(beside)) > ONE_HOLDER
    for index in np.flatnonzero(~held).tolist():
        array = beside[index][0]
        held[index] = array.base is not None and (sys.getrefcount(array.base) > ONE_HOLDER or is_tensor(array.base))
    return held


def _size(page: Part) -> int:
    return sum(map(len, page.frames)) + sum(page.layout.sizes) + _PLACE_BYTES * (len(page.layout.arrays) + 4)
