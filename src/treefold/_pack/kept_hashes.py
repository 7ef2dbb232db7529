"""An object may keep its hash in a field. That of a string or a class differs in each process, so it cannot travel.

What was hashed is found by trying the usual expressions over the other fields, and is hashed again where it arrives.
"""

import contextlib
import functools
import itertools
import numbers
import operator
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._pack.packages import is_library_module
from treefold._python.containers import attributes
from treefold._python.mentions import mentions
from treefold._python.objects import CONSTANTS, compares_by_identity, walk
from treefold._python.reductions import reduction_of

_LEAST_HASH = 1 << 32  # A smaller number is no hash of a string.
_MOST_TERMS, _MOST_SHUFFLED, _MOST_WALKED = 12, 3, 1000

_Combine = Callable[[tuple[Any, ...]], int]
_Recipe = tuple[_Combine, tuple[int, ...]]
"""How the terms are hashed, and their places."""

_fields = weakref.WeakKeyDictionary[type, frozenset[str]]()
_last_recipes = weakref.WeakKeyDictionary[type, _Recipe]()


def hash_fields(kind: Any) -> frozenset[str]:
    """Those that a `__hash__` of the user's reads, and that are assigned by code that calls `hash`."""
    if type(kind.__hash__) is not types.FunctionType:
        return frozenset()
    if kind not in _fields:
        _fields[kind] = frozenset(() if is_library_module(kind.__hash__.__module__) else _find_fields(kind))
    return _fields[kind]


def _find_fields(kind: Any) -> set[str]:
    members = [(name, member) for base in reversed(kind.__mro__) for name, member in vars(base).items()]
    methods = [(name, function) for name, member in members if (function := _function_in(member))]

    def with_callees(function: Any) -> set[str]:
        own = mentions(function.__code__)
        near = [*(each for name, each in methods if name in own.names), *map(function.__globals__.get, own.globals)]
        facts = [own, *(mentions(each.__code__) for each in near if type(each) is types.FunctionType)]
        return {name for each in facts for name in each.names | each.strings}

    assigned = {name for name, member in members if type(member) is functools.cached_property}
    for _, function in methods:
        if not with_callees(function).isdisjoint(("hash", "__hash__")):
            assigned |= mentions(function.__code__).assigned | mentions(function.__code__).strings
    read = with_callees(kind.__hash__)
    return assigned & read if any("hash" in with_callees(function) for _, function in methods) else set()


def _function_in(member: Any) -> Any:
    holders = {property: "fget", functools.cached_property: "func", classmethod: "__func__", staticmethod: "__func__"}
    function = getattr(member, holders[type(member)]) if type(member) in holders else member
    return function if type(function) is types.FunctionType else None


def with_new_hashes(obj: Any, parts: Any) -> Any:
    """`parts` is the object's reduction, or NotImplemented for pickle's own."""
    if compares_by_identity(obj) or not (kept := _kept_in(obj)):  # Any hash serves for what equals only itself.
        return parts
    if not isinstance(own := reduction_of(obj) if parts is NotImplemented else parts, tuple):
        return parts

    def renewed(state: Any) -> Any:
        if type(state) is not dict:
            return state
        return state | {name: _Hash(obj, kept[name]) for name in kept if state.get(name) is kept[name]}

    make, arguments, state, items, entries, set_state = (*own, None, None, None, None)[:6]
    state = tuple(map(renewed, state)) if type(state) is tuple else renewed(state)
    return make, arguments, state, *(None if each is None else iter(each) for each in (items, entries)), set_state


def _kept_in(obj: Any) -> dict[str, int]:
    held = attributes(obj) if (names := hash_fields(type(obj))) else {}
    return {name: held[name] for name in names if type(held.get(name)) is int and abs(held[name]) >= _LEAST_HASH}


class _Hash:
    """It loads as the number that the object would have worked out there."""

    def __init__(self, obj: Any, number: int) -> None:
        self._obj, self._number, kept = obj, number, _kept_in(obj)
        self._fields = [value for name, value in attributes(obj).items() if name not in kept]
        self._fields += [base(obj) for base in (dict, tuple, list, frozenset) if isinstance(obj, base)]

    def __reduce__(self) -> Any:
        obj, kind = self._obj, type(self._obj)
        terms = [kind, kind.__name__, *itertools.chain.from_iterable(map(_hashable_forms, self._fields))][:_MOST_TERMS]
        last = [_last_recipes[kind]] if kind in _last_recipes else []
        for combine, places in itertools.chain(last, _recipes(len(terms))):
            if max(places) < len(terms) and combine(used := tuple(terms[place] for place in places)) == self._number:
                _last_recipes[kind] = combine, places
                if not _leads_to(obj, used) or not _leads_to(obj, used := _with_stand_ins(used)):
                    return combine, (used,)
                break
        for show in (repr, str):
            with contextlib.suppress(Exception):
                if hash(text := show(obj)) == self._number:
                    return hash, (text,)
        if all(map(_is_numbers, self._fields)) or hasattr(kind, "__setstate__"):
            return int, (self._number,)
        return _under_the_same_seed, (self._number, hash(__name__), kind.__qualname__)


class _StandIn:
    """It has the hash of an object that may be half built when that is needed, as a node's parent is."""

    def __init__(self, number: Any) -> None:
        self._number = number

    def __hash__(self) -> int:
        return int(self._number)


def _with_stand_ins(term: Any) -> Any:
    if type(term) is tuple:
        return tuple(map(_with_stand_ins, term))
    is_kept = not compares_by_identity(term) and (kept := _kept_in(term)) and hash(term) in kept.values()
    return _StandIn(_Hash(term, hash(term))) if is_kept else term


def _leads_to(obj: Any, terms: Any) -> bool:
    return any(part is obj for part in walk([terms], ends=(*CONSTANTS, _StandIn), most=_MOST_WALKED))


def _hashable_forms(value: Any) -> Iterator[Any]:
    makers: list[Callable[[], Any]] = [lambda: value]
    if isinstance(value, dict):
        makers = [lambda: frozenset(value.items()), lambda: tuple(sorted(value.items())), lambda: tuple(value.items())]
    elif isinstance(value, list | set):
        makers = [lambda: tuple(value), lambda: frozenset(value)]
    elif isinstance(value, np.ndarray):
        makers = [value.tobytes]
    for make in makers:
        try:
            hash(form := make())
        except Exception:
            continue
        yield form


def _recipes(count: int) -> Iterator[_Recipe]:
    yield from ((_of_the_first, (place,)) for place in range(count))
    for size in range(1, count + 1):
        choose = itertools.permutations if size <= _MOST_SHUFFLED else itertools.combinations
        yield from itertools.product((hash, _of_each), choose(range(count), size))


def _of_the_first(terms: tuple[Any, ...]) -> int:
    return hash(terms[0])


def _of_each(terms: tuple[Any, ...]) -> int:
    return functools.reduce(operator.xor, map(hash, terms))


def _is_numbers(value: Any) -> bool:
    if isinstance(value, tuple | list | set | frozenset):
        return all(map(_is_numbers, value))
    return value is None or isinstance(value, numbers.Number)


def _under_the_same_seed(number: int, probe: int, kind: str) -> int:
    if probe != hash(__name__):
        raise NotSerializable(
            f"a {kind} keeps its hash in a field, and strings have other hashes in each process, so it would not be "
            "found as a key. Work the hash out in __hash__ each time, or give the class a __reduce__ that calls its "
            "constructor."
        )
    return number
