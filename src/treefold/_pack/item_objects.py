"""The containers inside items. A worker finds which `fn` has changed, and the caller whether others hold those too."""

import collections
import itertools
import operator
import types
from collections.abc import Iterable, Iterator, Set
from typing import Any

from treefold._pack.snapshot import Snapshot
from treefold._pack.variables import is_a_generator, is_plain_user_class
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS

_flatten = itertools.chain.from_iterable


class Containers:
    """They come in an order that is the same for a copy. One of the user's plain objects counts as its `__dict__`."""

    def __init__(self, values: Iterable[Any], left_out: Set[int] = frozenset()) -> None:
        self.dicts: list[Any] = []
        self.with_slots: list[Any] = []
        self.others: list[Any] = []
        self.generators: list[Any] = []
        """Random generators count too, since a draw changes them."""
        self.ids: set[int] = set()
        self.has_repeats = False
        """Whether any is held more than once."""
        level = [*values]
        while level:
            kinds, below = [*map(type, level)], list[Any]()
            for kind in [each for each in dict.fromkeys(kinds) if each not in ATOMS]:
                group = [*itertools.compress(level, map(operator.is_, kinds, itertools.repeat(kind)))]
                if not left_out.isdisjoint(map(id, group)):
                    group = [each for each in group if id(each) not in left_out]
                below += self._add(kind, group)
            level = below

    def __iter__(self) -> Iterator[Any]:
        return itertools.chain(self.dicts, self.with_slots, self.others, self.generators)

    def _add(self, kind: Any, group: list[Any]) -> Iterable[Any]:
        """Gives what they hold, except for a set, whose order differs from process to process."""
        if issubclass(kind, tuple):
            return _flatten(group)
        if issubclass(kind, dict):
            self.dicts += (new := self._new(group))
            return _flatten(map(dict.values, new))
        if kind in (list, collections.deque, set, bytearray):
            self.others += (new := self._new(group))
            return () if kind in (set, bytearray) else _flatten(new)
        if is_a_generator(kind):
            self.generators += self._new(group)
            return ()
        if not (kind is types.SimpleNamespace or is_plain_user_class(kind)):
            return ()
        if kind.__dictoffset__ and not any(vars(base).get("__slots__") for base in kind.__mro__):
            return map(vars, group)
        self.with_slots += (new := self._new(group))
        return _flatten(map(dict.values, map(attributes, new)))

    def _new(self, group: list[Any]) -> list[Any]:
        ids = {*map(id, group)}
        if len(ids) < len(group) or not ids.isdisjoint(self.ids):
            self.has_repeats, group = True, [*{id(each): each for each in group if id(each) not in self.ids}.values()]
        self.ids |= ids
        return group


class ContainerWrites:
    def __init__(self, items: Iterable[Any], left_out: Set[int]) -> None:
        self._containers = Containers(items, left_out)
        self._lengths, self._entries = self._read_lengths(), [*_flatten(self._read())]
        self._states = self._read_states()

    def changed(self) -> dict[int, bool]:
        """By its place among the containers: whether it is a dict that has only gained keys, as a memo does."""
        lengths, dicts = self._read_lengths(), len(self._lengths) - len(self._containers.others)
        have_drawn = map(operator.ne, self._read_states(), self._states)
        changed = dict.fromkeys(itertools.compress(itertools.count(len(lengths)), have_drawn), False)
        if lengths == self._lengths and all(map(operator.is_, _flatten(self._read()), self._entries)):
            return changed
        stop = 0
        for place, (now, length, old_length) in enumerate(zip(self._read(), lengths, self._lengths, strict=True)):
            start, stop = stop, stop + old_length * (2 if place < dicts else 1)
            is_kept = all(map(operator.is_, now, self._entries[start:stop]))
            if not is_kept or length != old_length:
                changed[place] = is_kept and length > old_length and place < dicts
        for place, each in enumerate(self._containers.dicts):
            if place in changed and isinstance(each, collections.Counter):  # Its new key is a count, and no memo.
                changed[place] = False
        return changed

    def _read_states(self) -> list[bytes]:
        return [Snapshot(each).digest() for each in self._containers.generators]

    def _read(self) -> Iterator[Iterable[Any]]:
        return itertools.chain(map(_flatten, map(dict.items, self._dicts())), self._containers.others)

    def _read_lengths(self) -> list[int]:
        return [*map(dict.__len__, self._dicts()), *map(len, self._containers.others)]

    def _dicts(self) -> Iterator[dict[Any, Any]]:
        return itertools.chain(self._containers.dicts, map(attributes, self._containers.with_slots))
