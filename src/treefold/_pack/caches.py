"""`functools` caches and compiled kernels. A worker keeps each from job to job, while its stamp is the same."""

import collections
import enum
import functools
import re
import secrets
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from treefold._libraries.row import Recipe
from treefold._libraries.table import recipe_of_kernel, row_of
from treefold._pack.packages import is_library_module
from treefold._python.containers import attributes
from treefold._python.objects import CONSTANTS, referents, walk

ONE_COPY_ONLY = ""
"""The stamp of one that could point into a job's state, and so serves only the copy of that state that built it."""

clear_listeners: weakref.WeakSet[Any] = weakref.WeakSet()
"""Each has `cache_cleared(token)` called when the caller clears a cache that workers may have."""

fill_listeners: list[Callable[[Any, Any], None]] = []
"""Each is called with a worker's cache and a value that it is about to keep."""

CACHE: Any = type(functools.cache(len))
_MOST_SEARCHED = 200_000
_CONTAINERS = (list, dict, set, bytearray, collections.deque, types.SimpleNamespace)
_HOLDERS = (tuple, types.CellType, types.MethodType, functools.partial)
_ENDS = (type, enum.Enum, types.ModuleType, types.CodeType, types.FrameType)
_tokens: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def recipe_of(obj: Any) -> Recipe | None:
    """How to build an empty one like it, or None if it is no cache or kernel."""
    return (_new_cache, (obj.__wrapped__, obj.cache_parameters())) if type(obj) is CACHE else recipe_of_kernel(obj)


def can_reach_what_changes(cache: Any, variables: Iterable[tuple[str, Any]]) -> bool:
    """Whether a `functools` cache's function can reach an array or a mutable object, given its globals."""
    reached = within([cache, *(value for _, value in variables)], users_parts) if type(cache) is CACHE else ()
    return not all(is_fixed(type(each)) for each in reached)


def results_in(cache: Any) -> list[Any]:
    """The values that a `functools` cache holds. Only the collector shows them."""
    parts, info = referents(cache), cache.cache_info()
    if info.maxsize is None:
        return [*next(each for each in parts if type(each) is dict).values()]
    return parts[2 : 1 + 3 * info.currsize : 3]  # After its type come each entry's key, value and type.


def token_of(cache: Any) -> str:
    return _tokens.setdefault(cache, secrets.token_hex(8))


def times_cleared(cache: Any) -> int:
    if type(cache) is not CACHE:
        return 0
    return int(getattr(vars(cache).setdefault("cache_clear", _ClearEverywhere(cache)), "count", 0))


class _ClearEverywhere:
    """The caller's own cache is usually empty, so only its `cache_clear` can show that it was told to forget."""

    def __init__(self, cache: Any) -> None:
        self._cache = weakref.ref(cache)
        self.count = 0

    def __call__(self) -> None:
        self.count += 1
        CACHE.cache_clear(cache := self._cache())
        for listener in list(clear_listeners):
            listener.cache_cleared(token_of(cache))


def within(level: list[Any], parts_of: Callable[[Any], Iterable[Any]]) -> Iterator[Any]:
    """Nearest first. A function's globals are left out, since they are always those of the copy that runs."""

    def parts(obj: Any) -> Iterable[Any]:
        if (kind := type(obj)) is types.FunctionType:
            return obj.__closure__, obj.__defaults__, *(obj.__kwdefaults__ or {}).values()
        if kind is CACHE:
            return [obj.__wrapped__]
        return () if row_of(kind.__module__).is_compiler else parts_of(obj)

    return walk(level, parts, ends=_ENDS, most=_MOST_SEARCHED)


def is_fixed(kind: Any) -> bool:
    if issubclass(kind, (*CONSTANTS, *_HOLDERS, frozenset, types.BuiltinFunctionType, re.Pattern, CACHE)):
        return True
    rows = ((row_of(each.__module__), each.__name__) for each in kind.__mro__)
    is_frozen = getattr(getattr(kind, "__dataclass_params__", None), "frozen", False)
    return is_frozen or any(row.is_compiler or name in row.fixed_classes for row, name in rows)


def users_parts(obj: Any) -> Iterable[Any]:
    """A library's object counts as a whole."""
    if issubclass(type(obj), (*_CONTAINERS, *_HOLDERS)):
        return referents(obj)
    return () if is_library_module(type(obj).__module__) else attributes(obj).values()


def _new_cache(function: Any, parameters: dict[str, Any]) -> Any:
    def fill(*arguments: Any, **keywords: Any) -> Any:
        value = function(*arguments, **keywords)
        for listener in fill_listeners:
            listener(own(), value)
        return value

    cache = functools.update_wrapper(functools.lru_cache(**parameters)(fill), function)
    own = weakref.ref(cache)  # A cycle would keep its values until a collection.
    return cache
