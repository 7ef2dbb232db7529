"""Cuts the items into pages, and finds the large buffers that several pages share."""

import functools
import pickle
import statistics
import struct
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np

from treefold._core.tree import floor_power_of_two
from treefold._errors import ImpureFunction, InputChanged
from treefold._usercode.arrays import Block
from treefold._usercode.diagnose import unpicklable_item
from treefold._usercode.picklers import ItemPickler
from treefold._usercode.pickling import Pickled, dump
from treefold._usercode.reach import Reach

PAGE_BYTES = 1 << 20
_MOST_INLINE_ITEMS = 1024
_MOST_INLINE_BYTES = 16 << 10
_MOST_CACHED_BYTES = 32 << 20
_SAMPLED_ITEMS = 64
_MANY_PAGES = 1024
_SMALL_PAGE_BYTES = 64 << 10
_ODD_PAGE_BYTES = 16 << 20
_TYPICAL_OF_ITEMS = 9
_LENGTH = struct.Struct("<Q")


class Broadcast:
    """The job's large buffers. Number 0 is the job's own pickle, so these count from 1."""

    def __init__(self) -> None:
        self.blocks: list[Block] = []
        self.numbers: dict[Hashable, int] = {}

    def add(self, block: Block) -> int:
        if block.key not in self.numbers:
            self.blocks.append(block)
            self.numbers[block.key] = len(self.blocks)
        return self.numbers[block.key]


