"""Takes back what the items of `verify=` leave in the caller, which would otherwise travel with its next call.

`fn` may change only scratch space, caches and the global generators, so nothing else is touched.
Nor is what another thread may have changed.
"""

import collections
import contextlib
import functools
import inspect
import operator
import random
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.table import imported
from treefold._python.calls import FunctionsRun
from treefold._python.company import Company
from treefold._python.containers import attributes
from treefold._python.contexts import around_users_code
from treefold._python.lru_caches import clear_unnoticed, put_entry
from treefold._python.objects import shows_all_its_state
from treefold._shipping.call.globals_at_submit import own_spaces
from treefold._shipping.call.inputs import PackedInputs
from treefold._shipping.pack.cache_entries import CACHE, all_parts, entries_of, is_a_librarys_object, pairs_in
from treefold._shipping.pack.caches import results_in, store_of
from treefold._shipping.pack.lazy_fields import cached_properties, memoizes_for_the_user
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import Reach
from treefold._shipping.pack.snapshot import Snapshot

_Note = Callable[[], Iterator[Callable[[], object]]]
"""It gives the steps that undo what has changed since it was taken."""
_ABSENT = object()


@around_users_code
def tidying_up(inputs: PackedInputs) -> Iterator[None]:
    company, reach = Company(), inputs.shipment.reach
    known = [inputs.fn, inputs.op, inputs.on_error, inputs.common, inputs.scratch, *reach.originals.values()]
    known += (value for _, value in reach.variables())
    caches = {id(each): each for each in (*_caches_by_name(), *filter(_is_a_cache, known))}
    known += map(results_in, caches.values())
    fills: list[tuple[Any, _Note]] = [(each, _of_a_cache(each)) for each in caches.values()]
    fills += (fill for each in all_parts(known, but=is_a_librarys_object) for fill in _of_properties(each))
    # Whatever another thread wrote to an array that is listed itself, `fn` might have overwritten.
    own = _of_arrays([each for each in inputs.scratch if type(each) is np.ndarray or is_a_librarys_object(each)])
    shared: list[_Note] = [*_of_generators(), functools.partial(_clear_new_caches, caches)]
    holders = [each for each in inputs.scratch if type(each) is not np.ndarray and not is_a_librarys_object(each)]
    shared += _of_arrays(holders)
    if inputs.manifest.check_fn:
        known = [results_in(each) if _is_a_cache(each) else each for each in holders]
    else:
        shared += _of_variables(reach)
    shared += (note for each in all_parts(known, but=is_a_librarys_object) for note in _of_an_object(each))
    ran = FunctionsRun()
    try:
        with ran if fills else contextlib.nullcontext():
            yield
    finally:
        for function, note in fills:
            (own if inspect.unwrap(function) in ran else shared).append(note)
        # The question comes after the looks, so that it covers all that they have seen.
        steps = [step for note in shared for step in note()]
        for step in [step for note in own for step in note()] + ([] if company.has_run() else steps):
            step()


def _is_a_cache(value: Any) -> bool:
    return type(value) is CACHE or memoizes_for_the_user(value)


def _caches_by_name() -> Iterator[Any]:
    """`fn` may find one that no code names."""
    for space, held in own_spaces().items():
        classes = (each for each in [*held.values()] if issubclass(type(each), type) and each.__module__ == space)
        members = [*held.values(), *(each for kind in classes for each in [*vars(kind).values()])]
        yield from (each for each in members if _is_a_cache(each) and not is_library_module(each.__module__))


def _clear_new_caches(old: dict[int, Any]) -> Iterator[Callable[[], object]]:
    """Those of the modules that `fn` has imported."""
    new = (each for each in _caches_by_name() if id(each) not in old)
    return (each.cache_clear if type(each) is CACHE else each.cache.clear for each in new)


def _of_a_cache(cache: Any) -> _Note:
    def read() -> list[Any]:
        pairs = pairs_in(cache) if type(cache) is CACHE else [*store_of(cache).items()]
        return [each for pair in pairs for each in pair]

    def put_back(before: list[Any]) -> None:
        if type(cache) is CACHE:
            clear_unnoticed(cache)
            for entry in entries:
                put_entry(cache, *entry)
        else:
            cache.cache.clear()
            cache.cache.update(zip(before[::2], before[1::2], strict=True))

    entries = entries_of(cache) if type(cache) is CACHE else []
    return _of_parts(read, put_back)


def _is_the_users(obj: Any) -> bool:
    return not is_library_module(type(obj).__module__) and shows_all_its_state(obj)


