"""Reads an iterator into a list of what each item was when it was drawn. segyio's iterators refill one buffer.

An item that anything else can reach is saved as it is drawn. If it has changed by the end, the saved one is used.
Large items move to a temporary file, so a generator may yield more than memory holds. What they share stays.
"""

import errno
import functools
import itertools
import time
import types
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._errors import InputChanged, JobTimeout
from treefold._python.collector import no_collections
from treefold._python.iterators import STORED, code_of, names_in, rest_of, runs_no_code
from treefold._python.objects import ATOMS, CODE, CONSTANTS, is_immutable, is_larger, referents, walk
from treefold._python.references import other_references
from treefold._shipping.call.common import NEAR_OBJECTS, SHORT_TUPLE, objects_in, shared_parts
from treefold._shipping.call.restoring import Saved, Whole, is_drawn_from, restorers
from treefold._shipping.call.spool import Spool, within_limit
from treefold._shipping.call.surroundings import PICKLING_COST, Surroundings
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.pickling import is_library_function
from treefold._shipping.pack.snapshot import Snapshot
from treefold._shipping.pack.variables import is_a_generator
from treefold._values.ownership import holds_only_private_parts
from treefold._values.trees import TreeProver

_MOST_HELD_BYTES, _LEAST_SPOOLED_BYTES = 256 << 20, 4096
"""Once the caller holds so much in records, which are items of at least this size, further ones move to the file."""
_MOST_HELD_MAPS = 64
_SEEDING = frozenset({"seed", "manual_seed", "set_state", "setstate", "state"})
_LAG, _SMALL_ITEMS_STEP = 2, 64
"""A generator's variables still hold its last items. Between records, only one item in so many is weighed."""


def as_sequence(items: Iterable[Any], code: dict[str, Any], deadline: float | None = None) -> Sequence[Any]:
    """Something whose slices give what a loop over `items` would have seen. `code` is `fn` and `op`, by name."""
    stored: Any = items
    if type(items) in (range, tuple, _Drawn) or (
        type(items) in (np.ndarray, np.memmap, np.recarray) and stored.ndim and not stored.dtype.hasobject
    ):
        return stored  # type: ignore[no-any-return]
    iterator = iter(items)
    is_stored = type(items) in STORED or runs_no_code(iterator)
    rest = iterator if is_stored else rest_of(iterator)
    if deadline is not None and type(items) not in STORED:
        drawn = itertools.count(1)
        rest = itertools.takewhile(lambda _: _is_in_time(deadline, next(drawn)), rest)
    if is_stored:
        with no_collections():
            return list(rest)
    try:
        return _Drawing(Spool()).draw(iterator, rest, code)
    except OSError as error:
        if error.errno == errno.EMFILE:
            error.add_note(
                "treefold: all items are drawn before fn runs, and each open file or large memory map among them takes "
                "a descriptor. Yield their paths, or raise `ulimit -n`."
            )
        raise


def in_blocks(items: Sequence[Any], length: int) -> Sequence[Any]:
    """Each is its first item's index and its items. Those that are in the file stay there."""

    def block(start: int) -> Any:
        return start, items[start : start + length]

    starts = range(0, len(items), length)
    if type(items) is _Drawn:
        return _Drawn([_Stored(functools.partial(block, start)) for start in starts])
    return [*map(block, starts)]


class _Stored(NamedTuple):
    rebuild: Callable[[], Any]


class _Drawn(Sequence[Any]):
    """Items of which some are in the file. Each look at one of those makes a new copy."""

    def __init__(self, items: list[Any]) -> None:
        self._items = items

    def __len__(self) -> int:
        return len(self._items)

    def __getitem__(self, at: Any) -> Any:
        if isinstance(at, slice):
            return [self[index] for index in range(*at.indices(len(self)))]
        return item.rebuild() if type(item := self._items[at]) is _Stored else item


def _is_in_time(deadline: float, drawn: int) -> bool:
    if time.monotonic() > deadline:
        raise JobTimeout(f"the job timed out after its iterator had yielded {drawn:,} item{'s' * (drawn > 1)}")
    return True


