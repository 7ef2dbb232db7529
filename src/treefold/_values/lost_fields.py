"""Fields that a library's own pickling would drop or change. They go with the pickle, and are put back as it loads.

Only the rebuilt object shows what was lost, and rebuilding may open files or connections. So the comparison is made
where the object is rebuilt anyway. Caches, and the library's own private fields and helper objects, are its business.
"""

import contextlib
import copyreg
import dataclasses
import functools
import inspect
import itertools
import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from treefold._libraries.table import lazy_fields_of
from treefold._python.containers import dict_and_slots, slots_of
from treefold._python.derived_fields import derived_fields
from treefold._python.mentions import mentions, names_in
from treefold._python.objects import ATOMS, CONSTANTS
from treefold._python.reductions import Reduced, fill, set_attributes
from treefold._python.references import is_private
from treefold._python.users_code import holds_users_code, is_users_function
from treefold._values.sameness import are_same

_HOOKS = ("__reduce__", "__reduce_ex__", "__getstate__")
_MISSING = object()
_DEEPEST, _MOST_PARTS = 3, 100
_INTERNED = (int, bool, type(None))
"""To find such a value among a reduction's parts does not show that it is the field's."""
_singletons: set[int] = set()
"""The ids of the objects being loaded that the process had already."""


class _Fields(NamedTuple):
    """What a class's code tells of its objects' fields."""

    librarys: frozenset[str]
    users: frozenset[str]
    skipped: frozenset[str]
    """Those that it works out again, or is known to pass on."""
    dropped: frozenset[str]
    """The texts in its pickling hooks. One that names a field, and passes on nothing for it, means to drop it."""
    has_slots_that_count: bool = False

    def any_count_in(self, obj: Any) -> bool:
        """Most objects have none, so this has to be quick."""
        return self.has_slots_that_count or any(map(self.counts, getattr(obj, "__dict__", ())))

    def counts(self, name: Any) -> bool:
        if type(name) is not str or name in self.skipped:
            return False
        return name[:1] != "_" or (name in self.users and name not in self.librarys)


@functools.lru_cache(maxsize=1024)
def fields_of(kind: Any) -> _Fields | None:
    """None if its objects can lose none: it has pickle's own way, the user's, or no fields."""
    hooks = [getattr(kind, name) for name in _HOOKS if getattr(kind, name) is not getattr(object, name)]
    if not hooks or any(map(is_users_function, hooks)) or kind in copyreg.dispatch_table or issubclass(kind, CONSTANTS):
        return None
    slots, librarys, users, skipped = slots_of(kind), set[str](), set[str](), {*lazy_fields_of(kind)}
    for base in reversed(kind.__mro__):
        is_users = _is_users_class(base)
        for name, member in vars(base).items():
            if slots.get(name, _MISSING) is member:
                (users if is_users else librarys).add(name)
            elif type(member) not in (types.FunctionType, types.MethodDescriptorType) and not is_users:
                (skipped if hasattr(type(member), "__get__") else librarys).add(name)
            for function in _functions_in(member):
                (users if is_users else librarys).update(names_in(function.__code__))
        skipped |= set() if is_users else derived_fields(base)
    dropped = frozenset().union(*(mentions(f.__code__).strings for hook in hooks for f in _functions_in(hook)))
    skipped |= _declared_fields(kind, hooks)
    methods = {name for name in librarys if type(inspect.getattr_static(kind, name, None)) is types.FunctionType}
    fields = _Fields(frozenset(librarys - methods), frozenset(users), frozenset(skipped), dropped)
    if any(map(fields.counts, slots)):
        return fields._replace(has_slots_that_count=True)
    return fields if kind.__dictoffset__ else None


def with_lost_fields(obj: Any, parts: Any, protocol: int, sendable: Callable[[str, Any], Any]) -> Any:
    """`parts` is the object's reduction, or NotImplemented for pickle's own.

    `sendable` is given the name and the value of a field that the program has set, and which may have no pickle.
    """
    kind: Any = type(obj)
    if not (fields := fields_of(kind)) or not fields.any_count_in(obj):
        return parts
    held = dict_and_slots(obj)
    if type(parts := obj.__reduce_ex__(protocol) if parts is NotImplemented else parts) is not tuple:
        return parts
    make, arguments, state, items, entries, set_state = Reduced(*parts)
    unseen = _not_in(held, arguments, state)
    # A flag or a count may be about a resource that the library makes anew, as `is_open` is.
    has_resources = not all(_is_data(each) for name, each in unseen.items() if name in fields.librarys)
    kept = {}
    for name in filter(fields.counts, unseen):
        if (name in fields.dropped and type(state) is dict and state.get(name) is None) or _is_a_patch(unseen[name]):
            continue
        if name not in fields.librarys:
            kept[name] = unseen[name] if _is_data(unseen[name]) else sendable(name, unseen[name])
        elif _is_measured(unseen[name]) or (_is_data(unseen[name]) and not has_resources):
            kept[name] = unseen[name]
    if not kept:
        return parts
    restore = functools.partial(_fill_and_restore, set_state, state is not None, kept)
    return _made, (make, *arguments), {} if state is None else state, items, entries, restore


