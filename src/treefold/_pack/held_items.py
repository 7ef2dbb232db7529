"""Items that are elements of a long container that `fn` captures, as in `other is not trace for other in traces`.

A page refers to those in the place of holding copies. Each adds to the cost of every page, so it is done only for code
that could tell.
"""

import types
from collections.abc import Iterable, Sequence
from typing import Any

from treefold._python.comparisons import uses_is
from treefold._python.objects import ATOMS, CONSTANTS, TEXTS, needs_a_token

Places = list[tuple[int, list[int]]]
"""That of each container among what a page can refer to, and those of the elements in it."""
_LONGEST_PACKAGING = 8
"""Of a tuple such as `zip` and `enumerate` make."""


def places_of_items(items: Sequence[Any], known: list[Any], sent: Iterable[Any]) -> Places:
    """`known` is what a page can refer to already, and `sent` holds the job's functions."""
    containers = [(place, each) for place, each in enumerate(known) if type(each) in (list, tuple, dict)]
    if not (containers and any(uses_is(each.__code__) for each in sent if type(each) is types.FunctionType)):
        return []
    packed = (part for each in items if type(each) is tuple and len(each) <= _LONGEST_PACKAGING for part in each)
    wanted = {id(each) for each in (*items, *packed) if _arrives_as_another(each)} - {*map(id, known)}
    found = []
    for place, container in containers if wanted else ():
        firsts = {id(each): at for at, each in enumerate(_elements(container)) if id(each) in wanted}
        wanted -= firsts.keys()
        found += [(place, [*firsts.values()])] if firsts else []
    return found


def items_at(places: Places, known: list[Any]) -> list[Any]:
    return [each for place, ats in places for each in map(_elements(known[place]).__getitem__, ats)]


def _elements(container: Any) -> Sequence[Any]:
    return [*container.values()] if type(container) is dict else container


def _arrives_as_another(part: Any) -> bool:
    is_a_number = type(part) in ATOMS and type(part) not in TEXTS
    return not (is_a_number or needs_a_token(part) or issubclass(type(part), CONSTANTS))
