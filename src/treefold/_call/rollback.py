"""Undoes what `verify=` does to the caller's own state, which would otherwise travel with its next call."""

import collections
import contextlib
import functools
import operator
import random
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._call.globals_at_submit import own_spaces
from treefold._libraries.table import TABLE
from treefold._pack.cache_entries import CACHE, all_parts, entries_of, is_a_librarys_object, pairs_in
from treefold._pack.caches import store_of
from treefold._pack.lazy_fields import memoizes_for_the_user
from treefold._pack.packages import is_library_module
from treefold._pack.reach import Reach
from treefold._pack.snapshot import Snapshot
from treefold._python.containers import attributes
from treefold._python.contexts import around_users_code
from treefold._python.lru_caches import put_entry
from treefold._python.objects import shows_all_its_state

_Undo = Callable[[], object]
_ABSENT = object()


@around_users_code
def rolling_back(reach: Reach, roots: list[Any], scratch: list[Any]) -> Iterator[None]:
    """For caches, the user's objects and globals, scratch arrays and the global generators. Libraries are left."""
    undos = [*_of_generators(), *map(_of_an_array, Snapshot(scratch).plain_arrays())]
    spaces = (held for space, held in reach.spaces.items() if not is_library_module(space))
    # Another thread may be using the other globals.
    undos += [_of_fields(held.copy, held.__setitem__, held.pop, reach.names) for held in spaces]
    for kind in reach.classes:
        undos.append(_of_fields(vars(kind).copy, functools.partial(setattr, kind), functools.partial(delattr, kind)))
    known = [*roots, *reach.originals.values(), *(value for _, value in reach.variables())]
    caches = {id(each): each for each in (*_caches_by_name(), *filter(_is_a_cache, known))}
    undos += map(_of_a_cache, caches.values())
    held = [pairs_in(each) if type(each) is CACHE else [*store_of(each).values()] for each in caches.values()]
    undos += (undo for each in all_parts([known, held], but=is_a_librarys_object) for undo in _of_an_object(each))
    try:
        yield
    finally:
        for undo in undos:
            undo()
        for each in _caches_by_name():
            if id(each) not in caches:  # `fn` has imported its module.
                each.cache_clear() if type(each) is CACHE else each.cache.clear()


def _is_a_cache(value: Any) -> bool:
    return type(value) is CACHE or memoizes_for_the_user(value)


def _caches_by_name() -> Iterator[Any]:
    """`fn` may find one that no code names."""
    for space, held in own_spaces().items():
        classes = (each for each in [*held.values()] if issubclass(type(each), type) and each.__module__ == space)
        members = [*held.values(), *(each for kind in classes for each in vars(kind).values())]
        yield from (each for each in members if _is_a_cache(each) and not is_library_module(each.__module__))


def _of_a_cache(cache: Any) -> _Undo:
    def read() -> list[Any]:
        return [
            each for pair in (pairs_in(cache) if type(cache) is CACHE else store_of(cache).items()) for each in pair
        ]

    def undo() -> None:
        if _are_identical(read(), before):
            return
        if type(cache) is CACHE:
            cache.cache_clear()
            for entry in entries:
                put_entry(cache, *entry)
        else:
            cache.cache.clear()
            cache.cache.update(zip(before[::2], before[1::2], strict=True))

    before, entries = read(), entries_of(cache) if type(cache) is CACHE else []
    return undo


def _of_an_object(obj: Any) -> Iterator[_Undo]:
    if is_a_librarys_object(obj):
        return
    if type(obj) is types.CellType:
        yield _of_fields(functools.partial(_in_a_cell, obj), obj.__setattr__, obj.__delattr__)
    elif not is_library_module(type(obj).__module__) and shows_all_its_state(obj):
        put, remove = (functools.partial(each, obj) for each in (object.__setattr__, object.__delattr__))
        yield _of_fields(functools.partial(attributes, obj), put, remove)
    for kind in (collections.OrderedDict, dict, list, set, collections.deque):
        if issubclass(type(obj), kind):
            yield _of_a_container(obj, kind)
            break


def _of_a_container(container: Any, kind: Any) -> _Undo:
    def read() -> list[Any]:
        return [*kind.__iter__(container), *(kind.values(container) if issubclass(kind, dict) else ())]

    def undo() -> None:
        if not _are_identical(read(), before):
            kind.clear(container)
            parts = zip(before, before[len(before) // 2 :], strict=False) if issubclass(kind, dict) else before
            (kind.update if hasattr(kind, "update") else kind.extend)(container, parts)

    before = read()
    return undo


def _of_fields(read: Callable[[], Any], put: Any, remove: Any, only: set[str] | None = None) -> _Undo:
    def undo() -> None:
        now = read()
        for name in now | before if only is None else only:
            if now.get(name, _ABSENT) is not before.get(name, _ABSENT):
                put(name, before[name]) if name in before else remove(name)

    before = read()
    return undo


def _in_a_cell(cell: types.CellType) -> dict[str, Any]:
    with contextlib.suppress(ValueError):
        return {"cell_contents": cell.cell_contents}
    return {}


def _of_an_array(array: Any) -> _Undo:
    return functools.partial(np.copyto, array, array.copy()) if array.flags.writeable else lambda: None


def _of_generators() -> Iterator[_Undo]:
    yield functools.partial(random.setstate, random.getstate())
    yield functools.partial(np.random.set_state, np.random.get_state(legacy=False))
    for name, row in TABLE.items():
        for each in (
            row.global_generator(sys.modules[name]).values() if row.global_generator and name in sys.modules else ()
        ):
            yield functools.partial(getattr(each.modules[0], each.restore), each.save())


def _are_identical(some: list[Any], others: list[Any]) -> bool:
    return len(some) == len(others) and all(map(operator.is_, some, others))
