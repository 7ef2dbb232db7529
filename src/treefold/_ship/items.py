"""Draws the items, finds the objects that they share, and cuts them into pages."""

import functools
import gc
import sys
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from treefold._core.tree import floor_power_of_two
from treefold._errors import InputChanged, NotSerializable
from treefold._fold.objects import ATOMS, CONSTANTS, is_immutable
from treefold._fold.ownership import ONE_HOLDER
from treefold._ship.arrays import Layout
from treefold._ship.code import REMEDY, ItemPickler, Part, Shipment, failure
from treefold._ship.packet import Packet, copy_memory, join
from treefold._ship.pickling import dump
from treefold._ship.reach import Reach
from treefold._ship.snapshot import Snapshot, freeze

PAGE_BYTES = 1 << 20
_MOST_INLINE_ITEMS, _MOST_INLINE_BYTES = 1024, 16 << 10
_SAMPLED_PAIRS = 128
_PLACE_BYTES = 64
_WORTH_SHARING_BYTES = 4096


def as_sequence(items: Any, code: object) -> Sequence[Any]:
    """Something whose slices give what a loop over `items` would have seen. `code` is `fn` and `op`."""
    if type(items) in (range, tuple) or (type(items) in (np.ndarray, np.memmap) and items.dtype != object):
        return items  # type: ignore[no-any-return]
    if type(items) in (list, set, frozenset, dict, str):
        return list(items)
    frozen, copies, digests = [], dict[object, Any](), set()
    for count, item in enumerate(items, 1):
        frozen.append(freeze(item, copies))
        if not count & count - 1:  # after the 1st, 2nd, 4th, ... item
            digests.add(Snapshot(code, with_globals=True).digest())
    if len(digests | {Snapshot(code, with_globals=True).digest()}) > 1:
        raise InputChanged("the iterator changed something that fn uses. Put the value in the item.")
    return [thaw() for thaw in frozen]


def shared_objects(items: Sequence[Any]) -> list[Any]:
    """The outermost objects that several items hold, going by pairs of neighbours all along them."""
    starts = () if isinstance(items, range | np.ndarray) else range(0, len(items), max(len(items) // _SAMPLED_PAIRS, 2))
    shared: dict[int, Any] = {}
    seen: dict[int, Any] = {}
    for item in (item for start in starts for item in items[start : start + 2]):
        objects = Snapshot(item, [*shared.values()]).objects()
        held = [item, *gc.get_referents(*(obj for key, obj in objects.items() if key not in seen))]
        shared |= {id(obj): obj for obj in held if id(obj) in seen and id(obj) in objects and _is_worth_sharing(obj)}
        seen |= objects
    return [*shared.values()]


def _is_worth_sharing(obj: Any) -> bool:
    if type(obj) in ATOMS or type(obj) in (tuple, frozenset):
        return not is_immutable(obj) or sys.getsizeof(obj) > _WORTH_SHARING_BYTES
    return not issubclass(type(obj), CONSTANTS) and type(obj).__name__ not in ("code", "builtin_function_or_method")


class Pages:
    """Every page is pickled once at the start, to learn its size and what it refers to."""

    def __init__(self, items: Sequence[Any], shipment: Shipment, shared: list[Any], workers: int) -> None:
        self._items, self._shared, self._regions = items, shared, shipment.regions
        self._kept: dict[int, list[memoryview]] = {}
        self.originals: dict[int, Any] = {}
        """The items' objects that compare by identity, by token."""
        self.page_items = floor_power_of_two(len(items) / (4 * max(workers, 1)))
        self.inline: range | bytes | None = items if isinstance(items, range) else None
        sizes = [0]
        while self.inline is None:
            if sizes == [0] and len(items):
                fit = PAGE_BYTES / max(_size(self._pickle(0, 1, shipment.reach)) - 1024, 1)
                self.page_items = min(self.page_items, floor_power_of_two(fit))
            sizes = [_size(self._pickle(start, self.page_items, shipment.reach)) for start in self._starts()]
            if len(items) <= _MOST_INLINE_ITEMS and sum(sizes) <= _MOST_INLINE_BYTES:
                self.inline = b"".join(_message(self._pickle(0, len(items), shipment.reach)))
            if self.page_items == 1 or max(sizes, default=0) <= 2 * PAGE_BYTES:
                break
            self.page_items = floor_power_of_two(self.page_items * PAGE_BYTES / max(sizes))
        # Pickling the same items again can differ a little, in what the pickler remembers.
        self.page_items, self.largest_bytes = (
            (self.page_items, max(sizes) * 17 // 16) if self.inline is None else (0, 0)
        )
        shipment.reach.pending = shipment.reach.take_pending()
        self.parts = [shipment.add({})] if shipment.reach.pending else []
        """What the job's own pickle must be followed by, for the items' sake."""
        self._known = dict(shipment.reach.originals)

    def detach(self) -> None:
        """Copy what the pages share with the caller."""
        self._kept = {number: [*map(copy_memory, self.page(number))] for number, _ in enumerate(self._starts())}

    def page(self, number: int) -> list[memoryview]:
        if number in self._kept:
            return self._kept[number]
        (scratch := Reach()).originals = self._known  # this runs in any thread
        page = self._pickle(start := number * self.page_items, self.page_items, scratch)
        if _size(page) > self.largest_bytes:
            raise InputChanged(f"an item from {start} to {start + self.page_items - 1} grew while the job was running")
        return _message(page)

    def _starts(self) -> Iterable[int]:
        return range(0, len(self._items), self.page_items) if self.page_items else ()

    def _pickle(self, start: int, count: int, reach: Reach) -> Part:
        items = self._items[start : start + count]
        try:
            pickler = dump(lambda: ItemPickler(reach, self._shared), items)
        except Exception as error:
            index = next((index for index, item in enumerate(items, start) if failure(item)), start)
            raise NotSerializable(f"item {index} cannot be pickled: {error}. {REMEDY}") from error
        part, noted = Part(pickler.frames, Layout(pickler.arrays, self._regions)), pickler.noted
        del pickler  # what pickling made must not be kept, since it may be a copy of all that an item holds
        self.originals |= {key: noted[key] for key in noted if sys.getrefcount(noted[key]) > ONE_HOLDER}
        return part


def _size(page: Part) -> int:
    return sum(map(len, page.frames)) + sum(page.layout.sizes) + _PLACE_BYTES * (len(page.layout.places) + 4)


def _message(page: Part) -> list[memoryview]:
    return join(functools.partial(Packet.of, *page))
