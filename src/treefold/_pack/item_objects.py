"""The containers inside items. A worker finds which `fn` has changed, and the caller whether others hold those too."""

import collections
import itertools
import operator
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any

from treefold._pack.variables import is_plain_user_class
from treefold._python.objects import ATOMS

_FLAT = (set, bytearray)
"""A set's order differs from process to process, so what it holds is left out."""
_SEQUENCES = (list, collections.deque)


def containers_in(values: Iterable[Any], left_out: Container[int]) -> list[Any]:
    """In an order that is the same for a copy. One of the user's plain objects counts as its `__dict__`."""
    found: dict[int, Any] = {}
    pending = [each for each in values if type(each) not in ATOMS]
    while pending:
        if (key := id(value := pending.pop())) in left_out or key in found:
            continue
        parts: Iterable[Any] = ()
        if issubclass(kind := type(value), tuple):
            parts = value
        elif issubclass(kind, dict):
            found[key], parts = value, dict.values(value)
        elif kind in _SEQUENCES or kind in _FLAT:
            found[key], parts = value, value if kind in _SEQUENCES else ()
        elif kind is types.SimpleNamespace or (kind.__dictoffset__ and is_plain_user_class(kind)):  # type: ignore[arg-type]
            parts = [vars(value)]
        if not ATOMS.issuperset(map(type, parts)):
            pending += [each for each in parts if type(each) not in ATOMS]
    return [*found.values()]


class ContainerWrites:
    def __init__(self, items: Iterable[Any], left_out: Container[int]) -> None:
        self._containers = containers_in(items, left_out)
        self._before = [[*_entries(each)] for each in self._containers]

    def changed(self) -> dict[int, bool]:
        """By place in `containers_in`: whether it is a dict that has only gained keys, as a memo does."""
        changed = {}
        for place, (container, before) in enumerate(zip(self._containers, self._before, strict=True)):
            now = [*_entries(container)]
            is_kept = all(map(operator.is_, now, before))
            if not is_kept or len(now) != len(before):
                changed[place] = is_kept and len(now) > len(before) and isinstance(container, dict)
        return changed


def _entries(container: Any) -> Iterator[Any]:
    return itertools.chain.from_iterable(dict.items(container)) if isinstance(container, dict) else iter(container)
