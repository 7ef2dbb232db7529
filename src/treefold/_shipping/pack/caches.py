"""`functools` caches and compiled kernels, which a worker builds anew."""

import functools
import secrets
import weakref
from collections.abc import Callable
from typing import Any

from treefold._libraries.row import Recipe
from treefold._libraries.table import recipe_of_kernel
from treefold._python.frames import add_to_recursion_limit
from treefold._shipping.pack.cache_entries import CACHE as CACHE
from treefold._shipping.pack.cache_entries import CacheEntry, pairs_in

ONE_COPY_ONLY = ""
"""The stamp of a kernel that serves only the copy of a job that built it."""

fill_listeners: list[Callable[[Any, Any], None]] = []
"""Each is called with a worker's cache and a value that it is about to keep."""

_FRAMES_OF_A_FILL = 2
_given: dict[int, Any] = {}
"""By the id of a cache: the value of the entry that it is being given."""
_lru_cache = functools.lru_cache  # A worker replaces it.
_listened_to: weakref.WeakSet[Any] = weakref.WeakSet()
_tokens: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def compute(cache: Any, function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    """The value of a new entry. A worker replaces it: see `_guards/checks/cached_values`."""
    return function(*arguments, **keywords)


def fill(cache: Any, entries: list[CacheEntry]) -> None:
    """A cache takes an entry only from what it calls."""
    try:
        for arguments, keywords, _given[id(cache)] in entries:
            cache(*arguments, **keywords)
    finally:
        _given.pop(id(cache), None)


def recipe_of(obj: Any) -> Recipe | None:
    """How to build an empty one like it, or None if it is no cache or kernel."""
    return (_new_cache, (obj.__wrapped__, obj.cache_parameters())) if type(obj) is CACHE else recipe_of_kernel(obj)


def results_in(cache: Any) -> list[Any]:
    if type(cache) is CACHE:
        return [value for _, value in pairs_in(cache)]
    return list(store_of(cache).values())


def store_of(function: Any) -> Any:
    """The dict in which a library's decorator, such as cachetools', keeps its results, or None."""
    store = vars(function).get("cache")
    store = getattr(store, "_Cache__data", store)
    return store if issubclass(type(store), dict) else None


def token_of(cache: Any) -> str:
    return _tokens.setdefault(cache, secrets.token_hex(8))


def listened_to(cache: Any) -> Any:
    """An empty one like it, which tells the `fill_listeners`."""
    return _new_cache(cache.__wrapped__, cache.cache_parameters())


def is_listened_to(cache: Any) -> bool:
    return cache in _listened_to


def _new_cache(function: Any, parameters: dict[str, Any]) -> Any:
    def fill(*arguments: Any, **keywords: Any) -> Any:
        if id(own()) in _given:
            return _given.pop(id(own()))
        add_to_recursion_limit(_FRAMES_OF_A_FILL)
        try:
            value = compute(own(), function, arguments, keywords)
        finally:
            add_to_recursion_limit(-_FRAMES_OF_A_FILL)
        for listener in fill_listeners:
            listener(own(), value)
        return value

    cache = functools.update_wrapper(_lru_cache(**parameters)(fill), function)
    own = weakref.ref(cache)  # A cycle would keep its values until a collection.
    _listened_to.add(cache)
    return cache
