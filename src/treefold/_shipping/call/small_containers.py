"""The small containers and objects nearest to `fn`. They can be looked at after every item that is drawn.

Of a large array so can a sample, which shows if it is overwritten as a whole.
"""

from typing import Any

import numpy as np

from treefold._python.objects import CONSTANTS, shows_all_its_state
from treefold._shipping.pack.variables import nearest_objects
from treefold._values.arrays import Array

_MOST_OBJECTS, _MOST_ENTRIES, _ARRAY_COST = 256, 1024, 64
_MOST_SAMPLES, _SAMPLE_SIZE = 16, 64


class _Bytes:
    """An array that compares with its copy as a container does."""

    def __init__(self, array: Array) -> None:
        self._array = array

    def copy(self) -> bytes:
        return self._array.tobytes()

    def __eq__(self, other: object) -> bool:
        return self._array.tobytes() == other


class SmallContainers:
    def __init__(self, values: list[Any]) -> None:
        self._live, samples, room = list[Any](), list[_Bytes](), _MOST_ENTRIES
        for each in map(_entries_of, nearest_objects(values, _MOST_OBJECTS)):
            if type(each) in (dict, list, set) and len(each) < room:
                self._live.append(each)
                room -= len(each) + 1
            elif type(each) is np.ndarray and each.size < room:
                self._live.append(_Bytes(each))
                room -= each.size + _ARRAY_COST
            elif type(each) is np.ndarray and each.flags.forc and each.flags.writeable:
                samples.append(_Bytes(each.ravel("K")[:: each.size // _SAMPLE_SIZE | 1]))
        self._live += samples[:_MOST_SAMPLES]
        self._copies = [each.copy() for each in self._live]

    def may_have_changed(self) -> bool:
        """It says so once for each, since the change may be harmless and recur with every item."""
        if _are_equal(self._live, self._copies):
            return False
        pairs = [pair for pair in zip(self._live, self._copies, strict=True) if _are_equal(*pair)]
        self._live, self._copies = [live for live, _ in pairs], [copy for _, copy in pairs]
        return True


def _entries_of(value: Any) -> Any:
    has_fields = type(value).__dictoffset__ and shows_all_its_state(value) and not issubclass(type(value), CONSTANTS)
    return vars(value) if has_fields else value


def _are_equal(live: Any, copy: Any) -> bool:
    """Python compares only those entries that are not the very same."""
    try:
        return bool(live == copy)
    except Exception:  # One is an array.
        return False
