"""Reads an iterator into a list of what each item was when it was drawn. segyio's iterators refill one buffer.

An item that anything else can reach is saved as it is drawn. If it has changed by the end, the saved one is used.
Large items that nothing else can reach move to a temporary file, so a generator may yield more than memory holds.
"""

import functools
import itertools
import tempfile
import threading
import time
import types
import weakref
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from treefold._call.common import NEAR_OBJECTS, SHORT_TUPLE, objects_in, shared_parts
from treefold._call.restoring import Saved, is_drawn_from, restore
from treefold._call.surroundings import PICKLING_COST, MappedWhileDrawn, Surroundings
from treefold._errors import InputChanged, InputTooLarge, JobError, JobTimeout
from treefold._pack.arrays import LARGE_BYTES, large_read_only_map
from treefold._pack.pickling import is_library_function
from treefold._pack.snapshot import Snapshot, digest_of
from treefold._pack.variables import is_a_generator
from treefold._python.collector import no_collections
from treefold._python.iterators import STORED, code_of, names_in, runs_no_code
from treefold._python.objects import ATOMS, CONSTANTS, is_immutable, is_larger, referents, walk
from treefold._python.references import other_references
from treefold._values.arrays import Array, bases_of
from treefold._values.forms import ArrayForm, view_key
from treefold._values.ownership import holds_only_private_parts

_SPOOLED_IN_MEMORY_BYTES = 32 << 20
MOST_REREAD_BYTES = 8 << 30
"""How much may be read, without a change, of a large object that many items hold. That takes a few seconds."""
_MOST_HELD_BYTES, _LEAST_SPOOLED_BYTES = 256 << 20, 4096
"""Once the caller holds so much in records, which are items of at least this size, further ones move to the file."""
_CODE = (type, types.FunctionType, types.ModuleType)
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
    if deadline is not None and type(items) not in STORED:
        drawn = itertools.count(1)
        iterator = itertools.takewhile(lambda _: _is_in_time(deadline, next(drawn)), iterator)
    if is_stored:
        with no_collections():
            return list(iterator)
    return _Drawing(_Spool()).draw(iterator, code)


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


@dataclass
class _Version:
    """What some memory held when it was last drawn."""

    digest: bytes
    owner: Callable[[], Array | None]
    """Once it has gone, the same addresses are other memory."""
    reread_bytes: int = 0
    fetch: Callable[[], Array] | None = None
    live: Callable[[], Array | None] = lambda: None
    fetched: Callable[[], Array | None] = lambda: None
    """The array that was drawn, and the copy that was read back, while they exist."""


class _Spool:
    """Holds copies of arrays. Memory that recurs with the same content is held once."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(_SPOOLED_IN_MEMORY_BYTES)  # noqa: SIM115
        weakref.finalize(self, self._file.close)
        self._lock = threading.Lock()
        self.maps = MappedWhileDrawn()
        self._versions: dict[object, _Version] = {}
        self._final: dict[object, tuple[Callable[[], Array | None], bytes]] = {}

    def digest(self, array: Array) -> bytes:
        if whole := large_read_only_map(array):
            self.maps.note(whole)
        if array.nbytes < LARGE_BYTES or whole:
            return digest_of(array)
        last, digest = self._version_of(array), digest_of(array)
        if last is None or last.digest != digest:
            *_, owner = (each for each in bases_of(array) if isinstance(each, np.ndarray))
            self._versions[view_key(array)] = _Version(digest, weakref.ref(owner))
        else:
            last.reread_bytes = _within_limit(last.reread_bytes + array.nbytes)
        return digest

    def final_digest(self, array: Array) -> bytes:
        """Once the iterator has ended nothing changes, so an array that many items hold is read once."""
        if array.nbytes < LARGE_BYTES:
            return digest_of(array)
        if (known := self._final.get(key := view_key(array))) is None or known[0]() is None:
            known = self._final[key] = weakref.ref(array), digest_of(array)
        return known[1]

    def store(self, array: Array) -> Callable[[], Array]:
        """Call it after `digest`, unless nothing else holds the array."""
        if large_read_only_map(array):
            return lambda: array
        version = self._version_of(array) if array.nbytes >= LARGE_BYTES else None
        if version and version.fetch:
            return version.fetch
        form = ArrayForm.of(array)
        data = form.bytes_of(array).data
        fetch = functools.partial(self._read, self._file.seek(0, 2), zlib.crc32(data), form)
        self._file.write(data)
        if version:
            version.live, version.fetch = weakref.ref(array), functools.partial(self._unless_unchanged, version, fetch)
        return version.fetch if version and version.fetch else fetch

    def forget(self, array: Array) -> int:
        """Drop the weak references to an array, which would count as holders. It gives the array's size."""
        if version := self._versions.pop(view_key(array), None):
            version.owner = version.live = lambda: None
        return array.nbytes

    def _version_of(self, array: Array) -> _Version | None:
        version = self._versions.get(view_key(array))
        return version if version and version.owner() is not None else None

    def _unless_unchanged(self, version: _Version, fetch: Callable[[], Array]) -> Array:
        if (array := version.live()) is not None and self.final_digest(array) == version.digest:
            return array
        if (array := version.fetched()) is None:
            version.fetched = weakref.ref(array := fetch())
        return array

    def _read(self, offset: int, checksum: int, form: ArrayForm) -> Array:
        with self._lock:
            self._file.seek(offset)
            self._file.readinto((memory := form.zeros()).data)
        if zlib.crc32(memory.data) != checksum:  # Pages whose write-back has failed read as zeros.
            raise JobError("the disk of the caller's $TMPDIR gave back other bytes than an item had")
        return form.over(memory)


