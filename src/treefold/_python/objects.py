"""The kinds of Python object that copying, comparing and shipping all need to tell apart."""

import builtins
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
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.torch import is_tensor
from treefold._python.mentions import mentions

ATOMS = frozenset(
    {int, float, complex, bool, str, bytes, range, type(None), decimal.Decimal, fractions.Fraction}
    | {datetime.date, datetime.datetime, datetime.time, datetime.timedelta}
    | set(np.sctypeDict.values()) - {np.void, np.object_}
)
"""Types whose instances never change."""

TEXTS = frozenset({str, bytes})
CONSTANTS = (type, enum.Enum, np.dtype, pathlib.PurePath, types.FunctionType, types.ModuleType, np.ufunc)
"""Their instances are never copied."""

CODE = (type, types.FunctionType, types.ModuleType)
_TRANSPARENT = {object, dict, list, tuple, set, frozenset, bytearray, types.SimpleNamespace, collections.deque}
_TRANSPARENT |= {collections.defaultdict, collections.OrderedDict}
SENTINEL: Any = getattr(builtins, "sentinel", None)
"""Python 3.15 has this class."""
HEAP_TYPE = 1 << 9
_PARTS_LOOKED_AT = 32


def compares_by_identity(value: Any) -> bool:
    kind: Any = type(value)
    return kind is SENTINEL or kind.__eq__ is object.__eq__ or (_is_hashed_by_address(kind) and not is_tensor(value))


def _is_hashed_by_address(kind: Any) -> bool:
    """Whatever its `==` means, a copy is then another key. So it is for a variable of `uncertainties`."""
    if type(how := kind.__hash__) is not types.FunctionType or how.__code__.co_names not in (("id",), ("hash", "id")):
        return False
    return "id" in mentions(how.__code__).globals  # and not `self.id`


def needs_a_token(value: Any) -> bool:
    """Whether a copy would be another key. A tensor has an `==`, but is hashed by its address."""
    return compares_by_identity(value) or is_tensor(value)


def is_immutable(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return all(map(is_immutable, value))
    return type(value) in ATOMS or issubclass(type(value), CONSTANTS)


def shows_all_its_state(value: Any) -> bool:
    """False for extension types, which may point to memory that the garbage collector does not see."""
    kind: Any = type(value)
    return is_transparent(kind)


@functools.lru_cache(maxsize=256)
def is_transparent(kind: type) -> bool:
    return all(
        base in _TRANSPARENT or not isinstance(vars(base).get("__new__"), types.BuiltinFunctionType)
        for base in kind.__mro__
    ) and bool(kind in _TRANSPARENT or kind.__flags__ & HEAP_TYPE)


def referents(*values: Any) -> list[Any]:
    """What the collector sees in them, which leaves out the elements of arrays and the insides of some extensions."""
    return gc.get_referents(*values)


def tracked_referents(values: list[Any]) -> Iterator[Any]:
    """Those that can lead to a class or a function."""
    return filter(gc.is_tracked, gc.get_referents(*values))


def walk(
    level: list[Any],
    parts_of: Callable[[Any], Iterable[Any]] = gc.get_referents,
    *,
    ends: tuple[type, ...] = CONSTANTS,
    long_text: int = sys.maxsize,
    most: int = sys.maxsize,
) -> Iterator[Any]:
    """Some values and what they hold, each once and nearest first, but for atoms and instances of the `ends`.

    Text that is longer than `long_text` counts as an object.
    It takes the `most` first objects of each level, and begins no further level once it has given so many.
    """
    seen: dict[int, Any] = {}
    while level and len(seen) < most:
        near, level = level[:most], []
        for each in near:
            if (kind := type(each)) in ATOMS and not (kind in TEXTS and len(each) > long_text):
                continue
            if id(each) not in seen and not issubclass(kind, ends):
                seen[id(each)] = each
                yield each
                level += parts_of(each)


def reachable(value: Any) -> Iterator[Any]:
    """`value`, whatever it is, and the objects inside it that are neither atoms nor constants."""
    return walk([value], _parts_but_atoms) if _has_parts(value) else iter([value])


def _has_parts(value: Any) -> bool:
    return type(value) not in ATOMS and not issubclass(type(value), CONSTANTS)


def _parts_but_atoms(value: Any) -> list[Any]:
    parts = value.ravel() if type(value) is np.ndarray and value.dtype == object else gc.get_referents(value)
    return [part for part in parts if type(part) not in ATOMS]


def first_large_array(value: Any) -> Any:
    """An array of a megabyte or more near the top of `value`, or None."""
    parts = walk([value], lambda part: gc.get_referents(part) if sys.getsizeof(part, 0) < 1 << 12 else ())
    arrays = (part for part in itertools.islice(parts, _PARTS_LOOKED_AT) if isinstance(part, np.ndarray))
    return next((array for array in arrays if array.nbytes >= 1 << 20), None)


def sizes(value: Any) -> Iterator[int]:
    """They add up to the memory that `value` and what it holds take, roughly."""
    for part in reachable(value):
        if issubclass(type(part), np.ndarray) or is_tensor(part) or is_cupy_array(part):
            yield part.itemsize * math.prod(part.shape)
        elif not issubclass(type(part), CONSTANTS):
            yield sys.getsizeof(part, 0)
            yield sum(len(each) for each in gc.get_referents(part) if type(each) in TEXTS)


def is_larger(value: Any, most_bytes: int) -> bool:
    return any(total > most_bytes for total in itertools.accumulate(sizes(value)))
