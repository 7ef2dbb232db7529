"""What one value holds in two places: an object, or the memory of arrays."""

import functools
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._libraries.torch import memory_of_tensor
from treefold._python.objects import ATOMS, CONSTANTS, is_immutable, referents, shows_all_its_state
from treefold._python.users_code import is_of_a_package
from treefold._values.compare import digest
from treefold._values.views import sharing_groups

ANY_WIDTH = 1 << 62
_COLLECTIONS = (tuple, list, dict)
_LARGEST_KEPT_BYTES = 1 << 16


class Sharing:
    def __init__(self, value: Any, widest: int = ANY_WIDTH) -> None:
        """It does not look into collections with more than `widest` entries."""
        self.arrays, has_repeats = _survey(value, widest)
        self.objects = _met_twice(value, widest) if has_repeats else {}
        """By their ids."""
        self.groups = sharing_groups(self.arrays)

    def parts(self) -> list[Any]:
        return [*self.objects.values(), *(each for group in self.groups for each in group)]


def state_of(part: Any) -> object:
    """It changes when the part does."""
    if type(part) is not np.ndarray or part.dtype.hasobject:
        return digest(part)
    if part.nbytes <= _LARGEST_KEPT_BYTES:
        return part.tobytes()
    return blake3(part.ravel("K").view(np.uint8).data).digest()


def _survey(value: Any, widest: int) -> tuple[list[Any], bool]:
    """Its arrays, and whether any object is met twice.

    An extension's arrays are its own affair. pandas, for one, copies those that are shared before it writes.
    """
    arrays, has_repeats, seen, parts = list[Any](), False, set[int](), [value]
    for part in parts:
        if (kind := type(part)) in ATOMS:
            continue
        if (key := id(part)) in seen:
            has_repeats = has_repeats or not is_immutable(part)
            continue
        seen.add(key)
        if issubclass(kind, np.ndarray):
            arrays.append(np.asarray(part))
        elif kind in _COLLECTIONS:
            parts += referents(part) if len(part) <= widest else ()
        elif not issubclass(kind, CONSTANTS):
            if (memory := memory_of_tensor(part)) is not None:
                arrays.append(memory)
            parts += _parts_of(part, widest)
    return [each for each in arrays if each.size and not each.dtype.hasobject], has_repeats


def _parts_of(part: Any, widest: int) -> list[Any]:
    base: Any = next((each for each in _COLLECTIONS if issubclass(type(part), each)), None)
    return referents(part) if shows_all_its_state(part) and not (base and base.__len__(part) > widest) else []


def _met_twice(value: Any, widest: int) -> dict[int, Any]:
    """A reference back to what holds a part does not count."""
    seen, holders, twice, pending = set[int](), set[int](), dict[int, Any](), [(value, False)]
    while pending:
        part, is_finished = pending.pop()
        if is_finished:
            holders.remove(id(part))
        elif (key := id(part)) not in seen:
            seen.add(key)
            holders.add(key)
            kind: Any = type(part)
            inside = () if _is_one_part(kind) else _parts_of(part, widest)
            pending += [(part, True), *((each, False) for each in inside if not is_immutable(each))]
        elif key not in holders:
            twice[key] = part
    return twice


@functools.lru_cache(maxsize=256)
def _is_one_part(kind: type) -> bool:
    """A library's object is, since its methods know what it holds twice, as a graph does each edge."""
    return is_of_a_package(kind) and not issubclass(kind, _COLLECTIONS)
