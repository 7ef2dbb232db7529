"""Finds the objects that several items hold, without pickling those. They travel with `fn`, once to each node."""

import collections
import sys
import types
from collections.abc import Container, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._call.overlaps import few_uses
from treefold._core import ranges
from treefold._pack.arrays import extent_of
from treefold._pack.pickling import NEXT_BUFFER
from treefold._pack.snapshot import Snapshot
from treefold._python.objects import ATOMS, CONSTANTS, TEXTS, is_immutable, is_larger, walk
from treefold._values.views import any_share_memory

_SAMPLED_PAIRS = 128
_MOST_SEARCHED_BYTES = 32 << 20
_WORTH_SHARING_BYTES = 4096
_SEARCHED_EACH_WAY, _SEARCHED_TOGETHER = 32_768, 64
SHORT_TUPLE = 64
NEAR_OBJECTS = 4096


class Common(NamedTuple):
    objects: list[Any]
    seldom: set[int]
    """The ids of the `objects` that only a few items hold."""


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


def shared_objects(items: Sequence[Any]) -> Common:
    """Going by all of a few items, or by pairs of neighbours all along many."""
    if isinstance(items, range | np.ndarray):
        return Common([], set())
    starts = range(0, len(items), max(len(items) // _SAMPLED_PAIRS, 2))
    sample = [index for start in starts for index in range(len(items))[start : start + 2]]
    shared, seen, holders = dict[int, Any](), dict[int, Any](), collections.Counter[int]()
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
        holders.update(pickled.common.keys())
        bytes_left -= 0 if pickled.common or not number else pickled.snapshot.stream_bytes
        held_bytes += sum(each.nbytes for each in pickled.snapshot.plain_arrays())
        if held_bytes > _MOST_SEARCHED_BYTES:  # Some may be copies that pickling made.
            seen, held_bytes = {}, 0
        seen |= pickled.own
    most = few_uses(len(sample)) - 1  # The first holder may have passed unnoticed.
    return Common([*shared.values()], {key for key in shared if holders[key] <= most})


def partner_of(items: Sequence[Any], index: int, common: Common) -> int | None:
    """Another item that holds one of the same records, if there is one near it."""
    known = {*map(id, common.objects)}

    def held(start: int, stop: int) -> tuple[set[int], ranges.Ranges, list[Any]]:
        pickled = shared_parts(items[start:stop], (), known)
        arrays = [each for each in pickled.snapshot.plain_arrays() if each.flags.writeable]
        return common.seldom & pickled.common.keys(), ranges.union(extent_of(each)[:2] for each in arrays), arrays

    def search(start: int, stop: int) -> int | None:
        if start >= stop:
            return None
        if stop - start <= _SEARCHED_TOGETHER:
            other_objects, other_memory, other_arrays = held(start, stop)
            if not (objects & other_objects or ranges.intersect(memory, other_memory)):
                return None
            if stop - start == 1:  # The columns of one array lie among each other, and share nothing.
                is_shared = any(any_share_memory([a, b]) for a in own_arrays for b in other_arrays)
                return start if is_shared or objects & other_objects else None
        found = search(start, middle := (start + stop) // 2)
        return search(middle, stop) if found is None else found

    objects, memory, own_arrays = held(index, index + 1)
    first, stop = max(index - _SEARCHED_EACH_WAY, 0), min(index + _SEARCHED_EACH_WAY, len(items))
    return search(index + 1, stop) or search(first, index) if objects or memory else None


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
