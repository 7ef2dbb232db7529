"""Finds the keys of a value that would not be found again once they have travelled.

One that a worker has made is another key in each partial. That is right only if no other item's value can have it.
"""

import collections
import itertools
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._libraries.table import row_of
from treefold._python.objects import ATOMS, CONSTANTS, compares_by_identity, referents, shows_all_its_state, walk
from treefold._python.references import is_private
from treefold._shipping.pack.packages import is_library_module

_LITERALS = frozenset({str, int, bytes, bool, type(None)})
_KEYED = (dict, set, frozenset)


class KeyCheck:
    def __init__(self, token_of: Callable[[Any], int | None], send: Callable[[Any], Any]) -> None:
        """`send` gives what would arrive for a key."""
        self._token_of, self._send = token_of, send
        self._sound_kinds: set[frozenset[type]] = set()
        """For keys that compare by value all through, one stands for all that are made of the same types."""
        self._sound: dict[int, Any] = {}

    def __call__(self, container: Any, place: Any) -> None:
        """For the value of one item, which nothing of ours holds but `container`."""
        if not (doubted := {id(key) for key in _keys_in(container[place]) if self._is_in_doubt(key)}):
            return
        held = _held_from_outside(container, place)
        for key in _keys_in(container[place]):
            if id(key) in doubted and not held.isdisjoint(map(id, self._parts(key))) and not self._survives(key):
                raise NotSerializable(
                    f"fn used as a key a {type(key).__qualname__} that does not equal its own copy, and that it has "
                    "made in a worker or cannot name to the others. Equal keys would be counted apart. Use a name or a "
                    "number as the key, or `math.nan`, or make the keys before the call and let fn capture them."
                )

    def _parts(self, key: Any) -> list[Any]:
        """Those that have no token, and may not equal their copies."""

        def is_new(part: Any) -> bool:
            return _is_unusual(part) and self._token_of(part) is None

        opened = walk([key], lambda part: () if compares_by_identity(part) else filter(is_new, referents(part)))
        parts = [*filter(is_new, opened)]
        inner = [each for part in parts if isinstance(part, tuple | frozenset) for each in part]
        return parts + [each for each in (key, *inner) if _is_passed_over(each) and is_new(each)]

    def _is_in_doubt(self, key: Any) -> bool:
        parts = [] if id(key) in self._sound else self._parts(key)
        return bool(parts) and (any(map(_has_an_identity, parts)) or _kinds(parts) not in self._sound_kinds)

    def _survives(self, key: Any) -> bool:
        try:
            if self._send(key) not in {key}:
                return False
        except Exception:  # The partial's own pickling will say why.
            return True
        if any(map(_has_an_identity, parts := self._parts(key))):
            self._sound[id(key)] = key
        self._sound_kinds.add(_kinds(parts))
        return True


def _held_from_outside(container: Any, key: Any) -> set[int]:
    """The ids of the parts of `container[key]` that something else can reach, found as the collector would."""
    opened = [*walk([container[key]])]
    inside = collections.Counter(map(id, [container[key], *referents(*opened)]))
    parts = {id(each): each for each in (*opened, *referents(*opened))}
    del opened
    roots = [parts[each] for each in parts if not is_private(parts, each, known=inside[each])]
    reached = [*walk(roots)]
    return {*map(id, itertools.chain(roots, reached, referents(*reached)))}


def _kinds(parts: list[Any]) -> frozenset[type]:
    return frozenset(map(type, parts))


def _is_unusual(part: Any) -> bool:
    if type(part) is tuple:
        return any(map(_is_unusual, part))
    return type(part) not in ATOMS or bool(part != part)


def _is_passed_over(part: Any) -> bool:
    """By `walk`."""
    return type(part) in ATOMS or issubclass(type(part), CONSTANTS)


def _has_an_identity(part: Any) -> bool:
    return type(part) in ATOMS or compares_by_identity(part)


def _keys_in(value: Any) -> Iterator[Any]:
    """But for plain ones. The insides of keys, and of a library's objects, are their own affair."""
    for part in walk([value], _contents):
        if isinstance(part, _KEYED) and not _LITERALS.issuperset(map(type, part)):
            yield from filter(_is_unusual, part)


def _is_open(part: Any) -> bool:
    is_a_container = isinstance(part, list | tuple | types.SimpleNamespace)
    module = type(part).__module__
    is_users = not is_library_module(module) or row_of(module).has_users_keys
    return is_a_container or (shows_all_its_state(part) and is_users)


def _contents(part: Any) -> Any:
    if type(part) is np.ndarray or isinstance(part, set | frozenset):
        return ()
    parts = dict.values(part) if isinstance(part, dict) else referents(part) if _is_open(part) else ()
    return () if ATOMS.issuperset(map(type, parts)) else parts
