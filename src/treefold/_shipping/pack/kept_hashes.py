"""An object may keep its hash in a field. That of a string or a class differs in each process, so it cannot travel.

What was hashed is found by trying the usual expressions over the other fields, and is hashed again where it arrives.
"""

import contextlib
import functools
import inspect
import itertools
import numbers
import operator
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._python.containers import attributes
from treefold._python.mentions import Mentions, arguments_of, mentions
from treefold._python.objects import compares_by_identity, walk
from treefold._python.reductions import reduction_of
from treefold._shipping.pack.packages import is_library_module

_LEAST_HASH = 1 << 32  # A smaller number is no hash of a string.
_MOST_TERMS, _MOST_TAGS, _MOST_SHUFFLED, _MOST_WALKED = 12, 2, 3, 1000

_Combine = Callable[[tuple[Any, ...]], int]
_Recipe = tuple[_Combine, tuple[int, ...]]
"""How the terms are hashed, and their places."""

_fields = weakref.WeakKeyDictionary[type, frozenset[str]]()
_tags = weakref.WeakKeyDictionary[type, list[str]]()
_last_recipes = weakref.WeakKeyDictionary[type, _Recipe]()


def hash_fields(kind: Any) -> frozenset[str]:
    """Those that a `__hash__` of the user's reads, and that are assigned by code that calls `hash`."""
    if type(kind.__hash__) is not types.FunctionType:
        return frozenset()
    if kind not in _fields:
        _fields[kind] = frozenset(() if is_library_module(kind.__hash__.__module__) else _find_fields(kind))
    return _fields[kind]


def _find_fields(kind: Any) -> set[str]:
    members, methods = _members(kind), _methods(kind)

    def with_callees(function: Any) -> list[Mentions]:
        own = mentions(function.__code__)
        near = [*(each for name, each in methods if name in own.names), *map(function.__globals__.get, own.globals)]
        return [own, *(mentions(each.__code__) for each in near if type(each) is types.FunctionType)]

    def names(function: Any) -> set[str]:
        return {name for each in with_callees(function) for name in each.names | each.strings}

    def calls_hash(function: Any) -> bool:
        """A field or a method may have that name too."""
        return any("hash" in each.globals or {"builtins", "hash"} <= each.names for each in with_callees(function))

    assigned = {name for name, member in members if type(member) is functools.cached_property}
    for _, function in methods:
        if calls_hash(function) or "__hash__" in names(function):
            assigned |= mentions(function.__code__).assigned | mentions(function.__code__).strings
    return assigned & names(kind.__hash__) if any(calls_hash(function) for _, function in methods) else set()


def _members(kind: Any) -> list[tuple[str, Any]]:
    return [(name, member) for base in reversed(kind.__mro__) for name, member in vars(base).items()]


def _methods(kind: Any) -> list[tuple[str, Any]]:
    return [(name, function) for name, member in _members(kind) if (function := _function_in(member))]


def _keepers(kind: Any) -> Iterator[Any]:
    """The methods that may assign a kept hash."""
    for _, function in _methods(kind):
        facts = mentions(function.__code__)
        if not hash_fields(kind).isdisjoint({*facts.assigned, *facts.strings, function.__name__}):
            yield function


def _tags_of(kind: Any) -> list[str]:
    if kind not in _tags:
        _tags[kind] = _find_tags(kind)
    return _tags[kind]


def _find_tags(kind: Any) -> list[str]:
    """The texts that are no fields, and that its methods put into a hash that they keep."""
    found = []
    for function in _keepers(kind):
        for step in arguments_of(function.__code__, "hash"):
            if step.opname == "LOAD_CONST":
                found.append(step.argval)
            elif step.opname == "LOAD_GLOBAL":
                found.append(function.__globals__.get(step.argval))
            elif step.opname == "LOAD_ATTR":
                found.append(inspect.getattr_static(kind, step.argval, None))
    parts = (part for each in found for part in (each if type(each) is tuple else [each]))
    return [*dict.fromkeys(part for part in parts if type(part) is str)]


def _may_hash_as_it_loads(kind: Any) -> bool:
    """Not if its `__setstate__` is a dataclass's, or only fills its `__dict__`."""
    if (restore := getattr(kind, "__setstate__", None)) is None:
        return False
    if type(restore) is not types.FunctionType:
        return True
    facts = mentions(restore.__code__)
    only_copies = facts.names <= {"__dict__", "vars", "update"} and not facts.strings
    return not (only_copies or restore.__module__ == "dataclasses")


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
        places = set(map(id, kept.values()))
        if type(state) in (tuple, list):
            return type(state)(_Hash(obj, each) if id(each) in places else renewed_fields(each) for each in state)
        return renewed_fields(state)

    def renewed_fields(state: Any) -> Any:
        if type(state) is not dict:
            return state
        return state | {name: _Hash(obj, kept[name]) for name in kept if state.get(name) is kept[name]}

    make, arguments, state, items, entries, set_state = (*own, None, None, None, None)[:6]
    state = renewed(state)
    return make, arguments, state, *(None if each is None else iter(each) for each in (items, entries)), set_state


