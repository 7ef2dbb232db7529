"""Items, or parts of them, that are elements of a long container that `fn` captures.

A page refers to those in the place of holding copies, for `other is not trace for other in traces`. Each adds to the
cost of every page, so it is done only for code that could tell.
"""

import types
from collections.abc import Iterable, Sequence
from typing import Any

from treefold._python.comparisons import uses_is
from treefold._python.objects import ATOMS, CONSTANTS, TEXTS, needs_a_token, referents

Places = list[tuple[int, list[int]]]
"""That of each container among what a page can refer to, and those of the elements in it."""
_LEVELS = 4
_NUMBERS = ATOMS - TEXTS


def places_of_items(items: Sequence[Any], known: list[Any], sent: Iterable[Any]) -> Places:
    """`known` is what a page can refer to already, and `sent` holds the job's functions."""
    containers = [(place, each) for place, each in enumerate(known) if type(each) in (list, tuple, dict)]
    if not (containers and any(uses_is(each.__code__) for each in sent if type(each) is types.FunctionType)):
        return []
    if not any(_arrives_as_another(each) for _, container in containers for each in _elements(container)):
        return []
    wanted, found = _ids_near_the_top(items, {*map(id, known)}), []
    for place, container in containers:
        elements = enumerate(_elements(container))
        firsts = {id(each): at for at, each in elements if id(each) in wanted and _arrives_as_another(each)}
        wanted -= firsts.keys()
        found += [(place, [*firsts.values()])] if firsts else []
    return found


def items_at(places: Places, known: list[Any]) -> list[Any]:
    return [each for place, ats in places for each in map(_elements(known[place]).__getitem__, ats)]


def _ids_near_the_top(items: Sequence[Any], left_out: set[int]) -> set[int]:
    seen, level = {*left_out}, [*items]
    for _ in range(_LEVELS):
        new = {id(each): each for each in level if type(each) not in _NUMBERS and id(each) not in seen}
        seen |= new.keys()
        level = referents(*(each for each in new.values() if not issubclass(type(each), CONSTANTS)))
    return seen - left_out


def _elements(container: Any) -> Sequence[Any]:
    return [*container.values()] if type(container) is dict else container


def _arrives_as_another(part: Any) -> bool:
    return not (type(part) in _NUMBERS or needs_a_token(part) or issubclass(type(part), CONSTANTS))
