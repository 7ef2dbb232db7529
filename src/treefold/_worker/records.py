"""Many plain objects, such as a list of shots, which are quicker to compare by identity than to pickle."""

import itertools
import operator
import types
from collections.abc import Callable, Collection
from typing import Any

import numpy as np

from treefold._pack.variables import is_plain_user_class
from treefold._python.objects import ATOMS, CONSTANTS, shows_all_its_state
from treefold._values.arrays import Array

LEAST_RECORDS = 1024
_DEEPEST = 8
_Digests = Callable[[list[Array]], list[bytes]]
_FORM = operator.attrgetter("shape", "strides", "dtype")


class Records:
    def __init__(self, root: Any, exempt: Collection[int], digests: _Digests) -> None:
        """Raises `TypeError` if `root` holds anything exempt, or anything whose state could be hidden."""
        self.root, self._digests = root, digests
        self._sequences: list[Any] = []
        self._dicts: list[dict[Any, Any]] = []
        self._objects: list[Any] = []
        self._arrays: list[Array] = []
        level, seen = [root], set[int]()
        for _ in range(_DEEPEST):
            new = {id(each): each for each in level if type(each) not in ATOMS and id(each) not in seen}
            if not new.keys().isdisjoint(exempt):
                break
            seen.update(new)
            level = [part for kind, run in itertools.groupby(new.values(), type) for part in self._add(kind, [*run])]
            if not level:
                self._outline, self._entries = self._read_outline(), [*self._read_entries()]
                return
        raise TypeError("they are too deep, or in part exempt")

    def is_unchanged(self) -> bool:
        return self._read_outline() == self._outline and all(map(operator.is_, self._read_entries(), self._entries))

    def _add(self, kind: type, group: list[Any]) -> Any:
        """Gives what they hold."""
        if kind is dict:
            self._dicts += group
            return itertools.chain(*group, *map(dict.values, group))
        if kind in (list, set, frozenset) or (issubclass(kind, tuple) and not kind.__dictoffset__):
            self._sequences += group if kind in (list, set) else ()
            return itertools.chain.from_iterable(group)
        if kind is np.ndarray and not any(each.dtype.hasobject for each in group):
            self._arrays += group
            return ()
        if issubclass(kind, CONSTANTS) and kind is not types.FunctionType:
            return ()
        has_slots = any(vars(base).get("__slots__") for base in kind.__mro__)
        is_plain = is_plain_user_class(kind) and shows_all_its_state(group[0]) and kind.__dictoffset__  # type: ignore[arg-type]
        if has_slots or not (is_plain or kind is types.SimpleNamespace):
            raise TypeError(f"a {kind.__name__} has to be pickled")
        self._objects += group
        return map(vars, group)

    def _read_outline(self) -> list[Any]:
        arrays = [[*map(_FORM, self._arrays)], self._digests(self._arrays)] if self._arrays else []
        return [[*map(len, self._sequences)], [*map(len, self._dicts)], *arrays]

    def _read_entries(self) -> Any:
        runs = itertools.chain(self._sequences, self._dicts, map(dict.values, self._dicts))
        return itertools.chain(itertools.chain.from_iterable(runs), map(vars, self._objects), map(type, self._objects))
