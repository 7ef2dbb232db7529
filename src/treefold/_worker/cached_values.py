"""Notices changes to what cached functions and cached properties hold. Each value is marked as it is made."""

import functools
from collections.abc import Callable
from typing import Any, ClassVar, NamedTuple

from treefold._pack import caches
from treefold._pack.lazy_fields import LazyFields
from treefold._python.objects import is_immutable


class _Entry(NamedTuple):
    name: str
    value: Any
    mark: object


class CachedValues:
    current: ClassVar["CachedValues | None"] = None
    """That of the running task."""

    def __init__(self, lazy: LazyFields, mark: Callable[[Any, bool], object]) -> None:
        """`mark` is also told whether it sees the value for the first time."""
        self._lazy, self._mark = lazy, mark
        self._of_functions: dict[int, dict[int, _Entry]] = {}
        """By the ids of the cache and the value."""
        self._of_properties: dict[tuple[int, str], _Entry] = {}
        self._changed: set[str] = set()

    def add_new_caches(self) -> None:
        """With the values that they have already."""
        while new := [cache for key, cache in list(self._lazy.caches.items()) if key not in self._of_functions]:
            for cache in new:
                self._of_functions[id(cache)] = {}
                for value in caches.results_in(cache):
                    self._add(cache, value)

    def function_filled(self, cache: Any, value: Any) -> None:
        if (entries := self._of_functions.get(id(cache))) is None:
            return
        if 4 * len(entries) > 5 * cache.cache_info().currsize:  # What it has dropped must not stay in memory.
            for key in entries.keys() - map(id, caches.results_in(cache)):
                self._check(entries.pop(key, None))
        self._add(cache, value)
        self.add_new_caches()

    def property_filled(self, owner: Any, name: str, value: Any) -> None:
        if self._lazy.knows(owner):
            self._lazy.filled[id(owner), name] = value
            entry = _Entry(f"what `{type(owner).__name__}.{name}` has cached", value, self._mark(value, True))
            self._of_properties[id(owner), name] = entry
            self.add_new_caches()

    def changes(self) -> set[str]:
        for entries in [self._of_properties.values(), *map(dict.values, list(self._of_functions.values()))]:
            for entry in list(entries):
                self._check(entry)
        return self._changed

    def _add(self, cache: Any, value: Any) -> None:
        if not (is_immutable(value) or id(value) in self._of_functions[id(cache)]):
            name = f"what `{getattr(cache, '__name__', 'a function')}` has cached"
            self._of_functions[id(cache)][id(value)] = _Entry(name, value, self._mark(value, True))

    def _check(self, entry: _Entry | None) -> None:
        if entry and entry.name not in self._changed and self._mark(entry.value, False) != entry.mark:
            self._changed.add(entry.name)


def install() -> None:
    compute = functools.cached_property.__get__

    def get(self: Any, owner: Any, kind: Any = None) -> Any:
        """Python calls it only while the owner lacks the value."""
        value = compute(self, owner, kind)
        if CachedValues.current:
            CachedValues.current.property_filled(owner, self.attrname, value)
        return value

    def function_filled(cache: Any, value: Any) -> None:
        if CachedValues.current:
            CachedValues.current.function_filled(cache, value)

    functools.cached_property.__get__ = get  # type: ignore[assignment, method-assign]
    caches.fill_listeners.append(function_filled)
