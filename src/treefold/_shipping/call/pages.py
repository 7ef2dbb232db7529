"""Cuts the items into pages. Of a long list only a sample is pickled before the job starts."""

import copy
import functools
import itertools
import operator
import random
import statistics
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._engine.core.tree import floor_power_of_two
from treefold._errors import ImpureFunction, InputChanged, InputTooLarge, NotSerializable
from treefold._libraries.data_frames import pandas_managers
from treefold._libraries.torch import is_tensor
from treefold._python.collector import no_collections
from treefold._python.objects import compares_by_identity
from treefold._python.references import have_other_references, other_references, other_references_to_attribute
from treefold._shipping.call.copies import InputCopies
from treefold._shipping.call.overlaps import Overlaps, PageArrays, few_uses
from treefold._shipping.pack.arrays import ArrayLayout, SentMemory
from treefold._shipping.pack.bundles import Bundles
from treefold._shipping.pack.code import CodePart, InputPickler, Shipment, noted_by
from treefold._shipping.pack.contents import Containers, is_opaque
from treefold._shipping.pack.held_items import items_at, places_of_items
from treefold._shipping.pack.left_behind import Culprit, culprits, refusal
from treefold._shipping.pack.packet import Packet, Page, to_message
from treefold._shipping.pack.pickling import DeferredCall, Pickler, dump
from treefold._shipping.pack.reach import Reach
from treefold._shipping.pack.records import as_dicts
from treefold._shipping.pack.snapshot import Snapshot
from treefold._sizes import format_size
from treefold._values.arrays import Array
from treefold._values.trees import TreeProver

PAGE_BYTES = 1 << 20
MOST_SURVEYED_ITEMS = 8192
"""So many are all pickled before the job starts, so that one that cannot travel is refused at once."""
_SAMPLED_RUNS, _RUN_ITEMS = 128, 8
_MOST_PAGE_BYTES = 8 << 20
_RECORD_BYTES = 1024
_PAGES_A_WORKER = 4
_ALL_WORKERS_PAGE_BYTES = 256 << 20
_PAGES_IN_MEMORY = 128
_LIGHT_PAGE_SHARE = 1 / 8
_MOST_INLINE_ITEMS = 1024
_MOST_INLINE_BYTES = 16 << 10
"""A page costs more than loading this much does, however many workers load it."""
_MOST_SURVEY_BYTES = 32 << 20
"""Of the survey's pickles. Others are made again to be sent."""
_MANY_PAGES = 1024
_SMALL_PAGE_BYTES = 64 << 10
_ODD_PAGE_BYTES = 16 << 20
_SAMPLES = 9
_PROVED_AT_ONCE = 8192
"""Other threads wait meanwhile."""
_PLACE_BYTES = 88
_ADDRESS_BITS = 64
_MOST_PAGE_OBJECTS = 4096
"""Of those that pickle themselves, such as `Path`s. They take few bytes, but microseconds each to make and to load."""

_picklings = itertools.count(1)
"""For all calls, since a persisted value takes its tokens into later ones."""


class _PickledPage(NamedTuple):
    part: CodePart
    is_callers: Array
    """For each array, whether it travels here and is the caller's memory, and not a copy that pickling has made."""
    objects: int
    renamed: dict[int, int]

    @property
    def nbytes(self) -> int:
        frames, layout = self.part
        return sum(map(len, frames)) + sum(layout.sizes) + _PLACE_BYTES * (len(layout.arrays) + 4)

    def columns(self, *names: str) -> Array:
        table = np.array([self.part.layout.rows[name] for name in names]).T
        return table if self.is_callers.all() else table[self.is_callers]

    def uses(self) -> PageArrays:
        arrays = itertools.compress(self.part.layout.arrays, self.is_callers.tolist())
        return PageArrays([*arrays], self.columns("low", "high", "cost", "is_writable"))


class _Sent(NamedTuple):
    """What workers have from the job's parts, and a page only refers to."""

    originals: dict[int, Any]
    memory: list[SentMemory]


class _Seen(NamedTuple):
    """What was learned when a page was first pickled."""

    nbytes: int
    parts: int


