"""Names, the same in all workers, for the inputs that have no token."""

import bisect
from collections.abc import Collection
from typing import Any

import numpy as np

from treefold._python.objects import HEAP_TYPE
from treefold._shipping.pack.arrays import extent_of
from treefold._shipping.pack.lazy_fields import cached_properties


class InputNames:
    """A cached value may hold such an input.

    To read it would be slow, and would show what earlier items did to it as scratch space, or to its lazy fields.
    """

    def __init__(self, regions: list[memoryview]) -> None:
        self._regions, self._bounds, self._count = regions, list[tuple[int, int, int]](), 0
        self._names: dict[int, tuple[object, Any]] = {}

    def add(self, loaded: Collection[Any]) -> None:
        """All the objects of a pickle, in its order."""
        kinds: set[Any] = {*map(type, loaded)}
        kinds = {
            kind for kind in kinds if kind.__flags__ & HEAP_TYPE and (not kind.__hash__ or cached_properties(kind))
        }
        for number, each in enumerate(loaded, self._count + 1) if kinds else ():
            if type(each) in kinds:
                self.give(each, number)
        self._count += len(loaded)

    def give(self, obj: Any, name: object) -> None:
        self._names.setdefault(id(obj), (name, obj))

    def of(self, obj: Any) -> object:
        if type(obj) is not np.ndarray or not obj.size:
            return id(obj) in self._names and ("input", self._names[id(obj)][0])
        if len(self._bounds) != len(self._regions):
            extents = (extent_of(np.frombuffer(each, np.uint8)) for each in self._regions)
            self._bounds = sorted((start, stop, number) for number, (start, stop, _) in enumerate(extents))
        first = extent_of(obj)[2]
        start, stop, number = self._bounds[at - 1] if (at := bisect.bisect(self._bounds, (first + 1,))) else (0, 0, 0)
        return first < stop and (number, first - start, obj.shape, obj.strides, obj.dtype.str)
