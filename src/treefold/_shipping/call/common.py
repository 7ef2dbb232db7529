"""Finds the objects that several items hold, without pickling those. They travel with `fn`, once to each node."""

import collections
import sys
import types
from collections.abc import Container, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._python.objects import ATOMS, CONSTANTS, TEXTS, is_immutable, is_larger, walk
from treefold._shipping.pack.pickling import NEXT_BUFFER
from treefold._shipping.pack.snapshot import Snapshot

_SAMPLED_PAIRS = 128
_MOST_SEARCHED_BYTES = 32 << 20
_WORTH_SHARING_BYTES = 4096
SHORT_TUPLE = 64
NEAR_OBJECTS = 4096


class SharedParts(NamedTuple):
    common: dict[int, Any]
    """The outermost of the objects that others hold too, if they can change or are large, and the known ones."""
    own: dict[int, Any]
    snapshot: Snapshot
    """It leaves out the common objects."""


def shared_parts(item: Any, others: Container[int], known: Container[int]) -> SharedParts:
    common, own = dict[int, Any](), dict[int, Any]()

    def leave_out(obj: Any) -> int | None:
        if _is_slight(obj) or obj is NEXT_BUFFER:
            return None
        if (key := id(obj)) in known or (key in others and _is_worth_sharing(obj)):
            common[key] = obj
            return 0
        own[key] = obj
        return None

    return SharedParts(common, own, Snapshot(item, leave_out=leave_out))


def shared_objects(items: Sequence[Any]) -> list[Any]:
    """Going by all of a few items, or by pairs of neighbours all along many."""
    if isinstance(items, range | np.ndarray):
        return []
    starts = range(0, len(items), max(len(items) // _SAMPLED_PAIRS, 2))
    sample = [index for start in starts for index in range(len(items))[start : start + 2]]
    shared, seen = dict[int, Any](), dict[int, Any]()
    inside: dict[int, Any] = {}
    """An item that holds a part of a shared object must get that very part."""
    bytes_left, held_bytes = _MOST_SEARCHED_BYTES, 0
    # They are read one at a time, since they may be in a file.
    for number, item in enumerate(map(items.__getitem__, sample)):
        if bytes_left <= 0 or _holds_nothing_to_share(item):
            continue
        others = collections.ChainMap(inside, seen if number else objects_in([*items[1:2]], NEAR_OBJECTS))
        pickled = shared_parts(item, others, shared)
        if new := [obj for key, obj in pickled.common.items() if key not in shared and key not in inside]:
            inside |= objects_in(new)
            pickled = shared_parts(item, others, shared)
        shared |= pickled.common
        bytes_left -= 0 if pickled.common or not number else pickled.snapshot.stream_bytes
        held_bytes += sum(each.nbytes for each in pickled.snapshot.plain_arrays())
        if held_bytes > _MOST_SEARCHED_BYTES:  # Some may be copies that pickling made.
            seen, held_bytes = {}, 0
        seen |= pickled.own
    return [*shared.values()]


def objects_in(level: list[Any], most: int = sys.maxsize) -> dict[int, Any]:
    """Some values and what they hold, by id, nearest first, until there are so many."""
    return {id(each): each for each in walk(level, long_text=_WORTH_SHARING_BYTES, most=most)}


def _is_slight(obj: Any) -> bool:
    return type(obj) in ATOMS and (type(obj) not in TEXTS or len(obj) <= _WORTH_SHARING_BYTES)


def _holds_nothing_to_share(item: Any) -> bool:
    """A quick look, which must not read through a long tuple that every item holds."""
    if type(item) is tuple and len(item) <= SHORT_TUPLE:
        return all(map(_holds_nothing_to_share, item))
    return _is_slight(item)


def _is_large(obj: Any) -> bool:
    return is_larger([obj], _WORTH_SHARING_BYTES)


def _is_worth_sharing(obj: Any) -> bool:
    if type(obj) in ATOMS or type(obj) in (tuple, frozenset):
        return _is_large(obj) or not is_immutable(obj)
    return not issubclass(
        type(obj), (*CONSTANTS, types.CodeType, types.BuiltinFunctionType, types.MethodDescriptorType)
    )