def _weight(snapshot: Snapshot) -> int:
    """The bytes that it has read one small piece at a time."""
    return snapshot.stream_bytes + sum(each.nbytes for each in snapshot.plain_arrays() if each.nbytes < LARGE_BYTES)


def _has_state(code: Any) -> bool:
    """Whether it is a function whose closure or defaults the iterator may change."""
    if type(code) is not types.FunctionType or is_library_function(code):
        return False
    return bool(code.__closure__ or code.__kwdefaults__ or vars(code) or not is_immutable(code.__defaults__))


def _refuse_sources(iterator: Iterator[Any], changed: list[Any]) -> None:
    """`fn` would draw from a copy, and a loop's later items would have begun where it had stopped."""
    is_seeded = not _SEEDING.isdisjoint(names_in(iterator))
    generators = (each for each in changed if is_a_generator(type(each)) and not is_seeded)
    if (source := next(generators, None) or is_drawn_from(changed)) is not None:
        raise InputChanged(
            f"an item holds a `{type(source).__name__}` from which the iterator has drawn since. Items are all drawn "
            "before fn runs, so give each its own: a list in the place of a lazy chunk, or `rng.spawn(1)[0]`."
        )


class _Drawing:
    def __init__(self, spool: Spool) -> None:
        self._spool = spool
        self._saved: dict[int, Saved] = {}
        self._loose: set[int] = set()
        """The items that are only saved, with those of their parts that something else holds."""
        self._held_bytes, self._weigh_at = 0, _LAG
        self._long_constants: dict[int, Any] = {}
        self._searched: set[int] = set()
        """The ids of those whose code has been noted."""
        self._trusted: tuple[Any, ...] = ()
        """Immutable objects with long pickles that have recurred. They are left out of each item."""
        self._last_objects: dict[int, Any] = {}
        self._reread_bytes = 0
        self._trees = TreeProver(allows_code=False)
        """It leaves out the classes and modules that have been noted."""

    def draw(self, iterator: Iterator[Any], rest: Iterator[Any], code: dict[str, Any]) -> Sequence[Any]:
        """`rest` yields the iterator's items."""
        at_first, items = code_of(iterator), list(itertools.islice(rest, 1))
        if not items:
            return items
        surroundings = Surroundings(code, at_first | code_of(iterator))
        surroundings.note_code(self._save(items))
        for item in rest:
            items.append(item)
            is_flat = (kind := type(item)) in ATOMS or (kind in (tuple, list) and ATOMS.issuperset(map(type, item)))
            del item
            may_change = not is_flat or (kind is list and other_references(items, -1))
            if may_change and (its_code := self._save_if_it_can_change(items)):
                surroundings.note_code(its_code)
            if len(items) > self._weigh_at:
                self._weigh_at += 1 if self._let_go(items, len(items) - 1 - _LAG) else _SMALL_ITEMS_STEP
            is_saved = (index := len(items) - 1 - _LAG) in self._saved
            if is_saved and (self._is_too_much(index) or len(self._spool.small_maps) > _MOST_HELD_MAPS):
                self._loosen(items, index)
            surroundings.after_item(len(items))
        surroundings.check()
        self._spool.maps.check()
        held = ((index, each) for index, each in self._saved.items() if index not in self._loose)
        changed = {index for index, each in held if self._final_digest(items[index], each.trusted) != each.digest}
        if due := changed | self._loose:
            for index, restore in restorers(self._saved, due, functools.partial(_refuse_sources, iterator)).items():
                items[index] = _Stored(restore) if self._is_too_much(index) else restore()
        is_in_the_file = self._held_bytes > _MOST_HELD_BYTES or (due and _Stored in map(type, items))
        return _Drawn(items) if is_in_the_file else items

    def _is_too_much(self, index: int) -> bool:
        return self._spool.nbytes > _MOST_HELD_BYTES and self._saved[index].nbytes >= _LEAST_SPOOLED_BYTES

    def _loosen(self, items: list[Any], index: int) -> None:
        """For one that has parts in common with others, or may have. Whatever only it holds is then freed."""
        trusted, digest = self._saved[index].trusted, self._saved[index].digest
        is_held = other_references(items, index) > self._saved[index].holds_any({id(items[index]): None})
        if not is_held and Snapshot(items[index], trusted).digest() == digest:
            saved = Saved(items[index], Whole(items[index], trusted), trusted, digest, self._spool.store_weakly)
            self._saved[index], items[index] = saved, None
            self._loose.add(index)
            saved.drop_temporaries()

    def _save_if_it_can_change(self, items: list[Any]) -> list[Any]:
        """It can if anything else can reach a part of it that is not constant. This gives the last item's code."""
        is_held = other_references(items, -1)
        if not is_held and self._trees.proves(items[-1]):
            return []
        if not (self._is_constant(items[-1]) or (not is_held and holds_only_private_parts(items[-1]))):
            return self._save(items)
        code = [each for each in walk([items[-1]], self._parts_of, ends=()) if issubclass(type(each), CODE)]
        self._trees.left_out.update(id(each) for each in code if type(each) is not types.FunctionType)
        return self._save(items) if any(map(_has_state, code)) else code

    def _parts_of(self, part: Any) -> list[Any]:
        if type(part) is tuple and len(part) > SHORT_TUPLE and id(part) in self._long_constants:
            if id(part) in self._searched:
                return []
            self._searched.add(id(part))
        return [] if issubclass(type(part), CONSTANTS) else referents(part)

    def _let_go(self, items: list[Any], index: int) -> bool:
        """Count a record that only the list holds, or move it to the file. False for any other item."""
        is_held = other_references(items, index) > (index in self._saved)
        if is_held or not is_larger([items[index]], _LEAST_SPOOLED_BYTES):
            return False
        pickled = shared_parts(items[index], objects_in(items[index + 1 : index + 2], NEAR_OBJECTS), ())
        if pickled.common:
            return False
        nbytes = pickled.snapshot.stream_bytes + sum(map(self._spool.forget, pickled.snapshot.plain_arrays()))
        del pickled

        def is_private() -> bool:
            if other_references(items, index):
                return False
            return is_immutable(items[index]) or holds_only_private_parts(items[index])

        if not (self._saved[index].let_go_if(items, index, is_private) if index in self._saved else is_private()):
            return False
        self._held_bytes += nbytes
        if self._held_bytes > _MOST_HELD_BYTES:
            saved = self._saved.pop(index, None)
            items[index] = _Stored(saved.rebuild if saved else Snapshot(items[index]).save(self._spool.store))
        return True

    def _final_digest(self, value: Any, trusted: Sequence[Any] = ()) -> bytes:
        return Snapshot(value, trusted).digest(self._spool.final_digest)

    def _save(self, items: list[Any]) -> list[Any]:
        """It gives the last item's code."""
        index, item = len(items) - 1, items[-1]
        snapshot = Snapshot(item, self._trusted)
        digest, is_heavy = snapshot.digest(self._spool.digest), _weight(snapshot) >= LARGE_BYTES
        self._saved[index] = Saved(item, snapshot, self._trusted, digest, self._spool.store)
        code = [each for _, each in snapshot.memo.copy().values() if issubclass(type(each), CODE)]
        del snapshot
        self._saved[index].drop_temporaries()
        if is_heavy:
            trusted = {*map(id, self._trusted)}
            for key, each in shared_parts(item, self._last_objects, trusted).common.items():
                if key not in trusted and (weight := _weight(Snapshot(each))) >= LARGE_BYTES:
                    if self._is_constant(each):
                        self._trusted += (each,)
                    else:
                        self._reread_bytes = within_limit(self._reread_bytes + PICKLING_COST * weight)
            self._last_objects = objects_in([item], NEAR_OBJECTS)
        return code

    def _is_constant(self, value: Any) -> bool:
        """`is_immutable`, which reads a long tuple only once."""
        if type(value) not in (tuple, frozenset):
            return is_immutable(value)
        if id(value) in self._long_constants:
            return True
        if (is_constant := all(map(self._is_constant, value))) and len(value) > SHORT_TUPLE:
            self._long_constants[id(value)] = value
        return is_constant
