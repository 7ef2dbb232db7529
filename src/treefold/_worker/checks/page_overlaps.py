"""Finds the memory that several items of one page share."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from treefold._pack.arrays import extent_of
from treefold._pack.snapshot import Snapshot
from treefold._values.arrays import Array


def shared_among(items: Sequence[Any], regions: list[Array], primed: Sequence[Any]) -> list[Array]:
    """Of `regions`, which several arrays use. Those may be one item's own views, or columns that share no byte."""
    regions = sorted(regions, key=extent_of)
    starts, stops = (np.array([extent_of(each)[end] for each in regions]) for end in (0, 1))
    used: dict[int, Array] = {}
    shared = set[int]()
    for item in items:
        own = []
        for array in Snapshot(item, primed).plain_arrays():
            low, _, first = extent_of(array)
            number = int(starts.searchsorted(low, "right")) - 1
            if number >= 0 and low < stops[number] and number not in shared:
                if number not in used:
                    used[number] = np.zeros(stops[number] - starts[number], bool)
                shape, strides = (*array.shape, array.itemsize), (*array.strides, 1)
                own.append((number, np.ndarray(shape, bool, used[number], first - int(starts[number]), strides)))
        shared.update(number for number, its_bytes in own if its_bytes.any())
        for _, its_bytes in own:
            its_bytes[...] = True
        if len(shared) == len(regions):
            break
    return [each for number, each in enumerate(regions) if number in shared or number not in used]
