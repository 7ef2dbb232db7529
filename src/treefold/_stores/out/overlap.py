"""Whether two objects are the same storage, in part. It serves only to refuse."""

from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._libraries import datasets, zarr_arrays
from treefold._stores.out.regions import Region, is_of_an_mmap, map_under
from treefold._system.memory_maps import MemoryMap, memory_maps


def overlap(target: Any, other: Any, maps: Callable[[], list[MemoryMap]] = memory_maps) -> bool:
    if isinstance(target, np.ndarray) and isinstance(other, np.ndarray):
        return Region.of(target).overlaps(Region.of(other)) or _share_a_file(target, other, maps)
    if zarr_arrays.is_zarr(target) and zarr_arrays.is_zarr(other):
        return zarr_arrays.identity_of(target) == zarr_arrays.identity_of(other)
    # Two handles of one HDF5 dataset have equal hashes. The `==` of other arrays would read them.
    return target is other or (type(target) is type(other) and bool(target.__hash__) and hash(target) == hash(other))


def are_written_together(one: Any, other: Any) -> bool:
    """Whether an assignment to one of two targets changes the other."""
    return _writes_to(one, other) or _writes_to(other, one)


def _writes_to(target: Any, other: Any) -> bool:
    return overlap(target, other) or any(_writes_to(each, other) for each in datasets.sources_of(target))


def _share_a_file(target: Any, other: Any, maps: Callable[[], list[MemoryMap]]) -> bool:
    """Through two maps of it."""
    if not (is_of_an_mmap(target) and is_of_an_mmap(other)):
        return False
    one, two = map_under(target, maps), map_under(other, maps)
    if not (one and two and (one.device, one.inode) == (two.device, two.inode)):
        return False
    return Region.of(target, one).overlaps(Region.of(other, two))
