"""What a `functools` cache holds in the caller. It travels, and what a worker adds to it lasts one job."""

import bisect
import contextlib
import functools
import itertools
import os
import re
import types
from collections.abc import Callable, Collection, Iterator
from pathlib import Path, PurePath
from typing import Any, NamedTuple

from treefold._libraries import cffi
from treefold._pack.packages import is_library_module, is_users_extension
from treefold._python.mentions import effects_of
from treefold._python.objects import is_immutable, reachable, referents

_GIVE_ADDRESSES = {
    "ctypes",
    cffi.PACKAGE,
    "addressof",
    "address",
    "data_ptr",
    "buffer_info",
    "__array_interface__",
    "id",
}
_GIVE_DESCRIPTORS = {"fileno", "mkstemp", "O_RDONLY", "O_WRONLY", "O_RDWR"}
_GIVE_WORK_PATHS = {"mkdtemp", "mkstemp", "mktemp", "TemporaryDirectory", "NamedTemporaryFile"}
_GIVE_PIDS = {"getpid", "current_process"}
_GIVE_UNIQUE_NAMES = {"uuid1", "uuid4", "token_hex"}
_MAKE_UP_NAMES = _GIVE_WORK_PATHS | _GIVE_PIDS | _GIVE_UNIQUE_NAMES
_MOST_FILES = 1000
_UNIQUE_NAME = re.compile("[0-9a-f]{8}")
_LONGEST_PATH = 4096
_MOST_LOOKED_AT = 64
_SET_BY_FUNCTOOLS = {*functools.WRAPPER_ASSIGNMENTS, "__wrapped__", "cache_parameters", "_abc_impl"}
_given: dict[int, Any] = {}
"""By the id of a cache: the value of the entry that it is being given."""


class Entry(NamedTuple):
    arguments: tuple[Any, ...]
    keywords: dict[str, Any]
    value: Any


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


def entries_of(cache: Any) -> list[Entry]:
    mark, is_typed = (
        next(each for each in reversed(referents(cache)) if type(each) is object),
        cache.cache_parameters()["typed"],
    )
    return [Entry(*_call_of(key, mark, is_typed), value) for key, value in pairs_in(cache)]


def _call_of(key: Any, mark: object, is_typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key has the arguments, then the mark and each keyword with its value, and then the types."""
    if type(key) is not tuple:
        return (key,), {}
    count = next((place for place, each in enumerate(key) if each is mark), len(key) // (1 + is_typed))
    keywords = (len(key) - count * (1 + is_typed)) // (2 + is_typed)
    pairs = key[count + 1 :][: 2 * keywords]
    return key[:count], dict(zip(pairs[::2], pairs[1::2], strict=True))


def worth_sending(entries: list[Entry], function: Any, names: Collection[str]) -> list[Entry]:
    """Not those that stand for its side effects, nor an address, a descriptor or a work folder of this process.

    `names` are those of the attributes and modules that the cached function reaches.
    """
    has_effects, signs = effects_of(function)
    is_compiled = any(map(is_users_extension, names))  # What it has set up in such a module does not travel.
    least_address = 2**32 if _GIVE_ADDRESSES.isdisjoint(names) else 2**16
    has_descriptors, bounds = not _GIVE_DESCRIPTORS.isdisjoint(names), functools.cache(_mapped_bounds)

    def is_local(part: Any) -> bool:
        if type(part) is str or issubclass(type(part), PurePath):
            return _is_work_path(part, names)
        if type(part) is int and part >= least_address:
            return bisect.bisect(bounds(), part) % 2 == 1
        return type(part) is int and has_descriptors and os.path.exists(f"/proc/self/fd/{part}")

    def stays_here(value: Any) -> bool:
        is_a_sign = any(type(value) is type(each) and is_immutable(value) and value == each for each in signs)
        if value is None or is_a_sign or type(value) is types.ModuleType:
            return True
        if is_compiled and (has_effects or is_immutable(value)):
            return True
        return any(map(is_local, _near(value)))

    return [entry for entry in entries if not stays_here(entry.value)]


def _near(value: Any) -> Iterator[Any]:
    parts = itertools.islice(reachable([value]), _MOST_LOOKED_AT)
    return (each for part in parts for each in referents(part)[:_MOST_LOOKED_AT])


class MadeUp(NamedTuple):
    """The unique names in the caller's entries. See `_worker/made_up`."""

    makers: list[str]
    """What the cached function reaches that makes such names."""
    labels: list[str]
    """Those that travel."""
    work_files: list[str] | None
    """What lies under those that workers make again, if there are any."""


def made_up_in(entries: list[Entry], sent: list[Entry], names: Collection[str]) -> MadeUp | None:
    if not (makers := sorted(_MAKE_UP_NAMES.intersection(names))):
        return None
    paths = [path for entry in entries for path in work_paths_in(entry.value, makers)]
    parts = [each for entry in sent for each in _near(entry.value)]
    labels = {each for each in parts if type(each) is str and _UNIQUE_NAME.search(each)}
    if not _GIVE_PIDS.isdisjoint(makers):
        labels |= {str(each) for each in parts if type(each) is int and each == os.getpid()}
    files = sorted({name for path in paths for name in files_under(path)}) if paths else None
    return MadeUp(makers, sorted(labels), files) if paths or labels else None


def work_paths_in(value: Any, names: Collection[str]) -> set[str]:
    texts = (each for each in _near(value) if type(each) is str or issubclass(type(each), PurePath))
    return {str(each) for each in texts if _is_work_path(each, names)}


def files_under(path: str) -> Iterator[str]:
    """By their names from there. It is "." if it is a file itself."""
    yield from ["."] * os.path.isfile(path)
    found = (os.path.relpath(f"{folder}/{name}", path) for folder, _, names in os.walk(path) for name in names)
    yield from itertools.islice(found, _MOST_FILES)


def _is_work_path(path: str | PurePath, names: Collection[str]) -> bool:
    """Whether a function that reaches `names` may have chosen it so that no other process uses it."""
    if len(text := str(path)) > _LONGEST_PATH:
        return False
    if any(each in names for each in _GIVE_PIDS) and str(os.getpid()) in text:
        return True
    is_unique = any(each in names for each in _GIVE_UNIQUE_NAMES) and _UNIQUE_NAME.search(text)
    if not is_unique and not any(each in names for each in _GIVE_WORK_PATHS):
        return False
    places = text, os.path.dirname(text), *map(str, PurePath(text).parents[:-1])
    return bool(is_unique and type(path) is not str) or any(map(os.path.exists, places))


def _mapped_bounds() -> list[int]:
    with contextlib.suppress(OSError):
        lines = Path("/proc/self/maps").read_bytes().splitlines()
        return [int(bound, 16) for line in lines for bound in line.partition(b" ")[0].split(b"-")]
    return []


def fillable(build: Callable[..., Any], function: Any, parameters: dict[str, Any]) -> Any:
    """The cache that `build` makes of a function."""

    def given_or_computed(*arguments: Any, **keywords: Any) -> Any:
        return _given.pop(number) if number in _given else function(*arguments, **keywords)

    cache = functools.update_wrapper(build(given_or_computed, parameters), function)
    number = id(cache)
    return cache


def fill(cache: Any, entries: list[Entry]) -> None:
    """A cache takes an entry only from what it calls."""
    try:
        for arguments, keywords, _given[id(cache)] in entries:
            cache(*arguments, **keywords)
    finally:
        _given.pop(id(cache), None)
