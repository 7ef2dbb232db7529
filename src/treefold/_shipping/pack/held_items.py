"""Items, or parts of them, that lie in a long container that `fn` captures, however deep.

A page refers to those in the place of holding copies, for `other is not trace for other in traces`. Each adds to the
cost of every page, so it is done only for code that could tell.
"""

import types
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from treefold._python.comparisons import uses_is
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS, CONSTANTS, TEXTS, needs_a_token, referents, shows_all_its_state
from treefold._shipping.pack.variables import is_plain_user_class

Path = tuple[int, ...]
"""A container's place among what a page can refer to, and then the places that lead down from that."""
Places = list[tuple[Path, list[int]]]
"""Containers, each with the places of the elements in it."""
_NUMBERS, _CONTAINERS = ATOMS - TEXTS, (list, tuple, dict)


def places_of_items(items: Sequence[Any], known: list[Any], sent: Iterable[Any]) -> Places:
    """`known` is what a page can refer to already, and `sent` holds the job's functions."""
    codes = (each.__code__ for each in sent if type(each) is types.FunctionType)
    may_tell = any(map(_is_opened, known)) and any(map(uses_is, codes)) and not _NUMBERS.issuperset(map(type, items))
    if not (may_tell and (held := _ids_below(known))):
        return []
    wanted, found = held & _ids_in(items, {*map(id, known)}), []
    for path, elements in _containers_in(known):
        if not wanted:
            break
        firsts = {id(each): at for at, each in enumerate(elements) if id(each) in wanted}
        wanted -= firsts.keys()
        found += [(path, [*firsts.values()])] if firsts else []
    return found


def items_at(places: Places, known: list[Any]) -> list[Any]:
    opened: dict[Path, Sequence[Any]] = {(): known}

    def elements(path: Path) -> Sequence[Any]:
        if path not in opened:
            opened[path] = _elements(elements(path[:-1])[path[-1]])
        return opened[path]

    return [elements(path)[at] for path, ats in places for at in ats]


def _ids_below(known: list[Any]) -> set[int]:
    """Of what arrives as another object. It takes a level at a time, which is several times quicker than by paths."""
    seen, level, found = {*map(id, known)}, [each for each in known if _is_opened(each)], set[int]()
    while level:
        parts = referents(*(each for each in level if type(each) in _CONTAINERS))
        parts += (part for each in level if type(each) not in _CONTAINERS for part in _elements(each))
        new = {id(each): each for each in parts if type(each) not in _NUMBERS and id(each) not in seen}
        seen |= new.keys()
        samples = dict(zip(map(type, new.values()), new.values(), strict=True))
        others, opened = (
            {kind for kind in samples if test(samples[kind])} for test in (_arrives_as_another, _is_opened)
        )
        found.update(key for key, each in new.items() if type(each) in others)
        level = [each for each in new.values() if type(each) in opened]
    return found


def _containers_in(known: list[Any]) -> Iterator[tuple[Path, Sequence[Any]]]:
    """Those that hold more than numbers, nearest first, with their elements."""
    level: list[tuple[Path, Any]] = [((place,), each) for place, each in enumerate(known)]
    seen = {*map(id, known)}
    while level:
        near, level = level, []
        for path, container in near:
            if not _NUMBERS.issuperset(map(type, elements := _elements(container))):
                yield path, elements
                for at, each in enumerate(elements):
                    if type(each) not in ATOMS and id(each) not in seen:
                        seen.add(id(each))
                        level.append(((*path, at), each))


def _ids_in(items: Sequence[Any], left_out: set[int]) -> set[int]:
    seen, level = {*left_out}, [*items]
    while level:
        new = {id(each): each for each in level if type(each) not in _NUMBERS and id(each) not in seen}
        seen |= new.keys()
        level = referents(*(each for each in new.values() if not issubclass(type(each), CONSTANTS)))
    return seen - left_out


def _elements(container: Any) -> Sequence[Any]:
    if type(container) in (list, tuple):
        return container  # type: ignore[no-any-return]
    if type(container) is dict:
        return [*container.values()]
    return [*attributes(container).values()] if _is_opened(container) else ()


def _is_opened(part: Any) -> bool:
    """Whether its copy has its elements in the same order."""
    kind: Any = type(part)
    is_plain = kind is types.SimpleNamespace or (is_plain_user_class(kind) and shows_all_its_state(part))
    return is_plain or kind in _CONTAINERS


def _arrives_as_another(part: Any) -> bool:
    return not (type(part) in _NUMBERS or needs_a_token(part) or issubclass(type(part), CONSTANTS))