def _of_properties(obj: Any) -> Iterator[tuple[Any, _Note]]:
    """With the function that fills each."""
    kind: Any = type(obj)
    for name, each in cached_properties(kind).items() if _is_the_users(obj) else ():
        yield getattr(each, "func", None) or getattr(each, "fget", each), _of_attributes(obj, {name})


def _of_variables(reach: Reach) -> Iterator[_Note]:
    for space, held in reach.spaces.items():
        if not is_library_module(space):
            yield _of_fields(held.copy, held.__setitem__, held.pop, reach.names)
    for kind in reach.classes:
        yield _of_fields(vars(kind).copy, functools.partial(setattr, kind), functools.partial(delattr, kind))


def _of_an_object(obj: Any) -> Iterator[_Note]:
    if is_a_librarys_object(obj):
        return
    if type(obj) is types.CellType:
        yield _of_fields(functools.partial(_in_a_cell, obj), obj.__setattr__, obj.__delattr__)
    elif _is_the_users(obj):
        yield _of_attributes(obj)
    for kind in (collections.OrderedDict, dict, list, set, collections.deque):
        if issubclass(type(obj), kind):
            yield _of_a_container(obj, kind)
            break


def _of_attributes(obj: Any, only: set[str] | None = None) -> _Note:
    put, remove = (functools.partial(each, obj) for each in (object.__setattr__, object.__delattr__))
    return _of_fields(functools.partial(attributes, obj), put, remove, only)


def _of_a_container(container: Any, kind: Any) -> _Note:
    def read() -> list[Any]:
        return [*kind.__iter__(container), *(kind.values(container) if issubclass(kind, dict) else ())]

    def put_back(before: list[Any]) -> None:
        kind.clear(container)
        parts = zip(before, before[len(before) // 2 :], strict=False) if issubclass(kind, dict) else before
        (kind.update if hasattr(kind, "update") else kind.extend)(container, parts)

    return _of_parts(read, put_back)


def _of_parts(read: Callable[[], list[Any]], put_back: Callable[[list[Any]], None]) -> _Note:
    def steps() -> Iterator[Callable[[], object]]:
        if len(now := read()) != len(before) or not all(map(operator.is_, now, before)):
            yield functools.partial(put_back, before)

    before = read()
    return steps


def _of_fields(read: Callable[[], Any], put: Any, remove: Any, only: set[str] | None = None) -> _Note:
    def put_back(name: str) -> None:
        if name in before:
            put(name, before[name])
        elif name in read():
            remove(name)

    def steps() -> Iterator[Callable[[], object]]:
        now = read()
        for name in now | before if only is None else only:
            if now.get(name, _ABSENT) is not before.get(name, _ABSENT):
                yield functools.partial(put_back, name)

    before = read()
    return steps


def _in_a_cell(cell: types.CellType) -> dict[str, Any]:
    with contextlib.suppress(ValueError):
        return {"cell_contents": cell.cell_contents}
    return {}


def _of_arrays(holders: list[Any]) -> list[_Note]:
    parts = all_parts(holders, but=is_a_librarys_object)
    return [
        _of_the_arrays_in(each) for each in parts if issubclass(type(each), np.ndarray) or is_a_librarys_object(each)
    ]


def _of_the_arrays_in(obj: Any) -> _Note:
    """They stay as they are if anything else of it has changed, as when a sparse matrix has sorted its indices."""

    def all_else() -> bytes:
        return Snapshot(obj).digest(lambda array: repr(array.shape).encode())

    def steps() -> Iterator[Callable[[], object]]:
        if notes and all_else() == before:
            yield from (step for note in notes for step in note())

    arrays = (each for each in Snapshot(obj).plain_arrays() if each.flags.writeable)
    notes, before = [_of_a_state(each.copy, functools.partial(np.copyto, each)) for each in arrays], all_else()
    return steps


def _of_generators() -> Iterator[_Note]:
    yield _of_a_state(random.getstate, random.setstate)
    yield _of_a_state(functools.partial(np.random.get_state, legacy=False), np.random.set_state)
    for library, row in imported():
        for each in row.global_generator(library).values() if row.global_generator else ():
            yield _of_a_state(each.save, getattr(each.modules[0], each.restore))


def _of_a_state(save: Callable[[], Any], restore: Callable[[Any], object]) -> _Note:
    def steps() -> Iterator[Callable[[], object]]:
        if Snapshot(save()).digest() != Snapshot(before).digest():
            yield functools.partial(restore, before)

    before = save()
    return steps
