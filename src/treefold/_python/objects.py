"""The kinds of Python object that copying, comparing and shipping all need to tell apart."""

import collections
import datetime
import decimal
import enum
import fractions
import functools
import gc
import itertools
import math
import pathlib
import sys
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

ATOMS = frozenset(
    {int, float, complex, bool, str, bytes, range, type(None), decimal.Decimal, fractions.Fraction}
    | {datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
    | set(np.sctypeDict.values()) - {np.void, np.object_}
)
"""Types whose instances never change."""

CONSTANTS = (type, enum.Enum, np.dtype, pathlib.PurePath, types.FunctionType, types.ModuleType, np.ufunc)
"""Their instances are never copied."""

_TRANSPARENT = {object, dict, list, tuple, set, frozenset, bytearray, types.SimpleNamespace, collections.deque}
_TRANSPARENT |= {collections.defaultdict, collections.OrderedDict}
HEAP_TYPE = 1 << 9
_PARTS_LOOKED_AT = 32


def compares_by_identity(value: Any) -> bool:
    kind: Any = type(value)
    return kind.__eq__ is object.__eq__ and kind.__hash__ is object.__hash__


def is_immutable(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return all(map(is_immutable, value))
    return type(value) in ATOMS or issubclass(type(value), CONSTANTS)


def is_tensor(value: Any) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("torch"), "Tensor", ()))


def shows_all_its_state(value: Any) -> bool:
    """False for extension types, which may point to memory that the garbage collector does not see."""
    kind: Any = type(value)
    return _is_transparent(kind)


@functools.lru_cache(maxsize=256)
def _is_transparent(kind: type) -> bool:
    return all(
        base in _TRANSPARENT or not isinstance(vars(base).get("__new__"), types.BuiltinFunctionType)
        for base in kind.__mro__
    ) and bool(kind in _TRANSPARENT or kind.__flags__ & HEAP_TYPE)


def reachable(value: Any) -> Iterator[Any]:
    """`value` and the objects inside it, each once. Atoms and constants inside it are left out."""
    pending, seen = [value], {id(value)}
    while pending:
        yield (value := pending.pop())
        if not issubclass(type(value), CONSTANTS):
            parts = value.ravel() if type(value) is np.ndarray and value.dtype == object else gc.get_referents(value)
            found = {id(part): part for part in parts if type(part) not in ATOMS and id(part) not in seen}
            seen.update(found)
            pending += (part for part in found.values() if not issubclass(type(part), CONSTANTS))


def first_large_array(value: Any) -> Any:
    """An array of a megabyte or more near the top of `value`, or None."""
    parts = [value]
    for part in itertools.islice(parts, _PARTS_LOOKED_AT):
        if isinstance(part, np.ndarray) and part.nbytes >= 1 << 20:
            return part
        if not issubclass(type(part), CONSTANTS) and sys.getsizeof(part, 0) < 1 << 12:
            parts += (each for each in gc.get_referents(part) if type(each) not in ATOMS)
    return None


def sizes(value: Any) -> Iterator[int]:
    """They add up to the memory that `value` and what it holds take, roughly."""
    for part in reachable(value):
        if issubclass(type(part), np.ndarray) or is_tensor(part):
            yield part.itemsize * math.prod(part.shape)
        elif not issubclass(type(part), CONSTANTS):
            yield sys.getsizeof(part, 0)
            yield sum(len(each) for each in gc.get_referents(part) if type(each) in (str, bytes))


def is_larger(value: Any, most_bytes: int) -> bool:
    return any(total > most_bytes for total in itertools.accumulate(sizes(value)))
