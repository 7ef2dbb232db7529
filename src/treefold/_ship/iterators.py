"""Reads an iterator into a list of what each item was when it was drawn. segyio's iterators refill one buffer.

An item that anything else can reach is saved as it is drawn. If it has changed by the end, the saved one is used.
"""

import collections
import dis
import functools
import gc
import itertools
import re
import sys
import tempfile
import time
import types
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from treefold._errors import InputChanged
from treefold._fold.objects import ATOMS, is_immutable
from treefold._fold.ownership import ONE_HOLDER, holds_only_private_parts
from treefold._ship.arrays import LARGE_BYTES, extent_of, large_read_only_map
from treefold._ship.code import Shipment
from treefold._ship.common import NEAR_OBJECTS, Meeting, objects_in
from treefold._ship.snapshot import Snapshot, digest_of
from treefold._ship.variables import changes, take_marks
from treefold._values.arrays import Array, array_over, memory_order

_STORED = (list, tuple, set, frozenset, dict, str, bytes, range, collections.deque, np.ndarray, np.memmap)
_READERS: set[type] = {type(iter(each)) for each in ([0], (0,), {0}, {0: 0}, {0: 0}.values(), {0: 0}.items(), range(0))}
_READERS |= {itertools.count, itertools.repeat, itertools.product, itertools.combinations}
_INDEXER = type(iter(np.zeros(1)))
_PACKING_STEPS = re.compile(
    "LOAD_(FAST.*|DEREF|GLOBAL|CONST|COMMON_CONSTANT|SMALL_INT)|STORE_FAST.*|BUILD_(TUPLE|LIST|MAP|CONST_KEY_MAP)"
    "|UNPACK_SEQUENCE|COPY_FREE_VARS|RETURN_.*|RESUME|POP_(TOP|ITER)|YIELD_VALUE|JUMP_BACKWARD|END_FOR"
    "|CALL_INTRINSIC_1|RERAISE"
)
_SPOOLED_IN_MEMORY_BYTES = 32 << 20
_EXACT_S = 0.5
"""Once so long has gone into reading one large object again and again, it is read in full only now and then."""
_SHARE_OF_TIME = 0.1
_ALWAYS_CHECKED_ITEMS = 256
_PROBES = 2048
_TINY_BYTES = 1024
_LONG_TUPLE = 64


def as_sequence(items: Iterable[Any], code: dict[str, Any]) -> Sequence[Any]:
    """Something whose slices give what a loop over `items` would have seen. `code` is `fn` and `op`, by name."""
    stored: Any = items
    if type(items) in (range, tuple) or (
        type(items) in (np.ndarray, np.memmap) and stored.ndim and stored.dtype != object
    ):
        return stored  # type: ignore[no-any-return]
    iterator = iter(items)
    if type(items) in _STORED or _runs_no_code(iterator):
        return list(iterator)
    with tempfile.SpooledTemporaryFile(_SPOOLED_IN_MEMORY_BYTES) as file:
        return _Drawing(_Spool(file)).draw(iterator, code)


def _runs_no_code(iterator: Any) -> bool:
    if type(iterator) in (zip, enumerate, itertools.islice):
        parts = [part for each in gc.get_referents(iterator) for part in (each if type(each) is tuple else [each])]
        return all(_runs_no_code(part) for part in parts if isinstance(part, Iterator))
    if type(iterator) is _INDEXER:
        return all(type(each) in _STORED for each in gc.get_referents(iterator))
    if type(iterator) is types.GeneratorType and iterator.gi_code.co_name == "<genexpr>" and iterator.gi_frame:
        # Such as `((shot, model) for shot in shots)`, which only packs what it is given.
        steps = [each.opname for each in dis.get_instructions(iterator.gi_code)]
        only_packs = [*itertools.filterfalse(_PACKING_STEPS.fullmatch, steps)] in (
            ["FOR_ITER"],
            ["GET_ITER", "FOR_ITER"],
        )
        source = iterator.gi_frame.f_locals.get(".0")  # an iterator, or from Python 3.15 on the iterable itself
        return only_packs and (type(source) in _STORED or _runs_no_code(source))
    return type(iterator) in _READERS


@dataclass
class _Version:
    """What some memory held when it was last drawn."""

    digest: bytes
    probe: bytes
    spent_s: float = 0.0
    assumed_of: Array | None = None
    """Set if only the probe has been compared since the digest was taken."""
    fetch: Callable[[], Array] | None = None


