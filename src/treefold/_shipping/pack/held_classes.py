"""Which of the user's classes a library holds. The caller looks, since in a worker that would copy shared pages."""

import functools
import logging
import sys
import threading
import types
import typing
import weakref
from collections.abc import Iterable
from typing import Any

from treefold._python.objects import tracked_referents
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.packages import is_library_module, top_of

_ONLY_THE_CALLERS = (types.FrameType, threading.Thread, logging.Filterer)
"""A worker has none of its threads, and drops the handlers and filters that an import installs."""


def held_by_libraries(names: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    """Each is a module and its global. One that is no class any more may be held, for all that can be told."""
    found = {each: globals_of(module).get(each[1]) if (module := sys.modules.get(each[0])) else None for each in names}
    classes = {id(each): each for each in found.values() if issubclass(type(each), type)}
    unheld, held = _verdicts(len(sys.modules))
    if any(key not in held and key not in unheld for key in classes):
        in_libraries = _classes_in_libraries()
        for key, kind in classes.items():
            (held if key in in_libraries else unheld)[key] = kind
    return [name for name, kind in found.items() if id(kind) not in unheld]


@functools.lru_cache(maxsize=1)
def _verdicts(module_count: int) -> tuple[weakref.WeakValueDictionary[int, Any], ...]:
    """They last until the next import. What the program registers at another time, no worker has."""
    return weakref.WeakValueDictionary(), weakref.WeakValueDictionary()


def _classes_in_libraries() -> set[int]:
    """The ids of all that their globals lead to, but by way of treefold or of the user's globals."""
    modules = {name: each for name, each in sys.modules.copy().items() if issubclass(type(each), types.ModuleType)}
    seen: dict[int, Any] = {id(part): part for each in modules.values() for part in (each, globals_of(each))}
    seen |= {id(each.__self__): each for each in vars(typing)["_cleanups"]}  # the caches of `Optional[...]` and such
    seen |= {id(each): each for each in (sys.stdin, sys.stdout, sys.stderr, sys.excepthook)}  # A worker has its own.
    names = (name for name in modules if top_of(name) != "treefold" and is_library_module(name))
    level: list[Any] = [globals_of(modules[name]) for name in names]
    found = set[int]()
    while level:
        weak = (weakref.ref.__call__(each) for each in level if issubclass(type(each), weakref.ref))
        new = {id(each): each for each in (*tracked_referents(level), *weak) if id(each) not in seen}
        seen |= new  # They are kept, or another thread's new object could take an id.
        level = [each for each in new.values() if not _is_a_dead_end(type(each))]
        found.update(id(each) for each in level if issubclass(type(each), type))
    return found


def _is_a_dead_end(kind: type) -> bool:
    """It leads to a job, to what no worker has, or to every class that `isinstance` was ever asked about."""
    holds_work = str(vars(kind).get("__module__")).startswith(("treefold.", "concurrent.futures."))
    return holds_work or issubclass(kind, _ONLY_THE_CALLERS) or kind.__name__ == "_abc_data"
