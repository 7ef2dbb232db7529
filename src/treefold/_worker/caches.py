"""The cached functions and kernels that outlive their jobs in a worker.

Each copy of a job has its own objects. A cache that holds one, such as a view of a work buffer, would not see another
copy's writes. So it serves only the copy that filled it.
"""

import collections
import enum
import functools
import gc
import re
import types
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from treefold._fold.objects import ATOMS, CONSTANTS, attributes
from treefold._ship.arrays import extent_of
from treefold._ship.caches import ONE_JOB_ONLY
from treefold._ship.packages import is_library_module, top_of

_CACHE = type(functools.cache(len))
_MOST_KEPT = 1024
_MOST_SEARCHED = 200_000
_CONTAINERS = (list, dict, set, bytearray, collections.deque, types.SimpleNamespace)
_HOLDERS = (tuple, types.CellType, types.MethodType, functools.partial)
_ENDS = (type, enum.Enum, types.ModuleType, types.CodeType, types.FrameType)
_FIXED = {("devito", "Grid"), ("devito", "Dimension"), ("logging", "Logger")}
_COMPILERS = ("numba", "jax", "jaxlib")  # a kernel has the values that it was compiled with, in the caller too


@dataclass(eq=False)
class State:
    """What one copy of a job has loaded."""

    values: list[Any] = field(default_factory=list)
    regions: list[memoryview] = field(default_factory=list)
    caches: dict[str, "_Kept"] = field(default_factory=dict)

    def is_held_by(self, cache: Any) -> bool:
        entries = [
            each for each in gc.get_referents(cache) if each is not cache.__wrapped__ and each is not vars(cache)
        ]
        held = {id(each): each for each in _within(entries, gc.get_referents)}
        arrays = [each for each in held.values() if issubclass(type(each), np.ndarray) and each.flags.writeable]
        starts = np.array([extent_of(each)[0] for each in arrays])
        extents = (extent_of(np.frombuffer(each, np.uint8)) for each in self.regions if arrays)
        if any(((low <= starts) & (starts < high)).any() for low, high, _ in extents):
            return True
        kinds = {kind for kind in {*map(type, held.values())} if not (_is_fixed(kind) or issubclass(kind, np.ndarray))}
        changing = {*map(id, arrays), *(key for key, each in held.items() if type(each) in kinds)}
        is_own_dict_only = len(changing) == 1
        return not (is_own_dict_only or changing.isdisjoint(map(id, _within(self.values, _users_parts))))


@dataclass
class _Kept:
    stamp: str
    cache: Any
    users: list[State] = field(default_factory=list)
    clean_misses: int = 0
    """The cache's count when it last held nothing of any user's."""

    def is_clean(self) -> bool:
        if type(self.cache) is _CACHE and (misses := self.cache.cache_info().misses) != self.clean_misses:
            if any(state.is_held_by(self.cache) for state in self.users):
                return False
            self.clean_misses = misses
        return True

    def can_be_shared(self) -> bool:
        """Nothing shows yet what an empty one will hold."""
        return not self.users or (self.is_clean() and (type(self.cache) is not _CACHE or self.clean_misses > 0))


class KeptCaches(dict[str, _Kept]):
    """By token."""

    def take(self, token: str, stamp: str, build: Callable[[], Any], state: State) -> Any:
        if token not in state.caches or state.caches[token].stamp != stamp:
            kept = self.pop(token, None)
            kept = kept if kept and kept.stamp == stamp and kept.can_be_shared() else _Kept(stamp, build())
            kept.users.append(state)
            self[token] = state.caches[token] = kept
            if len(self) > _MOST_KEPT:
                del self[next(iter(self))]
        return state.caches[token].cache

    def give_back(self, state: State) -> None:
        while state.caches:
            token, kept = state.caches.popitem()
            if self.get(token) is kept and (kept.stamp.startswith(ONE_JOB_ONLY) or not kept.is_clean()):
                del self[token]
            kept.users.remove(state)

    def clear_one(self, token: str) -> None:
        if token in self:
            self.pop(token).cache.cache_clear()


def _within(level: list[Any], parts_of: Callable[[Any], Iterable[Any]]) -> Iterator[Any]:
    """Nearest first. A function's globals are left out, since they are always those of the copy that runs."""
    seen: dict[int, Any] = {}
    while level and len(seen) < _MOST_SEARCHED:
        near, level = level[:_MOST_SEARCHED], []
        for each in near:
            if (kind := type(each)) in ATOMS or id(each) in seen or issubclass(kind, _ENDS):
                continue
            seen[id(each)] = each
            yield each
            if kind is types.FunctionType:
                level += each.__closure__, each.__defaults__, each.__kwdefaults__
            elif kind is _CACHE:
                level.append(each.__wrapped__)
            elif top_of(str(kind.__module__)) not in _COMPILERS:
                level += parts_of(each)


def _is_fixed(kind: Any) -> bool:
    if issubclass(kind, (*CONSTANTS, *_HOLDERS, frozenset, types.BuiltinFunctionType, re.Pattern, _CACHE)):
        return True
    names = ((top_of(str(each.__module__)), each.__name__) for each in kind.__mro__)
    is_frozen = getattr(getattr(kind, "__dataclass_params__", None), "frozen", False)
    return is_frozen or any(name[0] in _COMPILERS or name in _FIXED for name in names)


def _users_parts(obj: Any) -> Iterable[Any]:
    """A library's object counts as a whole."""
    if issubclass(type(obj), (*_CONTAINERS, *_HOLDERS)):
        return gc.get_referents(obj)
    return () if is_library_module(type(obj).__module__) else attributes(obj).values()
