"""Fetches the classes that only a library could give to the job, and that may differ from the import's."""

import functools
import sys
import types
import weakref
from collections.abc import Callable
from typing import Any

from treefold._pack.identity import globals_of
from treefold._pack.packages import is_library_module, top_of
from treefold._pack.unsent_classes import Descriptions, describe_class
from treefold._python.objects import tracked_referents
from treefold._worker.loading.namespaces import imported

_LIST_NO_SUBCLASSES = ("builtins", "abc", "typing", "enum")
before_a_walk: list[Callable[[], None]] = []


def fetch_changed_classes(callers: Descriptions) -> None:
    for (module, name), description in callers.items():
        kind: Any = imported.get(module, {}).get(name)
        may_differ = isinstance(kind, type) and not (description and description == describe_class(kind))
        if may_differ and (_has_a_librarys_base(kind) or id(kind) in _classes_in_libraries(len(sys.modules))):
            getattr(sys.modules[module], name, None)


def _has_a_librarys_base(kind: type) -> bool:
    """That library can find it by `__subclasses__`."""
    modules = (each.__module__ for each in kind.__mro__)
    return any(each not in _LIST_NO_SUBCLASSES and is_library_module(each) for each in modules)


@functools.lru_cache(maxsize=1)
def _classes_in_libraries(module_count: int) -> set[int]:
    """The ids of all that their globals lead to, but by way of treefold or of the user's globals."""
    for tell in before_a_walk:
        tell()
    modules = {name: each for name, each in sys.modules.copy().items() if issubclass(type(each), types.ModuleType)}
    seen = {id(part) for each in modules.values() for part in (each, globals_of(each))}
    names = (name for name in modules if top_of(name) != "treefold" and is_library_module(name))
    level: list[Any] = [globals_of(modules[name]) for name in names]
    found = set[int]()
    while level:
        weak = (weakref.ref.__call__(each) for each in level if issubclass(type(each), weakref.ref))
        new = {id(each): each for each in (*tracked_referents(level), *weak) if id(each) not in seen}
        seen.update(new)
        level = [each for each in new.values() if not _leads_to_a_job(type(each))]
        found.update(id(each) for each in level if issubclass(type(each), type))
    return found


def _leads_to_a_job(kind: type) -> bool:
    return kind is types.FrameType or str(vars(kind).get("__module__")).startswith("treefold.")
