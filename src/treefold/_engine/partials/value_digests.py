"""A digest that a value has again wherever it is computed again. Its pickle depends on addresses, and this does not."""

import copyreg
import enum
import marshal
import pickle
import types
from collections import Counter
from collections.abc import Callable
from typing import Any

import numpy as np
from blake3 import blake3
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

from treefold._engine.core.blocks import DIGEST_BYTES, digest
from treefold._values.arrays import memory_order

_WRITTEN_OUT = {int, float, bool, str, bytes, type(None), pickle.PickleBuffer}
_MOST_IN_A_SMALL_TUPLE = 16
_MOST_READINGS = 64
"""Of one member of sets. It is read once for each path to it, and a small graph has billions."""
_LONG_DOUBLE = np.dtype(np.longdouble)
_LONG_DOUBLE_BYTES = 10 if np.finfo(_LONG_DOUBLE).nmant == 63 else _LONG_DOUBLE.itemsize
"""On x86 it has arbitrary bytes behind it."""


def is_plain_array(value: Any) -> bool:
    return type(value) is np.ndarray and value.dtype.kind in "biufc"


def pickles_as_a_set(kind: Any) -> bool:
    if not issubclass(kind, (set, frozenset)) or kind in copyreg.dispatch_table:
        return False
    return kind.__reduce__ in (set.__reduce__, frozenset.__reduce__) and kind.__reduce_ex__ is object.__reduce_ex__


def lasting_name(obj: Any) -> str:
    """What another run of the script calls a class, or an enum's member. It is empty for all else."""
    if issubclass(type(obj), enum.Enum):
        return f"{lasting_name(type(obj))}.{obj._name_}" if obj._name_ else ""
    return f"{obj.__module__}.{obj.__qualname__}" if issubclass(type(obj), type) else ""


def digest_of_value(
    value: Any, new_pickler: Callable[[], Any], token_of: Callable[[Any], int | None], kinds: set[type]
) -> bytes:
    """It covers all that such a pickler stores. `kinds` gets the types of the parts that are not plain numbers or text.

    A class of the caller's counts by its `lasting_name`, since its pickle has its address.
    It raises `ValueError` or `RecursionError` for a value that is too tangled or too deep.
    """
    readings, members = Counter[int](), dict[int, Any]()

    def of_a_member(member: Any, outer: list[dict[int, tuple[int, Any]]]) -> bytes:
        if type(member) in _WRITTEN_OUT:
            return pickle.dumps(member)
        if len(outer) > 1:  # Only sets within sets multiply the paths.
            members[id(member)] = member  # No other may get its id.
            readings[id(member)] += 1
            if readings[id(member)] > _MOST_READINGS:
                raise ValueError("too many paths lead to one member of a set")
        return of_a_part(member, outer)

    def of_a_part(part: Any, outer: list[dict[int, tuple[int, Any]]]) -> bytes:
        seen: dict[int, tuple[int, Any]] = {}
        levels = [*outer, seen]

        def stand_in(obj: Any) -> Any:
            kind: Any = type(obj)
            if kind in _WRITTEN_OUT:  # A class that `fn` has made has a random name.
                return "a class" if kind is str and len(obj) == 32 and obj in _DYNAMIC_CLASS_TRACKER_BY_ID else None
            if kind is tuple and len(obj) <= _MOST_IN_A_SMALL_TUPLE and _WRITTEN_OUT.issuperset(map(type, obj)):
                return None  # Python may share equal ones, as it does strings.
            for depth, known in enumerate(levels):
                if id(obj) in known:
                    return depth, known[id(obj)][0]
            seen[id(obj)] = len(seen), obj
            kinds.add(kind)
            if kind is np.ndarray and obj.dtype.kind in "biufc":
                return _of_an_array(obj)
            if (name := lasting_name(obj)) and token_of(obj):
                return "named", name
            if issubclass(kind, np.longdouble | np.clongdouble):
                return (_of_an_array(np.asarray(obj)),)
            if kind in (np.ndarray, np.void) and obj.dtype.names:  # It may have arbitrary bytes between its fields.
                return kind, obj.dtype, [obj[name] for name in obj.dtype.names]
            if issubclass(kind, np.ma.MaskedArray) and obj is not np.ma.masked:
                _ = obj.fill_value  # It is set when it is first read.
            if pickles_as_a_set(kind):
                return kind, sorted(of_a_member(it, levels) for it in obj), obj.__getstate__()
            return marshal.dumps(obj, 2) if kind is types.CodeType else None  # Later versions tell what is shared.

        pickler = new_pickler()
        pickler.fast, pickler.persistent_id = True, stand_in  # A memo would tell equal strings apart.
        try:
            pickler.dump(part)
            hasher = blake3(b"".join(_of_an_array(array) for array, _ in pickler.arrays))
        finally:
            seen.clear()  # These functions are in a cycle.
        for frame in pickler.frames:
            hasher.update(frame)
        return hasher.digest(DIGEST_BYTES)

    try:
        return _of_an_array(value) if is_plain_array(value) else of_a_part(value, [])
    finally:
        members.clear()


def _of_an_array(array: Any) -> bytes:
    order = memory_order(array)
    form = f"{array.dtype.str}{array.dtype.metadata}{array.shape}{order}".encode()
    data = (array.transpose(order) if order else array).ravel().view(np.uint8)
    if array.dtype.char in "gG" and array.dtype.isnative:
        data = data.reshape(-1, _LONG_DOUBLE.itemsize)[:, :_LONG_DOUBLE_BYTES].ravel()
    return digest(memoryview(form), data.data)
