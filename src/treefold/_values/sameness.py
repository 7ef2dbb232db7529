"""Proves that one value can stand for another. `compare` only finds differences that are worth an error."""

import contextlib
import operator
import struct
import types
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._python.objects import CONSTANTS
from treefold._python.reductions import reduction_of
from treefold._values.arrays import memory_order

_PLAIN_ATOMS = frozenset({int, bool, str, bytes, type(None)})
_FUNCTION_FIELDS = operator.attrgetter("__name__", "__defaults__", "__kwdefaults__", "__dict__", "__closure__")

_Pairs = Iterable[tuple[Any, Any]]
_Reductions = Callable[[Any, Any], tuple[Any, Any]]


def _reductions(a: Any, b: Any) -> tuple[Any, Any]:
    return reduction_of(a), reduction_of(b)


def are_same(first: Any, second: Any) -> bool:
    """Whether they have the same types, order and bits all through."""
    return _all_same([(first, second)], _reductions)


def have_same_parts(first: Iterable[Any], second: Iterable[Any], take_apart: _Reductions = _reductions) -> bool:
    """The same for two objects that have been taken apart. `take_apart` does that to each pair inside them."""
    return _all_same(zip(first, second, strict=True), take_apart)


def _all_same(pairs: _Pairs, take_apart: _Reductions) -> bool:
    pending, seen = [*pairs], dict[tuple[int, int], Any]()
    with contextlib.suppress(Exception):  # What cannot be taken apart is not proved to be the same.
        while pending:
            a, b = pair = pending.pop()
            if a is b or (id(a), id(b)) in seen:
                continue
            if (parts := _parts_to_compare(a, b, take_apart)) is None:
                return False
            if parts:
                seen[id(a), id(b)] = pair  # No id here can then be used again.
                pending += parts
        return True
    return False


def _parts_to_compare(a: Any, b: Any, take_apart: _Reductions) -> _Pairs | None:
    """None if they differ already."""
    kind = type(a)
    if kind is not type(b):
        return None
    if kind in _PLAIN_ATOMS or kind is bytearray or issubclass(kind, type | types.CodeType):
        is_same = a == b
    elif kind is float:
        is_same = struct.pack("d", a) == struct.pack("d", b)
    elif kind is memoryview:
        is_same = bytes(a) == bytes(b)
    elif kind is complex:
        return (a.real, b.real), (a.imag, b.imag)
    elif kind in (list, tuple, dict):
        return _parts_of_containers(a, b)
    elif kind in (set, frozenset):
        twins = {each: each for each in b}
        return [(each, twins[each]) for each in a] if a == b else None
    elif kind is np.ndarray or (issubclass(kind, np.generic) and kind is not np.void):
        return _parts_of_arrays(np.asarray(a), np.asarray(b))
    elif (essence := without_traces_of_reads(a)) is not None:
        return [(essence, without_traces_of_reads(b))]
    elif kind is types.FunctionType:
        is_alike = a.__code__ == b.__code__ and a.__globals__ is b.__globals__
        return zip(_FUNCTION_FIELDS(a), _FUNCTION_FIELDS(b), strict=True) if is_alike else None
    elif kind is types.CellType:
        return [(a.cell_contents, b.cell_contents)]
    elif issubclass(kind, CONSTANTS) or kind is types.BuiltinFunctionType:
        is_same = a == b
    else:
        first, second = take_apart(a, b)
        return zip(first, second, strict=True) if first and second else None
    return () if is_same else None


def without_traces_of_reads(value: Any) -> Any:
    """What counts of a masked array or a sparse matrix, whose private attributes change as it is read. Else None."""
    if (kind := type(value)) is np.ma.MaskedArray:
        own = {name: part for name, part in vars(value).items() if not name.startswith("_")}
        return [value.data, np.ma.getmaskarray(value), value.fill_value, value.hardmask, own]
    if hasattr(kind, "tocsr") and not issubclass(kind, dict):
        return {name: part for name, part in vars(value).items() if not name.startswith("_has_")}
    return None


def _parts_of_containers(a: Any, b: Any) -> _Pairs | None:
    if len(a) != len(b):
        return None
    a, b = ([*a, *a.values()], [*b, *b.values()]) if type(a) is dict else (a, b)
    kinds = [*map(type, a)]
    if _PLAIN_ATOMS.issuperset(kinds):
        return () if kinds == [*map(type, b)] and a == b else None
    return zip(a, b, strict=True)


def _parts_of_arrays(a: Any, b: Any) -> _Pairs | None:
    if a.dtype != b.dtype or a.shape != b.shape or (a.size and memory_order(a) != memory_order(b)):
        return None
    if a.dtype.names:  # The bytes between fields are arbitrary.
        return [(a[name], b[name]) for name in a.dtype.names]
    if a.dtype.hasobject or a.dtype.char in "gG":  # So are a long double's last ones.
        return [(a.tolist(), b.tolist())] if a.dtype.hasobject else () if np.array_equal(a, b, True) else None
    words = f"u{a.itemsize}" if a.itemsize in (1, 2, 4, 8) else f"V{a.itemsize}"
    return () if not a.nbytes or np.array_equal(a.view(words), b.view(words)) else None
