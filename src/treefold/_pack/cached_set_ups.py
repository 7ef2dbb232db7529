"""A cached function may set a library up as it makes its value. The value travels, and the set-up does not.

So a worker calls such a function once for each of the caller's entries that it uses, and keeps the caller's value.
"""

import contextlib
import functools
import re
import sys
import types
from collections.abc import Callable
from typing import Any

from treefold._pack.cache_entries import Entry
from treefold._pack.packages import is_library_module, top_of
from treefold._pack.settings import LIBRARIES
from treefold._python.mentions import dropped_calls, imported_as, mentions

_MAKES_OUTPUT = re.compile("write|save|dump|export|download|retrieve|print|plot|show|warn|assert|^check", re.IGNORECASE)

not_counted: Callable[[], Any] = contextlib.nullcontext
"""A worker replaces it. See `_worker/generators`."""


def sets_a_library_up(function: Any, seen: set[int]) -> bool:
    """Whether it, or a helper that it names, drops the result of a function of a library whose settings we lack."""
    if type(function) is not types.FunctionType or id(function) in seen or is_library_module(function.__module__):
        return False
    seen.add(id(function))
    code, imported = function.__code__, imported_as(function.__code__)
    named = {name: function.__globals__.get(name) for name in mentions(code).sure_globals}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is empty.
            named[name] = cell.cell_contents
    for path in dropped_calls(code):
        home = imported.get(path[0]) or _home_of(named.get(path[0]))
        is_known = top_of(home) in LIBRARIES or top_of(home) in sys.stdlib_module_names
        if is_library_module(home) and not (is_known or _MAKES_OUTPUT.search(path[-1])):
            return True
    helpers = (each.__wrapped__ if type(each) is functools._lru_cache_wrapper else each for each in named.values())
    return any(sets_a_library_up(each, seen) for each in helpers)


def _home_of(obj: Any) -> str:
    if issubclass(type(obj), types.ModuleType):
        return str(obj.__name__)
    return str(obj.__module__) if type(obj) in (types.FunctionType, types.BuiltinFunctionType) else ""


class _Delivery(Exception):
    """A cache is called with it. It is raised, so that the cache keeps nothing but counts a miss."""


def deliver(cache: Any, entries: list[Entry]) -> None:
    with contextlib.suppress(_Delivery):
        cache(_Delivery(entries))


class Waiting:
    """The caller's entries of one cache that this worker has not used yet."""

    def __init__(self, function: Any, *, is_typed: bool) -> None:
        self._function, self._values = function, dict[Any, Entry]()
        self._key = functools.partial(functools._make_key, typed=is_typed)

    def take(self, cache: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Entry | None:
        """For a call that has missed."""
        if arguments and type(arguments[0]) is _Delivery:
            self._values = {self._key(each.arguments, each.keywords): each for each in arguments[0].args[0]}
            raise _Delivery
        if self._values and cache.cache_info().misses == 1:  # It has been cleared since the delivery.
            self._values = {}
        if entry := self._values and self._values.get(key := self._key(arguments, keywords)):
            with not_counted():
                self._function(*arguments, **keywords)
            self._values.pop(key, None)
        return entry or None