class Pages:
    """Every item is pickled once at the start, to learn its size and what it refers to."""

    def __init__(self, items: Sequence[Any], reach: Reach, broadcast: Broadcast, workers: int, snapshot: bool) -> None:
        self._items = items
        self._reach = reach
        self._broadcast = broadcast
        self._snapshot = snapshot
        self._first_holder: dict[Hashable, tuple[int, Any]] = {}
        self._kept: dict[int, Pickled] = {}
        self.page_items = 0
        self.largest_bytes = 0
        self.inline: range | bytes | None = items if isinstance(items, range) else self._few_tiny_items()
        if self.inline is None:
            self.page_items = self._guess_page_items(floor_power_of_two(len(items) / (4 * max(workers, 1))))
            while not self._survey():
                self.page_items //= 2
        self._first_holder.clear()

    def detach(self) -> None:
        """Copy what the pages still share with the caller. All broadcast buffers must be known by now."""
        for number, page in self._kept.items():
            copies = {key: block._replace(read=_copy_of(block)) for key, block in self._own_blocks(page).items()}
            self._kept[number] = Pickled(page.stream, [copies.get(block.key, block) for block in page.blocks])

    def page(self, number: int) -> list[memoryview]:
        """A table, the pickle, and the large buffers that are not broadcast."""
        start = number * self.page_items
        page = self._kept.get(number) or self._pickle(start, start + self.page_items, self._reach.for_one_page())
        parts = self._parts(page)
        if sum(part.nbytes for part in parts) > self.largest_bytes:
            raise InputChanged(f"an item from {start} to {start + self.page_items - 1} grew while the job was running")
        return parts

    def _parts(self, page: Pickled) -> list[memoryview]:
        own = self._own_blocks(page)
        places = {key: -place for place, key in enumerate(own)}
        order = [places[block.key] if block.key in own else self._broadcast.numbers[block.key] for block in page.blocks]
        table = pickle.dumps((len(page.stream), [block.nbytes for block in own.values()], order))
        head = _LENGTH.pack(len(table)) + table
        return [memoryview(head), memoryview(page.stream), *(block.read() for block in own.values())]

    def _own_blocks(self, page: Pickled) -> dict[Hashable, Block]:
        return {block.key: block for block in page.blocks if block.key not in self._broadcast.numbers}

    def _size(self, page: Pickled) -> int:
        own_bytes = sum(block.nbytes for block in self._own_blocks(page).values())
        return len(page.stream) + own_bytes + 32 * len(page.blocks) + 64

    def _pickle(self, start: int, stop: int, reach: Reach | None = None) -> Pickled:
        items = self._items[start:stop]
        try:
            return dump(ItemPickler, lambda pickler: pickler.dump(items), reach or self._reach)
        except Exception as error:
            raise unpicklable_item(items, start, error) from error

    def _few_tiny_items(self) -> bytes | None:
        count = len(self._items)
        # The first item alone shows that most large lists are too large, without the cost of pickling them.
        if count > _MOST_INLINE_ITEMS or self._size(self._pickle(0, 1)) > _MOST_INLINE_BYTES:
            return None
        page = self._pickle(0, count)
        if self._size(page) > _MOST_INLINE_BYTES or page.blocks or self._reach.generators:
            return None
        return b"".join(self._parts(page))

    def _guess_page_items(self, most: int) -> int:
        if self._pickle(0, 1).blocks or self._reach.generators:
            for index in range(min(len(self._items), _SAMPLED_ITEMS)):
                self._examine(index, index + 1)
        page_items, size = 1, self._size(self._pickle(0, 1))
        while page_items < most:
            doubled = self._size(self._pickle(0, 2 * page_items))
            if doubled > max(PAGE_BYTES, 1.1 * size) and self._halving_helps(0, 2 * page_items, doubled):
                break
            page_items, size = 2 * page_items, doubled
        return page_items

    def _survey(self) -> bool:
        """Pickle every page. False if one of them shows that pages must be shorter."""
        self._kept.clear()
        self._first_holder.clear()
        sizes: list[tuple[int, dict[Hashable, int]]] = []
        kept_bytes = 0
        for number, start in enumerate(range(0, len(self._items), self.page_items)):
            page = self._examine(start, start + self.page_items)
            size = self._size(page)
            if size > 2 * PAGE_BYTES and self._halving_helps(start, self.page_items, size):
                return False
            sizes.append((size, {key: block.nbytes for key, block in self._own_blocks(page).items()}))
            if self._snapshot or kept_bytes + size <= _MOST_CACHED_BYTES:
                self._kept[number] = page
                kept_bytes += size
        shared = self._broadcast.numbers
        self.largest_bytes = max(size - sum(own[key] for key in own if key in shared) for size, own in sizes)
        # Pickling the same items again can differ a little, in what the pickler remembers.
        self.largest_bytes += self.largest_bytes // 16 if len(self._kept) < len(sizes) else 0
        return True

    def _halving_helps(self, start: int, count: int, size: int) -> bool:
        """All pages hold as many items, and each costs a task, so a few large items must not make them all tiny."""
        half = count // 2
        is_odd = len(self._items) > _MANY_PAGES * half and size <= _ODD_PAGE_BYTES
        if not half or (is_odd and half * self._typical_item_bytes < _SMALL_PAGE_BYTES):
            return False
        # A page that hardly shrinks consists of one item, or of something that its items share.
        return all(self._size(self._pickle(at, at + half)) < 0.9 * size for at in (start, start + half))

    @functools.cached_property
    def _typical_item_bytes(self) -> float:
        places = (len(self._items) * k // _TYPICAL_OF_ITEMS for k in range(_TYPICAL_OF_ITEMS))
        return statistics.median(self._size(self._pickle(at, at + 1)) for at in places)

    def _examine(self, start: int, stop: int) -> Pickled:
        """Pickle some items, and note what they share with items that were examined before."""
        self._reach.generators.clear()
        page = self._pickle(start, stop)
        for generator in self._reach.generators:
            first, _ = self._first_holder.setdefault(id(generator), (start, generator))
            if first != start:
                raise ImpureFunction(
                    f"items {first} and {start} share one random generator, so its draws would depend on the schedule. "
                    "Give each item its own, as in `zip(items, rng.spawn(len(items)))`."
                )
        if own := self._own_blocks(page):
            # Memory that pickling allocated is elsewhere the second time. Holding on to it would copy all the items.
            for key in own.keys() & {block.key for block in self._pickle(start, stop).blocks}:
                if self._first_holder.setdefault(key, (start, own[key]))[0] != start:
                    self._broadcast.add(own[key])
        return page


def _copy_of(block: Block) -> Callable[[], memoryview]:
    memory = copy_memory(block.read())
    return lambda: memory


def copy_memory(memory: memoryview) -> memoryview:
    return np.frombuffer(memory, np.uint8).copy().data


def split_page(page: memoryview, broadcast: Callable[[int], memoryview]) -> tuple[memoryview, list[memoryview]]:
    """The pickle of a page's items and its buffers. What is loaded from them keeps no reference to the page."""
    at = _LENGTH.size + _LENGTH.unpack_from(page)[0]
    stream_bytes, own_sizes, order = pickle.loads(page[_LENGTH.size : at])
    stream = page[at : (at := at + stream_bytes)]
    own = [copy_memory(page[at : (at := at + size)]) for size in own_sizes]
    return stream, [broadcast(number) if number > 0 else own[-number] for number in order]
