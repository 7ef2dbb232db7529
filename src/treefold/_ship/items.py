"""Cuts the items into pages, and finds the objects that items share. Those travel with `fn`, once to each node."""

import functools
import gc
import itertools
import statistics
import sys
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np

from treefold._core import ranges
from treefold._core.tree import floor_power_of_two
from treefold._errors import InputChanged, NotSerializable
from treefold._fold.objects import ATOMS, CONSTANTS, is_immutable, is_larger, is_tensor
from treefold._fold.ownership import ONE_HOLDER
from treefold._ship.arrays import Layout, any_overlap, extent_of, memory_across
from treefold._ship.code import ItemPickler, Part, Shipment
from treefold._ship.copies import Copies
from treefold._ship.left_behind import Culprit, culprits, refusal
from treefold._ship.packet import Packet, join
from treefold._ship.pickling import dump
from treefold._ship.reach import Reach
from treefold._ship.snapshot import Snapshot
from treefold._values.garbage import no_collections

PAGE_BYTES = 1 << 20
_MOST_INLINE_ITEMS = 1024
_MOST_INLINE_BYTES = 16 << 10
_MOST_CACHED_BYTES = 32 << 20
_SAMPLED_PAIRS = 128
_MANY_PAGES = 1024
_SMALL_PAGE_BYTES = 64 << 10
_ODD_PAGE_BYTES = 16 << 20
_TYPICAL_OF_ITEMS = 9
_PLACE_BYTES = 64
_WORTH_SHARING_BYTES = 4096


