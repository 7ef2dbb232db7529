"""What a `functools` cache holds, and which of the caller's entries are data that no worker computes again."""

import functools
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from treefold._python.objects import ATOMS, CONSTANTS, referents, walk
from treefold._shipping.pack.packages import is_library_module, top_of

CACHE: Any = type(functools.cache(len))
_SET_BY_FUNCTOOLS = {*functools.WRAPPER_ASSIGNMENTS, "__wrapped__", "cache_parameters", "_abc_impl"}
_HOMES_OF_CONTAINERS = {"builtins", "collections", "types", "functools", "argparse"}
_HOLD_NOTHING = (CACHE, types.FrameType, *(kind for kind in CONSTANTS if kind is not types.FunctionType))


class CacheEntry(NamedTuple):
    arguments: tuple[Any, ...]
    keywords: dict[str, Any]
    value: Any


class Expected(NamedTuple):
    """The value of an entry that a worker is to compute again."""

    copies: tuple[Any, ...]
    """The value, or nothing if it cannot travel."""
    fingerprint: bytes | None = None
    """It is taken before a library's pickle can alter the value."""
    is_partial: bool = False
    """Whether the fingerprint leaves out something, such as a cached property or what has no pickle."""


def attributes_of(cache: Any) -> dict[str, Any]:
    """Those that the program has set on it. functools copies a class's too, and does so again in a worker."""
    is_a_librarys = isinstance(kind := vars(cache).get("__wrapped__"), type) and is_library_module(kind.__module__)
    copied = vars(kind) if is_a_librarys else {}
    held = ((name, value) for name, value in vars(cache).items() if name not in _SET_BY_FUNCTOOLS)
    return {name: value for name, value in held if name not in copied or copied[name] is not value}


def pairs_in(cache: Any) -> list[tuple[Any, Any]]:
    """Its keys and values, the least recently used first. Only the collector shows them."""
    parts, info = referents(cache), cache.cache_info()
    if info.maxsize is None:
        return [*next(each for each in parts if type(each) is dict).items()]
    links = parts[1 : 1 + 3 * info.currsize]  # After its type come each entry's key, value and type.
    return [*zip(links[::3], links[1::3], strict=False)]


def entries_of(cache: Any) -> list[CacheEntry]:
    mark, is_typed = (
        next(each for each in reversed(referents(cache)) if type(each) is object),
        cache.cache_parameters()["typed"],
    )
    return [CacheEntry(*_call_of(key, mark, is_typed), value) for key, value in pairs_in(cache)]


def _call_of(key: Any, mark: object, is_typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key has the arguments, then the mark and each keyword with its value, and then the types."""
    if type(key) is not tuple:
        return (key,), {}
    count = next((place for place, each in enumerate(key) if each is mark), len(key) // (1 + is_typed))
    keywords = (len(key) - count * (1 + is_typed)) // (2 + is_typed)
    pairs = key[count + 1 :][: 2 * keywords]
    return key[:count], dict(zip(pairs[::2], pairs[1::2], strict=True))


def key_of(cache: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    """Two are equal if the cache takes their calls for one."""
    is_its_own_key = len(arguments) == 1 and not keywords and type(arguments[0]) in (int, str)
    if type(cache) is CACHE and cache.cache_parameters()["typed"]:
        return arguments, (*keywords.items(),), (*map(type, (*arguments, *keywords.values())),)
    return (arguments[0],) if is_its_own_key else (arguments, (*keywords.items(),))


def is_data(value: Any) -> bool:
    """Whether it holds a numpy array outside any library's object."""
    parts = all_parts(value, but=is_a_librarys_object)
    return any(issubclass(type(each), np.ndarray) and not is_a_librarys_object(each) for each in parts)


def is_a_librarys_object(value: Any) -> bool:
    """Python's containers and numpy's arrays do not count."""
    kind: Any = type(value)
    return _is_a_librarys_class(kind)


@functools.lru_cache(maxsize=1024)
def _is_a_librarys_class(kind: type) -> bool:
    if kind in ATOMS or issubclass(kind, CONSTANTS) or kind.__module__ in _HOMES_OF_CONTAINERS:
        return False
    return is_library_module(kind.__module__) and not (
        issubclass(kind, np.ndarray) and top_of(kind.__module__) == "numpy"
    )


def all_parts(value: Any, but: Callable[[Any], object] = lambda part: False) -> Iterator[Any]:
    """It and the objects that it holds, `but` for the insides of some. A function does not hold its globals."""
    return walk([value], lambda each: () if but(each) else _parts_of(each), ends=_HOLD_NOTHING)


def _parts_of(value: Any) -> Iterable[Any]:
    if type(value) is types.FunctionType:
        return value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)
    parts = value.ravel().tolist() if type(value) is np.ndarray and value.dtype == object else referents(value)
    return () if ATOMS.issuperset(map(type, parts)) else parts