def recipes_to_save(obj: Any) -> dict[str, tuple[str, tuple[int, ...]]]:
    """For each kept hash that would differ in another process, how to work it out there."""
    found: dict[str, tuple[str, tuple[int, ...]]] = {}
    for name, number in sorted(({} if compares_by_identity(obj) else _kept_in(obj)).items()):
        kept = _Hash(obj, number)
        if (recipe := kept.recipe()) is None:
            found |= {name: (show.__name__, ())} if (show := kept.showing()) else {}
        elif not _hashes_alike_everywhere(kept.terms_of(recipe)):
            found[name] = next(how for how, combine in _COMBINES.items() if combine is recipe[0]), recipe[1]
    return found


def hashes_from(obj: Any, recipes: dict[str, Any]) -> dict[str, int]:
    """The numbers that `recipes_to_save` stands for. The object has all its fields, with the saved numbers."""
    kept, found = _Hash(obj, 0), {}
    for name, (how, places) in recipes.items():
        with contextlib.suppress(IndexError):  # Its class has changed since.
            if how in _SHOWS:
                found[name] = hash(_SHOWS[how](obj))
            else:
                found[name] = _COMBINES[how](kept.terms_of((_COMBINES[how], places)))
    return found


def _kept_in(obj: Any) -> dict[str, int]:
    held = attributes(obj) if (names := hash_fields(type(obj))) else {}
    return {name: held[name] for name in names if type(held.get(name)) is int and abs(held[name]) >= _LEAST_HASH}


class _Hash:
    """It loads as the number that the object would have worked out there."""

    def __init__(self, obj: Any, number: int) -> None:
        self._obj, self._number, kept = obj, number, _kept_in(obj)
        self._fields = {name: value for name, value in attributes(obj).items() if name not in kept}
        self._fields.update(("", base(obj)) for base in (dict, tuple, list, frozenset) if isinstance(obj, base))

    def recipe(self) -> _Recipe | None:
        kind, terms = type(self._obj), self._terms
        last = [_last_recipes[kind]] if kind in _last_recipes else []
        for combine, places in itertools.chain(last, _recipes(len(terms))):
            if max(places) < len(terms) and combine(self.terms_of((combine, places))) == self._number:
                _last_recipes[kind] = combine, places
                return combine, places
        return None

    def showing(self) -> Callable[[Any], str] | None:
        """What gives the text whose hash it is."""
        for show in _SHOWS.values():
            with contextlib.suppress(Exception):
                if hash(show(self._obj)) == self._number:
                    return show
        return None

    def terms_of(self, recipe: _Recipe) -> tuple[Any, ...]:
        return tuple(self._terms[place] for place in recipe[1])

    @functools.cached_property
    def _terms(self) -> list[Any]:
        """Checkpoints name them by their places."""
        kind = type(self._obj)
        forms = itertools.chain.from_iterable(map(_hashable_forms, self._fields.values()))
        own = [kind, kind.__name__, *forms][:_MOST_TERMS]
        return [*_tags_of(kind)[:_MOST_TAGS], *own]

    def __reduce__(self) -> Any:
        obj, kind = self._obj, type(self._obj)
        # A term that leads back to the object, as a node's parent does, would be half built when it is hashed.
        if (recipe := self.recipe()) and not _leads_to(obj, terms := self.terms_of(recipe)):
            return recipe[0], (terms,)
        if show := self.showing():
            return hash, (show(obj),)
        return (int, (self._number,)) if _may_hash_as_it_loads(kind) else (_refuse, (kind.__qualname__,))


def _hashes_alike_everywhere(term: Any) -> bool:
    """A NaN's hash is its address, as `None`'s was before Python 3.12."""
    if isinstance(term, tuple | frozenset):
        return all(map(_hashes_alike_everywhere, term))
    return isinstance(term, numbers.Number) and term == term


def _leads_to(obj: Any, terms: Any) -> bool:
    return any(part is obj for part in walk([terms], most=_MOST_WALKED))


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


_COMBINES: dict[str, _Combine] = {"one": _of_the_first, "tuple": hash, "xor": _of_each}
_SHOWS: dict[str, Callable[[Any], str]] = {"repr": repr, "str": str}


def _refuse(kind: str) -> int:
    raise NotSerializable(
        f"a {kind} keeps its hash in a field, and strings, classes, None and NaN have other hashes in each "
        "process, so it might not be found as a key. Work the hash out in __hash__ each time, or give the class a "
        "__reduce__ that calls its constructor."
    )