def shared_objects(items: Sequence[Any]) -> list[Any]:
    """What several items hold, going by all of a few items, or by pairs of neighbours all along many."""
    if isinstance(items, range | np.ndarray):
        return []
    starts = range(0, len(items), max(len(items) // _SAMPLED_PAIRS, 2))
    shared: list[Any] = []
    seen: dict[int, Any] = {}
    bytes_left, held_bytes = _MOST_CACHED_BYTES, 0
    for item in (item for start in starts for item in items[start : start + 2]):
        if bytes_left > 0 and (not is_immutable(item) or is_larger([item], _WORTH_SHARING_BYTES)):
            snapshot = Snapshot(item, shared)
            objects = snapshot.objects()
            found = held_by_both(item, objects, seen, shared)
            shared += found
            bytes_left -= 0 if found or not seen else sum(map(len, snapshot.frames))
            held_bytes += sum(each.nbytes for each, _ in snapshot.arrays if type(each) is np.ndarray)
            if held_bytes > _MOST_CACHED_BYTES:  # some may be copies that pickling made
                seen, held_bytes = {}, 0
            seen |= objects
    return shared


def held_by_both(item: Any, objects: dict[int, Any], others: dict[int, Any], known: Sequence[Any]) -> list[Any]:
    """The outermost of an item's `objects` that are among `others`, if they can change or are large."""
    held = [item, *gc.get_referents(*(obj for key, obj in objects.items() if key not in others))]
    common = {id(obj): obj for obj in held if id(obj) in others and id(obj) in objects}
    for obj in known:
        common.pop(id(obj), None)
    return [obj for obj in common.values() if _is_worth_sharing(obj)]


def _is_worth_sharing(obj: Any) -> bool:
    if type(obj) in ATOMS or type(obj) in (tuple, frozenset):
        return not is_immutable(obj) or is_larger([obj], _WORTH_SHARING_BYTES)
    return not issubclass(type(obj), CONSTANTS) and type(obj).__name__ not in ("code", "builtin_function_or_method")


class Pages:
    """Every item is pickled once at the start, to learn its size and what it refers to."""

    def __init__(
        self, items: Sequence[Any], shipment: Shipment, shared: list[Any], workers: int, memory: int, snapshot: bool
    ) -> None:
        self._memory, self._unshared = memory, list[tuple[int, int]]()
        """The addresses of memory in which items overlap, but which is too large to send to every node."""
        self._items, self._shipment, self._shared, self._snapshot = items, shipment, shared, snapshot
        self._regions = shipment.regions
        self._inline = self._aliases = True
        self._kept: dict[int, Part | list[memoryview]] = {}
        self.parts: list[Part] = []
        """What the job's own pickle must be followed by, for the items' sake."""
        self.originals: dict[int, Any] = {}
        """The items' objects that compare by identity, by token."""
        self.page_items = self.largest_bytes = 0
        self.inline: range | bytes | None = items if isinstance(items, range) else self._few_tiny_items()
        if self.inline is None:
            self.page_items = self._guess_page_items(floor_power_of_two(len(items) / (4 * max(workers, 1))))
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
            scratch.originals = self._originals
            page = self._pickle(start, start + self.page_items, scratch)
            if _size(page) > self.largest_bytes:
                raise InputChanged(
                    f"an item from {start} to {start + self.page_items - 1} grew while the job was running"
                )
        return _message(page) if isinstance(page, Part) else page

    def _pickle(self, start: int, stop: int, scratch: Reach | None = None, own: list[Any] | None = None) -> Part:
        """`own` is filled with the arrays of the page that another page may overlap."""
        items = self._items[start:stop]
        try:
            pickler = dump(
                lambda: ItemPickler(scratch or self._shipment.reach, self._shared, inline=self._inline), items
            )
        except Exception as error:
            raise self._refusal(items, start, error) from error
        inlined, beside = pickler.inlined or [], [each for each, _ in pickler.arrays]
        if not scratch and inlined and any_overlap(inlined + beside, [*itertools.chain(*self._regions)]):
            self._inline = False
            return self._pickle(start, stop, None, own)
        part, noted = Part(pickler.frames, Layout(pickler.arrays, *self._regions)), pickler.noted
        part.layout.files += (
            (*region.place, region.nbytes)
            for region in part.layout.regions
            if ranges.intersect([(region.start, region.start + region.nbytes)], self._unshared)
        )
        if own is not None:  # pandas copies on write, so an edit of one slice of a frame does not reach another
            self._aliases &= not any(type(each).__name__.endswith("BlockManager") for each in noted.values())
            own[:] = (each for each, place in zip(beside, part.layout.places, strict=True) if place[0] >= 0)
            own += (each for each in inlined if each.base is not None)
        del pickler
        if not scratch:  # what pickling made must not be kept, since it may be a copy of all that an item holds
            self.originals |= {key: noted[key] for key in noted if sys.getrefcount(noted[key]) > ONE_HOLDER}
        return part

    def _few_tiny_items(self) -> bytes | None:
        count = len(self._items)
        # The first item alone shows that most large lists are too large, without the cost of pickling them.
        if count > _MOST_INLINE_ITEMS or _size(self._pickle(0, 1)) > _MOST_INLINE_BYTES:
            return None
        page = self._pickle(0, count)
        return b"".join(_message(page)) if _size(page) <= _MOST_INLINE_BYTES else None

    def _guess_page_items(self, most: int) -> int:
        page_items, size = 1, _size(self._pickle(0, 1))
        while page_items < most:
            doubled = _size(self._pickle(0, 2 * page_items))
            if doubled > max(PAGE_BYTES, 1.1 * size) and self._halving_helps(0, 2 * page_items, doubled):
                break
            page_items, size = 2 * page_items, doubled
        return page_items

    def _survey(self) -> bool:
        """Pickle every page. False if that must be done again, with shorter pages or with more memory broadcast."""
        self._kept.clear()
        own, views, seen, numbers = list[Any](), list[Any](), list[weakref.ref[Any]](), list[int]()
        sizes, kept_bytes = [], 0
        inline = self._inline
        for number, start in enumerate(range(0, len(self._items), self.page_items)):
            page = self._pickle(start, start + self.page_items, None, own)
            if inline != self._inline and number:  # the sizes so far no longer hold
                return False
            inline = self._inline
            sizes.append(size := _size(page))
            if size > 2 * PAGE_BYTES and self._halving_helps(start, self.page_items, size):
                self.page_items //= 2
                return False
            # Views of the caller's memory are kept until they are compared. What pickling has allocated is not.
            views += filter(_is_a_view, own)
            seen += map(weakref.ref, own)
            numbers += [number] * len(own)
            if self._snapshot or kept_bytes + size <= _MOST_CACHED_BYTES:
                self._kept[number] = page
                kept_bytes += size
        arrays = [] if self.parts or self._unshared else [each() for each in seen]
        with no_collections():
            shared = [*memory_across(arrays, numbers, are_aliases=self._aliases)]
        if sum(each.nbytes for each in shared) > self._memory // 2:  # so it streams, and a write to it is an error
            self._unshared, self._inline = ranges.union(extent_of(each)[:2] for each in shared), False
            return False
        if shared:
            self.parts.append(self._shipment.add({"shared": shared}))
            self._regions = self._shipment.regions
            return False
        # Pickling the same items again can differ a little, in what the pickler remembers.
        self.largest_bytes = max(sizes) + (max(sizes) // 16 if len(self._kept) < len(sizes) else 0)
        return True

    def _halving_helps(self, start: int, count: int, size: int) -> bool:
        """All pages hold as many items, and each costs a task, so a few large items must not make them all tiny."""
        half = count // 2
        is_odd = len(self._items) > _MANY_PAGES * half and size <= _ODD_PAGE_BYTES
        if not half or (is_odd and half * self._typical_item_bytes < _SMALL_PAGE_BYTES):
            return False
        # A page that hardly shrinks consists of one item, or of something that its items share.
        return all(_size(self._pickle(at, at + half)) < 0.9 * size for at in (start, start + half))

    @functools.cached_property
    def _typical_item_bytes(self) -> float:
        places = (len(self._items) * k // _TYPICAL_OF_ITEMS for k in range(_TYPICAL_OF_ITEMS))
        return statistics.median(_size(self._pickle(at, at + 1)) for at in places)

    def _refusal(self, items: Sequence[Any], start: int, error: Exception) -> NotSerializable:
        failure = self._shipment.failure
        while len(items) > 1:
            half = len(items) // 2
            items, start = (items[:half], start) if failure(items[:half]) else (items[half:], start + half)
        suspect = Culprit(f"items[{start}]", items[0], str(error), None, [])
        return refusal(f"item {start} holds {next(culprits(suspect, failure, set()), suspect).describe()}")


def _is_a_view(array: Any) -> bool:
    return array.base is not None and (sys.getrefcount(array.base) > ONE_HOLDER or is_tensor(array.base))


def _size(page: Part) -> int:
    return sum(map(len, page.frames)) + sum(page.layout.sizes) + _PLACE_BYTES * (len(page.layout.places) + 4)


def _message(page: Part) -> list[memoryview]:
    return join(functools.partial(Packet.of, *page))