def with_all_fields_in_its_state(reduction: Reduced) -> Reduced:
    """To compare two that `with_lost_fields` may have given. It cannot be loaded."""
    restore: Any = reduction.set_state
    if reduction.make is not _made or type(reduction.state) is not dict:
        return reduction
    (make, *arguments), (set_state, _, kept) = reduction.arguments, restore.args
    return reduction._replace(make=make, arguments=(*arguments,), state=reduction.state | kept, set_state=set_state)


def _not_in(held: dict[str, Any], arguments: tuple[Any, ...], state: Any) -> dict[str, Any]:
    """The fields whose values the reduction does not pass on as they are."""
    named = state if type(state) is dict else {}
    unseen = {name: each for name, each in held.items() if named.get(name, _MISSING) is not each}
    level = [*arguments, *([each for name, each in named.items() if name not in held] if named else [state])]
    for _ in range(_DEEPEST if unseen else 0):
        ids = {id(each) for each in level if type(each) not in _INTERNED}
        small = [each for each in level if type(each) in (tuple, list, dict) and len(each) < _MOST_PARTS]
        named = {name: part for each in small if type(each) is dict for name, part in each.items()}
        unseen = {name: it for name, it in unseen.items() if id(it) not in ids and named.get(name, _MISSING) is not it}
        level = [*itertools.chain.from_iterable(each.values() if type(each) is dict else each for each in small)]
    return unseen


def _is_a_patch(value: Any) -> bool:
    """A library's, as a scheduler of torch's wraps its optimizer's `step`."""
    return type(value) is types.FunctionType and bool(value.__closure__) and not is_users_function(value)


def _is_measured(value: Any) -> bool:
    return isinstance(value, float | complex | np.inexact) or (type(value) is np.ndarray and value.dtype.kind in "fc")


def _is_data(value: Any, depth: int = _DEEPEST) -> bool:
    if type(value) in (tuple, list, dict, set, frozenset) and depth:
        parts = [*value, *value.values()] if type(value) is dict else value
        return ATOMS.issuperset(map(type, parts)) or all(_is_data(each, depth - 1) for each in parts)
    return type(value) in ATOMS or (type(value) is np.ndarray and not value.dtype.hasobject)


def _made(make: Callable[..., Any], *arguments: Any) -> Any:
    """One that the process has only one of is a library's state, which no job may change."""
    made = [make(*arguments)]
    with contextlib.suppress(Exception):
        if not is_private(made, 0) and make(*arguments) is made[0]:
            _singletons.add(id(made[0]))
    return made[0]


def _fill_and_restore(set_state: Any, has_state: bool, kept: dict[str, Any], obj: Any, state: Any) -> None:
    fill(obj, state if has_state else None, None, None, set_state)
    if id(obj) in _singletons:
        _singletons.discard(id(obj))
        return
    held = dict_and_slots(obj)
    for name, value in kept.items():
        is_rebuilt = name in held and (are_same(held[name], value) if _is_data(held[name]) else not _is_data(value))
        if not is_rebuilt:
            set_attributes(obj, {name: value})


def _declared_fields(kind: Any, hooks: list[Any]) -> set[str]:
    """The hooks that dataclasses and attrs write pass these on. Records are many, and need not be looked at."""
    homes = {getattr(each, "__module__", None) for each in hooks}
    if homes == {"dataclasses"}:
        return {each.name for each in dataclasses.fields(kind)}
    return {each.name for each in getattr(kind, "__attrs_attrs__", ())} if homes == {"attr._make"} else set()


def _is_users_class(kind: type) -> bool:
    return holds_users_code(sys.modules.get(kind.__module__)) and not str(kind.__module__).startswith("treefold.")


def _functions_in(member: Any) -> list[types.FunctionType]:
    parts = [member.fget, member.fset] if type(member) is property else [member]
    if type(member) in (staticmethod, classmethod):
        parts = [member.__func__]
    unwrapped = (inspect.unwrap(each) for each in parts if type(each) is types.FunctionType)
    return [each for each in unwrapped if type(each) is types.FunctionType]