def _within_limit(reread_bytes: int) -> int:
    if reread_bytes > MOST_REREAD_BYTES:
        raise InputTooLarge(
            "the iterator yields the same large object in many items, and each time it has to be read for changes. "
            "Let fn capture that object, or pass the items as a list."
        )
    return reread_bytes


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
    def __init__(self, spool: _Spool) -> None:
        self._spool = spool
        self._saved: dict[int, Saved] = {}
        self._held_bytes, self._weigh_at = 0, _LAG
        self._long_constants: dict[int, Any] = {}
        self._searched: set[int] = set()
        """The ids of those whose code has been noted."""
        self._trusted: tuple[Any, ...] = ()
        """Immutable objects with long pickles that have recurred. They are left out of each item."""
        self._last_objects: dict[int, Any] = {}
        self._reread_bytes = 0

    def draw(self, iterator: Iterator[Any], code: dict[str, Any]) -> Sequence[Any]:
        at_first, items = code_of(iterator), list(itertools.islice(iterator, 1))
        if not items:
            return items
        surroundings = Surroundings(code, at_first | code_of(iterator))
        surroundings.note_code(self._save(items))
        for item in iterator:
            items.append(item)
            is_flat = (kind := type(item)) in ATOMS or (kind in (tuple, list) and ATOMS.issuperset(map(type, item)))
            del item
            if not is_flat or (kind is list and other_references(items, -1)):
                surroundings.note_code(self._save_if_it_can_change(items))
            if len(items) > self._weigh_at:
                self._weigh_at += 1 if self._let_go(items, len(items) - 1 - _LAG) else _SMALL_ITEMS_STEP
            surroundings.after_item(len(items))
        surroundings.check()
        self._spool.maps.check()
        digests = ((index, each, self._final_digest(items[index], each.trusted)) for index, each in self._saved.items())
        if changed := [index for index, each, digest in digests if digest != each.digest]:
            restore(items, self._saved, changed, functools.partial(_refuse_sources, iterator))
        return _Drawn(items) if self._held_bytes > _MOST_HELD_BYTES else items

    def _save_if_it_can_change(self, items: list[Any]) -> list[Any]:
        """It can if anything else can reach a part of it that is not constant. This gives the last item's code."""
        is_held = other_references(items, -1)
        if not (self._is_constant(items[-1]) or (not is_held and holds_only_private_parts(items[-1]))):
            return self._save(items)
        code = [each for each in walk([items[-1]], self._parts_of, ends=()) if issubclass(type(each), _CODE)]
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
        code = [each for _, each in snapshot.memo.copy().values() if issubclass(type(each), _CODE)]
        del snapshot
        self._saved[index].drop_temporaries()
        if is_heavy:
            trusted = {*map(id, self._trusted)}
            for key, each in shared_parts(item, self._last_objects, trusted).common.items():
                if key not in trusted and (weight := _weight(Snapshot(each))) >= LARGE_BYTES:
                    if self._is_constant(each):
                        self._trusted += (each,)
                    else:
                        self._reread_bytes = _within_limit(self._reread_bytes + PICKLING_COST * weight)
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