class ItemPages:
    """Pickling a page shows its size, the code that it refers to, and the memory that it shares with other pages.

    A page that nothing has looked at is pickled when a node asks for it. New code then follows in a later part, and
    writes to shared memory are judged when the job is done.
    """

    def __init__(
        self,
        items: Sequence[Any],
        shipment: Shipment,
        common: list[Any],
        workers: int,
        memory: int,
        snapshot: bool,
        most_items: int,
    ) -> None:
        self._items, self._shipment, self._snapshot = items, shipment, snapshot
        self._memory, self._workers, self._most_items = memory, max(workers, 1), most_items
        self.parts: list[CodePart] = []
        """What the job's own pickle must be followed by, for the items' sake."""
        known = [*common, *shipment.captured]
        if isinstance(items, list | tuple) and (
            places := places_of_items(items, known, shipment.reach.originals.values())
        ):
            self.parts.append(shipment.add({"held_items": places}))
            known += items_at(places, known)
        self._primed = Pickler(known)
        self._are_aliases = self._may_overlap = True
        self._seen: dict[int, _Seen] = {}
        self._uses: dict[int, PageArrays] = {}
        self._written: dict[int, set[int]] = defaultdict(set)
        self._kept: dict[int, _PickledPage | list[memoryview]] = {}
        self._sent, self._shared = self._sent_by_now(), list[Array]()
        self._sent_before: dict[int, _Sent] = {}
        """By page, so that a page is the same each time it is made."""
        self._with_fn = {*map(id, (*shipment.reach.originals.values(), *common, *shipment.captured))}
        self._are_trees = self._prove_trees()
        self._recurring: set[int] | None = set() if self._are_trees else None
        self.originals: dict[int, Any] = {}
        """The items' objects that compare by identity, by token."""
        self._at_submit: tuple[list[Any], bytes] = [], b""
        self.page_items = self.largest_bytes = 0
        self.inline: range | bytes | None = None
        self._cut()
        self._first_parts = shipment.part_count

    def _prove_trees(self) -> bool:
        """Whether the items are many, and only the list of them leads to any part that does not travel with `fn`."""
        items, given = self._items, self._shipment.watched
        if not isinstance(items, list | tuple) or len(items) <= _MOST_INLINE_ITEMS:
            return False
        references = 3 if type(given) is list else 2  # from `items`, a slice of them, and the list that they copy
        prover = TreeProver(references=references, allows_views=True)
        prover.left_out |= self._with_fn
        return all(prover.proves(items[at : at + _PROVED_AT_ONCE]) for at in range(0, len(items), _PROVED_AT_ONCE))

    def _cut(self) -> None:
        """And again, if the items' code has brought globals that hold some of the items' objects."""
        items = self._items
        self._sent, self.page_items, self.largest_bytes = self._sent_by_now(), 0, 0
        self._kept, self._seen, self._uses, self._sent_before = {}, {}, {}, {}
        self.inline = items if isinstance(items, range) else self._few_tiny_items()
        if self.inline is None:
            with no_collections():
                if self._snapshot or len(items) <= MOST_SURVEYED_ITEMS or not self._sample():
                    self.page_items, _ = self._guess_page(max(self._samples, key=self._samples.__getitem__))
                    self._survey()
        if pending := (reach := self._shipment.reach).take_pending():
            reach.pending = pending
            self.parts.append(self._shipment.add({}))
            if self._has_copies(self._sent):
                self._cut()

    def detach(self, copies: InputCopies) -> None:
        """Copy what the pages still share with the caller."""
        for number, page in self._kept.items():
            if isinstance(page, _PickledPage):
                self._kept[number] = copies.keep(self._message(page))[0]
        self._at_submit = (objects := [*self.originals.values()]), Snapshot(objects, is_a_mark=True).digest()

    def have_changed_here(self) -> bool:
        """Whether the caller has changed any of the `originals` since `detach`."""
        objects, digest = self._at_submit
        return bool(objects) and Snapshot(objects, is_a_mark=True).digest() != digest

    def page(self, number: int, lock: threading.RLock, send_news: Callable[[], int]) -> list[memoryview]:
        """From any thread. `lock` guards the shipment, and `send_news` gives how many parts a worker then needs."""
        if isinstance(page := self._kept.get(number), list):
            return page
        if page is None:
            start, is_final = number * self.page_items, False
            with lock:
                while not is_final:
                    sent = self._sent_before.get(number) or self._sent_by_now()
                    dumped, parts = self._dump(start, start + self.page_items, sent), send_news()
                    is_final = number in self._sent_before or not self._has_copies(sent)
                self._sent_before[number] = sent
            page = self._lay_out(sent, *dumped)
            self._uses.setdefault(number, page.uses())
            self._check_size(start, page.nbytes, self._seen.setdefault(number, _Seen(page.nbytes, parts)).nbytes)
        return self._message(page, self._seen[number].parts)

    def note_writes(self, number: int, places: Iterable[int]) -> None:
        """Checking takes all the pages, so it is done at ever longer intervals, and at the job's end."""
        is_new = number not in self._written
        self._written[number].update(places)
        if is_new and len(self._written).bit_count() == 1:
            self.check_writes()

    def unjudged(self) -> list[int]:
        """The pages that `check_writes` would need to see, to know of all the items."""
        count = -(-len(self._items) // self.page_items) if self._written and self._are_aliases else 0
        return [number for number in range(count) if number not in self._uses]

    def check_writes(self) -> None:
        """It knows only of the items that have been mapped, and others may be meanwhile."""
        if self._written and self._are_aliases:
            number = Overlaps(self._uses.copy()).page_that_shares(self._written.copy())
            if number is not None:
                raise ImpureFunction(
                    f"fn wrote to an array of {self._describe(number * self.page_items)}, in memory that other items "
                    "share. Workers have copies, so those items did not see the change. Work on a copy."
                )

    def _check_size(self, start: int, nbytes: int, first_nbytes: int) -> None:
        if nbytes > _with_slack(first_nbytes):
            raise InputChanged(f"{self._describe(start)} grew while the job was running")
        if nbytes > max(self.largest_bytes, self._memory // 4):  # A node holds a page twice, beside all else.
            raise InputTooLarge(
                f"{self._describe(start)} is far larger than most: together those take {format_size(nbytes)}, and the "
                f"largest node has {format_size(self._memory)}. Pass such items as paths, or in a call of their own."
            )

    def _describe(self, start: int) -> str:
        last = min(start + self.page_items, len(self._items)) - 1
        return f"item {start}" if last == start else f"an item from {start} to {last}"

    def _message(self, page: _PickledPage, parts: int = 0) -> list[memoryview]:
        is_watched = self.page_items and self._may_overlap and page.is_callers.any()
        homes = page.columns("number", "home_offset", "home_bytes").tobytes() if is_watched else b""
        is_unshared = self._are_trees and max(parts, self._first_parts) <= self._shipment.parts_before_watched
        return to_message(lambda beside: Page(Packet.of(*page.part, beside), parts, homes, page.renamed, is_unshared))

    def _pickle(self, start: int, stop: int) -> _PickledPage:
        return self._lay_out(self._sent, *self._dump(start, stop, self._sent))

    def _sent_by_now(self) -> _Sent:
        return _Sent(self._shipment.reach.originals, self._shipment.sent)

    def _has_copies(self, sent: _Sent) -> bool:
        """Whether pages that were made after only `sent` may hold copies of what has been sent since."""
        originals, memory = self._sent_by_now()
        new = () if originals is sent.originals else originals.keys() - sent.originals.keys()
        return len(memory) > len(sent.memory) or not self.originals.keys().isdisjoint(new)

    def _lay_out(self, sent: _Sent, frames: list[Any], arrays: list[Any], *facts: Any) -> _PickledPage:
        is_held = _are_held_elsewhere(arrays)
        layout = ArrayLayout(arrays, *sent.memory)
        return _PickledPage(CodePart(frames, layout), is_held & (layout.rows["number"] >= 0), *facts)

    def _dump(self, start: int, stop: int, before: _Sent) -> tuple[list[Any], list[Any], int, dict[int, int]]:
        items, reach = self._items[start:stop], copy.copy(self._shipment.reach)
        reach.originals, reach.pending = before.originals, []  # All else that it learns goes into the job's reach.
        try:
            pickler = self._pickler_with(items, reach)
        except Exception as error:
            raise self._refusal(items, start, error) from error
        sent = self._shipment.reach.originals
        self._shipment.reach.pending += (each for each in reach.pending if each[0] or id(each[2]) not in sent)
        dumped, noted = (pickler.frames, pickler.arrays, pickler.reductions), pickler.noted
        # pandas copies on write, so an edit of one slice of a frame does not reach another.
        self._are_aliases &= not pandas_managers(noted.values())
        del pickler, items
        # What pickling made must not be kept, since it may be a copy of all that an item holds.
        pickling, renamed = next(_picklings) << _ADDRESS_BITS, dict[int, int]()  # Their addresses will be used again.
        while passing := [key for key in noted if not other_references(noted, key)]:  # They may hold each other.
            for key in passing:
                renamed[key] = pickling | key
                del noted[key]
        self.originals |= noted
        return *dumped, renamed

    def _pickler_with(self, items: Sequence[Any], reach: Reach) -> InputPickler:
        """It has written the items, and then their objects by token and those that other items may hold too."""
        new_pickler = functools.partial(InputPickler, reach, self._primed)
        are_objects = self._are_trees and type(items[0]).__module__ != "builtins"
        sent = self._with_fn, reach.originals.keys()
        may_be_bundled = are_objects and all(ids.isdisjoint(map(id, items)) for ids in sent)
        records = as_dicts(items) if may_be_bundled else None
        if may_be_bundled and (arrays := Bundles((pickler := new_pickler()).arrays).reference_to(items)):
            pickler.dump(arrays)
        else:
            pickler = dump(new_pickler, records or items)
        noted = noted_by(pickler)
        if records and compares_by_identity(items[0]):
            pickler.noted.update(zip(tokens := [*map(id, items)], items, strict=True))
            noted = DeferredCall(operator.ior, noted, DeferredCall(zip, tokens, records))
        may_recur = pickler.arrays or any(map(is_opaque, pickler.kinds))
        pickler.dump((noted, self._recurring_in(items) if may_recur else []))
        return pickler

    def _recurring_in(self, items: Sequence[Any]) -> list[Any]:
        """Their arrays and libraries' objects that other items may hold too, in this page or any other."""
        if not isinstance(self._items, list | tuple) or self._recurring == set():
            return []
        if (opaque := Containers(items, self._with_fn).opaque) and self._recurring is None:
            self._recurring = Containers(self._items, self._with_fn).recurring(self._with_fn)
        return [each for each in opaque if id(each) in (self._recurring or ())]

    def _few_tiny_items(self) -> bytes | None:
        count = len(self._items)
        # The first item alone shows that most large lists are too large, without the cost of pickling them.
        if count > _MOST_INLINE_ITEMS or self._pickle(0, 1).nbytes > _MOST_INLINE_BYTES:
            return None
        page = self._pickle(0, count)
        return b"".join(self._message(page)) if page.nbytes <= _MOST_INLINE_BYTES else None

    # Before the job

    def _sample(self) -> bool:
        """Look at short runs all along the items. False if they share so much memory that all must be looked at."""
        step, dice = len(self._items) // _SAMPLED_RUNS, random.Random(0)  # Even steps could match a pattern's.
        starts = [step * k + dice.randrange(step - _RUN_ITEMS) for k in range(_SAMPLED_RUNS)]
        sizes, uses = {}, {}
        for start in starts:
            run = self._pickle(start, start + _RUN_ITEMS)
            sizes[start], uses[start] = run.nbytes, run.uses()
        if self._share(overlaps := Overlaps(uses), if_writable=False):
            return self._sample()
        used_bytes = sum(array.nbytes for each in uses.values() for array in each.arrays)
        if overlaps.repeated_share > 1 / _SAMPLED_RUNS or used_bytes > few_uses(len(starts)) * sum(sizes.values()):
            return False
        self.page_items, nbytes = self._guess_page(max(sizes, key=sizes.__getitem__))
        self.largest_bytes = _with_slack(nbytes)
        return True

    def _survey(self) -> None:
        """Pickle every page, and again if they must be shorter or more memory must be broadcast."""
        self._kept, self._seen, self._uses, self._sent_before, kept_bytes = {}, {}, {}, {}, 0
        for number, start in enumerate(range(0, len(self._items), self.page_items)):
            size = (page := self._pickle(start, start + self.page_items)).nbytes
            if size > 2 * self._page_bytes and self._halving_helps(start, self.page_items, size):
                self.page_items //= 2
                return self._survey()
            self._seen[number], self._uses[number], self._sent_before[number] = _Seen(size, 0), page.uses(), self._sent
            # The caller's memory costs nothing to keep. What pickling has allocated does.
            own_bytes = size - int(self._uses[number].extents[:, 2].sum())
            own_bytes *= own_bytes > _LIGHT_PAGE_SHARE * size
            if self._snapshot or kept_bytes + own_bytes <= _MOST_SURVEY_BYTES:
                self._kept[number] = page
                kept_bytes += own_bytes
        if self._share(overlaps := Overlaps(self._uses), if_writable=True):
            return self._survey()
        self._may_overlap, largest = overlaps.cross_pages, max(each.nbytes for each in self._seen.values())
        self.largest_bytes = largest if len(self._kept) == len(self._seen) else _with_slack(largest)
        return None

    def _share(self, overlaps: Overlaps, *, if_writable: bool) -> bool:
        """Broadcast what `Overlaps.to_share` gives. False if that is nothing."""
        room = self._memory // 2 - sum(sum(part.layout.sizes) for part in self.parts)
        if shared := overlaps.to_share(room=room, are_aliases=self._are_aliases, if_writable=if_writable):
            self._shared += shared
            self.parts.append(self._shipment.add({"shared": self._shared}))
            self._sent = self._sent_by_now()
        return bool(shared)

    @functools.cached_property
    def _page_bytes(self) -> float:
        """Each page costs a request and a task. But large ones delay the start, and small objects load slowly."""
        most = min(_ALL_WORKERS_PAGE_BYTES / self._workers, _MOST_PAGE_BYTES, self._memory / _PAGES_IN_MEMORY)
        return max(PAGE_BYTES, most * (statistics.mean(self._samples.values()) > _RECORD_BYTES))

    def _guess_page(self, at: int) -> tuple[int, int]:
        """How many items a page should hold and its size then, by the pages around the largest that was sampled."""
        count, page_items, size = len(self._items), 1, self._pickle(at, at + 1).nbytes
        most = floor_power_of_two(count / (_PAGES_A_WORKER * self._workers))
        while page_items < most or (2 * size <= _MOST_INLINE_BYTES and page_items * _MANY_PAGES < count):
            if 2 * page_items > self._most_items:
                break
            start = min(at - at % (2 * page_items), count - 2 * page_items)
            doubled = self._pickle(start, start + 2 * page_items)
            is_full = doubled.nbytes > max(self._page_bytes, 1.1 * size) or doubled.objects > _MOST_PAGE_OBJECTS
            if is_full and self._halving_helps(start, 2 * page_items, doubled.nbytes):
                break
            page_items, size = 2 * page_items, doubled.nbytes
        return page_items, size

    def _halving_helps(self, start: int, count: int, size: int) -> bool:
        """All pages hold as many items, and each costs a task, so a few large items must not make them all tiny."""
        half = count // 2
        is_odd = len(self._items) > _MANY_PAGES * half and size <= _ODD_PAGE_BYTES
        if not half or (is_odd and half * statistics.median(self._samples.values()) < _SMALL_PAGE_BYTES):
            return False
        # A page that hardly shrinks consists of one item, or of something that its items share.
        return all(self._pickle(at, at + half).nbytes < 0.9 * size for at in (start, start + half))

    @functools.cached_property
    def _samples(self) -> dict[int, int]:
        """The sizes of a few items from the first to the last, by index."""
        places = {(len(self._items) - 1) * k // (_SAMPLES - 1) for k in range(_SAMPLES)}
        return {at: self._pickle(at, at + 1).nbytes for at in sorted(places)}

    def _refusal(self, items: Sequence[Any], start: int, error: Exception) -> NotSerializable:
        def failure(value: Any) -> str:
            return self._shipment.failure(value, as_item=True)

        while len(items) > 1:
            half = len(items) // 2
            items, start = (items[:half], start) if failure(items[:half]) else (items[half:], start + half)
        suspect = Culprit(f"items[{start}]", items[0], str(error), is_a_modules=False)
        culprit = next(culprits(suspect, failure, set()), suspect)
        return refusal(f"item {start} holds {culprit.describe()}", culprit.value)


def _with_slack(nbytes: int) -> int:
    """Pickling the same items again can differ a little, in what the pickler remembers."""
    return nbytes + nbytes // 16


def _are_held_elsewhere(beside: list[tuple[Array, Any]]) -> Array:
    held = have_other_references(beside, 0)
    for index in np.flatnonzero(~held).tolist():
        array = beside[index][0]
        held[index] = array.base is not None and (
            other_references_to_attribute(array, "base") > 0 or is_tensor(array.base)
        )
    return held
