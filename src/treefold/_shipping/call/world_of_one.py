"""Under `mpiexec` each rank would run the whole script. What the caller has worked out as rank 0 of 1 is no rank's."""

import functools
import linecache
import sys
import types
from collections.abc import Iterator
from typing import Any

from treefold._errors import NotSerializable
from treefold._libraries import mpi
from treefold._python.by_rank import GIVEN, ByRank, Scope
from treefold._python.containers import attributes
from treefold._python.frames import running_code
from treefold._shipping.pack.cache_entries import CACHE, all_parts, entries_of, is_a_librarys_object
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.packages import SCRIPT, is_user_module
from treefold._shipping.pack.reach import Reach, label


def refuse_the_callers_place(reach: Reach, roots: list[Any], *, has_setup: bool) -> None:
    """`roots` are what travels beside the globals in `reach`."""
    files = _files(len(sys.modules)) | {code.co_filename for _, code in reach.visited}
    found = _by_rank(frozenset((each, (*linecache.getlines(each),)) for each in files), has_setup).variables
    roots = [*roots, *(value for _, value in reach.variables())]
    for kind in _split_by_a_library(reach, roots) if mpi.has_started() else ():
        raise NotSerializable(
            f"your process has made a `{kind.__name__}` for its world of one, so every rank would get the whole of it. "
            "Make it inside fn or a cached function, and `cache_clear()` one that you have called yourself."
        )
    for name in _among(found, reach, roots):
        raise NotSerializable(
            f"`{name}` holds what comes from the rank or the number of ranks. Your process is rank 0 of 1, and every "
            "rank would get its value. Work it out inside fn or a cached function, or import its module only inside "
            "fn. `del` a cached property before the call."
        )


def _split_by_a_library(reach: Reach, roots: list[Any]) -> Iterator[type]:
    """Its pickle leaves its communicator out, as that of a Devito `Grid` does."""
    entries = [entries_of(each) for each in reach.originals.values() if type(each) is CACHE]
    parts = all_parts([roots, entries], but=is_a_librarys_object)
    held = [each for each in parts if is_a_librarys_object(each) and not mpi.was_made_here(each)]
    if any(map(mpi.was_made_here, all_parts(held))):  # They may share much, so most calls make one walk.
        yield from (type(each) for each in held if any(map(mpi.was_made_here, all_parts(each))))


def _among(found: set[tuple[Scope, str]], reach: Reach, roots: list[Any]) -> Iterator[str]:
    for _, code in (*reach.visited, *running_code()):
        if (_scope_of(code.co_filename, code.co_qualname), GIVEN) in found:
            yield "fn"
    for _, code in reach.visited:
        scope = _scope_of(code.co_filename, code.co_qualname)
        yield from (it for it in code.co_freevars for at in range(2, len(scope)) if (scope[:at], it) in found)
    for space, name in reach.sent:
        if not isinstance(space, type) and _is_set(reach.spaces[space].get(name)):
            files = {reach.spaces[space].get("__file__"), *(it.co_filename for at, it in reach.visited if at == space)}
            yield from (label(space, name) for file in files if ((file,), name) in found)
    members = {
        kind: {name for at, name in found if at[1:] == _scope_of("", kind.__qualname__)[1:]} for kind in reach.classes
    }
    for each in all_parts(roots) if any(members.values()) else ():
        for kind in members.keys() & type(each).__mro__:
            yield from (label(kind, name) for name in members[kind] if _is_set(attributes(each).get(name)))
    for kind, names in members.items():
        yield from (label(kind, name) for name in names if _is_set(vars(kind).get(name)))


def _is_set(value: Any) -> bool:
    """Methods and properties work their values out where they run."""
    return value is not None and not hasattr(type(value), "__get__")


def _scope_of(file: str, qualified_name: str) -> Scope:
    return file, *(each for each in qualified_name.split(".") if each not in ("<locals>", "<module>"))


@functools.lru_cache(maxsize=1)
def _files(module_count: int) -> frozenset[str]:
    modules = (sys.modules.get(name) for name in [*sys.modules] if name == SCRIPT or is_user_module(name))
    paths = (globals_of(each).get("__file__") for each in modules if isinstance(each, types.ModuleType))
    return frozenset(str(path) for path in paths if str(path).endswith(".py"))


@functools.lru_cache(maxsize=8)
def _by_rank(texts: frozenset[tuple[str, tuple[str, ...]]], has_setup: bool) -> ByRank:
    return ByRank(sorted(file for file, _ in texts), has_setup=has_setup)
