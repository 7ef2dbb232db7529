"""The cached functions and kernels that outlive their jobs in a worker.

Each copy of a job has its own objects. A cache that holds one, such as a view of a work buffer, would not see another
copy's writes. So it serves only the copy that filled it.
"""

import types
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from treefold._pack.arrays import extent_of
from treefold._pack.caches import CACHE, ONE_COPY_ONLY, is_fixed, users_parts, within
from treefold._pack.variables import Variables
from treefold._python.objects import referents

_MOST_KEPT = 1024


@dataclass(eq=False)
class State:
    """What one copy of a job has loaded."""

    values: list[Any] = field(default_factory=list)
    regions: list[memoryview] = field(default_factory=list)
    caches: dict[str, "_Kept"] = field(default_factory=dict)
    bindings: dict[str, list[Any]] = field(default_factory=dict)
    """What the variables of each name referred to when they were loaded."""

    def note_bindings(self, leaves: Variables) -> None:
        known = set(self.bindings)
        for name, value in leaves:
            if name not in known:
                self.bindings.setdefault(name, []).append(value)

    def has_been_rebound(self, leaves: Variables) -> bool:
        return any(all(value is not each for each in self.bindings.get(name, ())) for name, value in leaves)

    def is_held_by(self, cache: Any) -> bool:
        fill = [each for each in referents(cache) if type(each) is types.FunctionType][-1]  # It follows the entries.
        entries = [each for each in referents(cache) if each is not fill and each is not vars(cache)]
        held = {id(each): each for each in within(entries, referents)}
        arrays = [each for each in held.values() if issubclass(type(each), np.ndarray)]
        starts = np.array([extent_of(each)[0] for each in arrays])
        extents = (extent_of(np.frombuffer(each, np.uint8)) for each in self.regions if arrays)
        if any(((low <= starts) & (starts < high)).any() for low, high, _ in extents):
            return True
        kinds = {kind for kind in {*map(type, held.values())} if not (is_fixed(kind) or issubclass(kind, np.ndarray))}
        changing = {*map(id, arrays), *(key for key, each in held.items() if type(each) in kinds)}
        is_own_dict_only = len(changing) == 1
        return not (is_own_dict_only or changing.isdisjoint(map(id, within(self.values, users_parts))))


@dataclass
class _Kept:
    stamp: str
    cache: Any
    users: list[State] = field(default_factory=list)
    clean_misses: int = 0
    """The cache's count when it last held nothing of any user's."""

    def is_clean(self) -> bool:
        if type(self.cache) is CACHE and (misses := self.cache.cache_info().misses) != self.clean_misses:
            if any(state.is_held_by(self.cache) for state in self.users):
                return False
            self.clean_misses = misses
        return True

    def can_be_shared(self) -> bool:
        """Nothing shows yet what an empty one will hold."""
        return not self.users or (self.is_clean() and (type(self.cache) is not CACHE or self.clean_misses > 0))


class KeptCaches(dict[str, _Kept]):
    """By token."""

    def take(self, token: str, stamp: str, build: Callable[[], Any], state: State) -> Any:
        if token not in state.caches or state.caches[token].stamp != stamp:
            kept = self.pop(token, None)
            if not (kept and kept.stamp == stamp != ONE_COPY_ONLY and kept.can_be_shared()):
                kept = _Kept(stamp, build())
            kept.users.append(state)
            self[token] = state.caches[token] = kept
            if len(self) > _MOST_KEPT:
                del self[next(iter(self))]
        return state.caches[token].cache

    def give_back(self, state: State, leaves: Variables) -> None:
        """If `fn` has assigned to a variable, a cached function may have read that value, or have been what set it."""
        is_rebound = bool(state.caches) and state.has_been_rebound(leaves)
        while state.caches:
            token, kept = state.caches.popitem()
            is_stale = kept.stamp == ONE_COPY_ONLY or (is_rebound and type(kept.cache) is CACHE)
            if self.get(token) is kept and (is_stale or not kept.is_clean()):
                del self[token]
            kept.users.remove(state)

    def forget_functions(self) -> None:
        """Compiled kernels stay."""
        for token in [token for token, kept in self.items() if type(kept.cache) is CACHE]:
            del self[token]

    def clear_one(self, token: str) -> None:
        if token in self:
            self.pop(token).cache.cache_clear()