class _Spool:
    """Holds copies of arrays. Memory that recurs with the same content is held once."""

    def __init__(self, file: Any) -> None:
        self._file = file
        self.versions: dict[object, _Version] = {}

    def digest(self, array: Array) -> bytes:
        if array.nbytes < LARGE_BYTES or large_read_only_map(array):
            return digest_of(array)
        last, cells = self.versions.get(key := _key(array)), array.ravel("K") if array.flags.forc else array.flat
        probe = cells[:: array.size // _PROBES + 1].tobytes()
        if last and last.spent_s > _EXACT_S and last.probe == probe:
            last.assumed_of = array
            return last.digest
        began, digest = time.monotonic(), digest_of(array)
        if last is None or last.digest != digest:
            last = self.versions[key] = _Version(digest, probe)
        last.spent_s, last.assumed_of = last.spent_s + time.monotonic() - began, None
        return digest

    def store(self, array: Array) -> Callable[[], Array]:
        """Call it after `digest`."""
        if large_read_only_map(array):
            return lambda: array
        version = self.versions.get(_key(array)) if array.nbytes >= LARGE_BYTES else None
        if version and version.fetch:
            return version.fetch
        order = memory_order(array)
        fetch = functools.partial(self._read, self._file.seek(0, 2), array.nbytes, array.dtype, array.shape, order)
        self._file.write((array.transpose(order) if order else array).ravel().view(np.uint8).data)
        if version:
            version.fetch = functools.cache(
                functools.partial(self._unless_unchanged, weakref.ref(array), version, fetch)
            )
        return version.fetch if version and version.fetch else fetch

    def assumptions_hold(self) -> bool:
        assumed = [(each, each.assumed_of) for each in self.versions.values() if each.assumed_of is not None]
        return all(digest_of(array) == version.digest for version, array in assumed)

    def _unless_unchanged(
        self, live: Callable[[], Array | None], version: _Version, fetch: Callable[[], Array]
    ) -> Array:
        return array if (array := live()) is not None and self.digest(array) == version.digest else fetch()

    def _read(self, offset: int, nbytes: int, *layout: Any) -> Array:
        self._file.seek(offset)
        self._file.readinto(memory := np.empty(nbytes, np.uint8).data)
        return array_over(memory, *layout)


def _key(array: Array) -> object:
    return extent_of(array), array.shape, array.dtype


class _Arrays:
    """A quicker `Snapshot`, for the usual item: an array, or a tuple of arrays and immutable values."""

    frames = arrays = ()

    def __init__(self, item: Any) -> None:
        self._parts, self._is_tuple = (item, True) if type(item) is tuple else ((item,), False)

    def digest(self, of_array: Callable[[Array], bytes]) -> bytes:
        arrays = (part for part in self._parts if type(part) is np.ndarray)
        return b"".join([b"%a%b" % (each.shape, of_array(each)) for each in arrays])

    def save(self, store: Callable[[Array], Callable[[], Array]]) -> Callable[[], Any]:
        stored = [(store(part), True) if type(part) is np.ndarray else (part, False) for part in self._parts]
        build: Any = tuple if self._is_tuple else next
        return lambda: build(part() if is_array else part for part, is_array in stored)


def _is_tiny_array(part: Any) -> bool:
    return type(part) is np.ndarray and part.nbytes <= _TINY_BYTES and part.dtype.kind in "biufc"


def _holds_each_once(item: Any) -> bool:
    """Whether it is a tuple whose arrays can be copied one by one, and still be what they were to each other."""
    if type(item) is not tuple:
        return False
    arrays = [id(part) for part in item if type(part) is np.ndarray]
    return len({*arrays}) == len(arrays)


def _weight(snapshot: Any) -> int:
    """The bytes that it has read one small piece at a time."""
    small = (each.nbytes for each, _ in snapshot.arrays if type(each) is np.ndarray and each.nbytes < LARGE_BYTES)
    return sum(map(len, snapshot.frames)) + sum(small)


class _Drawing:
    def __init__(self, spool: _Spool) -> None:
        self._spool = spool
        self._saved: list[tuple[int, Sequence[Any], bytes, Callable[[], Any]]] = []
        self._tiny: list[tuple[int, int | None, Array]] = []
        """Copies of tiny arrays, with their items' indices and their places in those that are tuples."""
        self._long_constants: dict[int, Any] = {}
        self._trusted: tuple[Any, ...] = ()
        """Objects with long pickles that have recurred unchanged. They are left out of each item."""
        self._digests: dict[int, bytes] = {}
        self._last_objects: dict[int, Any] = {}
        self._pickling_s = 0.0

    def draw(self, iterator: Iterator[Any], code: dict[str, Any]) -> list[Any]:
        items = list(itertools.islice(iterator, 1))
        if not items:
            return items
        self._save(items)
        (shipment := Shipment()).add(code)
        marks = take_marks([*code.items(), *shipment.reach.variables()])

        def check() -> None:
            for name in changes(marks, take_marks([*code.items(), *shipment.reach.variables()])):
                if name.rpartition(".")[2] not in shipment.reach.drawing_names - shipment.reach.mapping_names:
                    raise InputChanged(
                        f"the iterator changed `{name}`, which fn uses. Items are all drawn before fn runs, so put "
                        "the value in the item, as in `yield frequency, shot`."
                    )
            if not self._spool.assumptions_hold() or any(self._has_changed(each) for each in self._trusted):
                raise InputChanged("the iterator changed a large object that many items hold. Yield a copy of it.")

        check_at, checking_s = 0.0, 0.0
        for item in iterator:
            items.append(item)
            kind = type(item)
            is_flat = kind in ATOMS or (kind in (tuple, list) and ATOMS.issuperset(map(type, item)))
            del item
            is_private = sys.getrefcount(items[-1]) == ONE_HOLDER
            is_safe = is_flat and (is_private or kind is not list)
            if not (is_safe or self._is_constant(items[-1]) or (is_private and holds_only_private_parts(items[-1]))):
                self._save(items)
            if (now := time.monotonic()) >= check_at:
                check()
                checking_s += (seconds := time.monotonic() - now)
                check_at = now + seconds / _SHARE_OF_TIME * (
                    checking_s > _EXACT_S / 2 or len(items) > _ALWAYS_CHECKED_ITEMS
                )
        check()
        self._restore(items)
        return items

    def _restore(self, items: list[Any]) -> None:
        """The items that have changed since they were drawn."""
        for index, place, saved in self._tiny:
            item = items[index]
            live = item if place is None else item[place]
            if live.tobytes() != saved.tobytes() or live.shape != saved.shape:
                items[index] = saved if place is None else (*item[:place], saved, *item[place + 1 :])
        for index, trusted, digest, rebuild in self._saved:
            if self._snapshot(items[index], trusted).digest(self._spool.digest) != digest:
                items[index] = rebuild()

    def _save(self, items: list[Any]) -> None:
        index, item = len(items) - 1, items[-1]
        if _is_tiny_array(item):
            return self._tiny.append((index, None, item.copy("K")))
        if _holds_each_once(item) and all(type(part) in ATOMS or _is_tiny_array(part) for part in item):
            return self._tiny.extend(
                (index, k, part.copy("K")) for k, part in enumerate(item) if type(part) not in ATOMS
            )
        began, snapshot = time.monotonic(), self._snapshot(item, self._trusted)
        self._saved.append(
            (index, self._trusted, snapshot.digest(self._spool.digest), snapshot.save(self._spool.store))
        )
        if _weight(snapshot) >= LARGE_BYTES:
            self._pickling_s += time.monotonic() - began
            trusted = {*map(id, self._trusted)}
            for key, each in Meeting(item, self._last_objects, trusted).common.items():
                if key not in trusted and _weight(alone := Snapshot(each)) >= LARGE_BYTES:
                    is_same = (digest := alone.digest()) == self._digests.setdefault(key, digest)
                    if is_same and (self._pickling_s > _EXACT_S or self._is_constant(each)):
                        self._trusted += (each,)
            self._last_objects = objects_in([item], NEAR_OBJECTS)
        return None

    def _snapshot(self, item: Any, trusted: Sequence[Any]) -> Any:
        parts = item if _holds_each_once(item) else (item,)
        is_usual = all(
            part.dtype.kind in "biufc" if type(part) is np.ndarray else self._is_constant(part) for part in parts
        )
        return _Arrays(item) if is_usual else Snapshot(item, trusted)

    def _is_constant(self, value: Any) -> bool:
        """`is_immutable`, which reads a long tuple only once."""
        if type(value) not in (tuple, frozenset):
            return is_immutable(value)
        if id(value) in self._long_constants:
            return True
        if (is_constant := all(map(self._is_constant, value))) and len(value) > _LONG_TUPLE:
            self._long_constants[id(value)] = value
        return is_constant

    def _has_changed(self, value: Any) -> bool:
        return not self._is_constant(value) and Snapshot(value).digest() != self._digests[id(value)]
