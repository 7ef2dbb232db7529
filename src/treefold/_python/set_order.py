"""A set's order follows the size of its table and its history of collisions and removals. A copy has neither.

So the table of a set of numbers is copied slot by slot. Other members, such as strings, have other hashes in each
process, and a loop's order of those differs from run to run too.
"""

import ctypes
import functools
import gc
import io
import itertools
import operator
import pickle
from typing import Any

import numpy as np
from numpy.typing import NDArray

_NUMBERS = frozenset(
    {int, float, complex, bool} | {each for each in np.sctypeDict.values() if issubclass(each, np.number)}
)
_FIRST_MEMBERS = _NUMBERS | {tuple}
_SMALL_TABLE = 8
_MEMBER, _REMOVED = 1, 2


class _Set(ctypes.Structure):
    """The start of `PySetObject`, from CPython's `setobject.h`."""

    _fields_ = tuple((name, ctypes.c_ssize_t) for name in ("references", "type", "fill", "used", "mask", "table"))


def written_by(pickler: Any) -> list[Any]:
    """The objects in its memo. The collector lists them ten times as fast, but not in the first releases of 3.11."""
    return gc.get_referents(pickler) if _collector_sees_memos() else [each for _, each in pickler.memo.copy().values()]


def sets_of_numbers(objects: list[Any]) -> list[Any]:
    """By their first members."""
    sets = itertools.compress(objects, map({set, frozenset}.__contains__, map(type, objects)))
    return [each for each in sets if len(each) > 1 and type(next(iter(each))) in _FIRST_MEMBERS]


def slots_to_keep(members: Any) -> bytes | None:
    """What each slot of a set or a frozenset holds. None if pickle's own copy is as good, or none can be."""
    if len(members) < 2 or not (_are_numbers(members) and _is_laid_out_as_expected()):
        return None
    slots, plain = _slots(members), type(members)([*members])
    return None if all(map(operator.is_, plain, members)) and _slots(plain) == slots else slots


def with_slots(kind: type, members: list[Any], slots: bytes) -> Any:
    """`members` are in their set's order."""
    made, kinds = kind(members[:1]), np.frombuffer(slots, np.uint8)  # An empty frozenset may be shared.
    hashes, head = np.fromiter(map(hash, members), np.intp), _Set.from_address(id(made))
    held = np.fromiter(members, object)
    addresses = _words_at(held.ctypes.data, len(held))
    if len(slots) > _SMALL_TABLE:
        if not (table := _api("PyMem_Calloc", ctypes.c_ssize_t, ctypes.c_size_t, ctypes.c_size_t)(len(slots), 16)):
            raise MemoryError
        head.table, head.mask = table, len(slots) - 1
    rows, table = np.stack([addresses, hashes], axis=1), _table(made)
    addresses[1:] = 0  # The array's references pass to the set, which holds the first already.
    table[:] = 0
    table[kinds == _MEMBER] = rows
    table[kinds == _REMOVED] = _dummy(), -1
    head.fill, head.used = np.count_nonzero(kinds), len(members)
    return made


def with_saved_slots(kind: type, members: list[Any], slots: bytes) -> Any:
    """Anyone may have written them, under any Python. It is a plain copy unless they make a sound table here."""
    plain, size = kind(members), len(slots)
    is_a_table = size >= _SMALL_TABLE and size.bit_count() == 1 and max(slots) <= _REMOVED and 4 * slots.count(0) > size
    fits = slots.count(_MEMBER) == len(members) == len(plain) > 1
    if not (is_a_table and fits and _are_numbers(members) and _is_laid_out_as_expected()):
        return plain
    made = with_slots(kind, members, slots)
    return made if all(map(made.__contains__, members)) else plain


def copy_of(members: Any) -> Any:
    """A shallow one, in the same order."""
    if slots := slots_to_keep(members):
        return with_slots(type(members), [*members], slots)
    return type(members)([*members]) if _are_numbers(members) else members.copy()


def _are_numbers(members: Any) -> bool:
    """Or tuples of them. A NaN is hashed by its address."""
    if type(next(iter(members), 0)) not in _FIRST_MEMBERS:
        return False
    kinds = {*map(type, members)}
    if kinds == {int}:
        return True
    return all(
        _are_numbers(each) if type(each) is tuple else type(each) in _NUMBERS and each == each for each in members
    )


def _table(members: Any) -> NDArray[np.intp]:
    """Each row has a key's address and its hash."""
    head = _Set.from_address(id(members))
    return _words_at(head.table, 2 * (head.mask + 1)).reshape(-1, 2)


def _words_at(address: int, count: int) -> NDArray[np.intp]:
    return np.frombuffer(memoryview((ctypes.c_ssize_t * count).from_address(address)), np.intp)


def _slots(members: Any) -> bytes:
    keys = _table(members)[:, 0]
    return bytes(((keys != 0).astype(np.uint8) + (keys == _dummy())).tobytes())


@functools.cache
def _collector_sees_memos() -> bool:
    (pickler := pickle.Pickler(io.BytesIO())).dump(written := {1})
    return any(each is written for each in gc.get_referents(pickler))


@functools.cache
def _dummy() -> int:
    """What stands in a slot whose member was removed."""
    return ctypes.c_ssize_t.in_dll(ctypes.pythonapi, "_PySet_Dummy").value


@functools.cache
def _api(name: str, result: Any, *arguments: Any) -> Any:
    return ctypes.PYFUNCTYPE(result, *arguments)((name, ctypes.pythonapi))


@functools.cache
def _is_laid_out_as_expected() -> bool:
    """It only reads, and follows no pointer before the rest has proved right."""
    (probe := {*range(1000, 1006)}).remove(1001)
    head = _Set.from_address(id(probe))
    if (head.type, head.fill, head.used, head.mask) != (id(set), 6, 5, 31):
        return False
    return [(key, code) for key, code in _table(probe).tolist() if key and code != -1] == [(id(n), n) for n in probe]
