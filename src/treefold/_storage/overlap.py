"""Whether two objects are the same storage, in part. It serves only to refuse."""

import contextlib
import os
from typing import Any

import numpy as np

from treefold._libraries import zarr_arrays

_MOST_WORK: Any = 10_000


def overlap(target: Any, other: Any) -> bool:
    if isinstance(target, np.ndarray) and isinstance(other, np.ndarray):
        with contextlib.suppress(np.exceptions.TooHardError):
            return _share_a_file(target, other) or bool(np.shares_memory(target, other, _MOST_WORK))
        return True
    if zarr_arrays.is_zarr(target) and zarr_arrays.is_zarr(other):
        return zarr_arrays.identity_of(target) == zarr_arrays.identity_of(other)
    # Two handles of one HDF5 dataset have equal hashes. The `==` of other arrays would read them.
    return target is other or (type(target) is type(other) and bool(target.__hash__) and hash(target) == hash(other))


def _share_a_file(*arrays: Any) -> bool:
    """Through two maps of it."""
    maps = [*map(_map_of, arrays)]
    if maps[0] is maps[1] or not all(isinstance(each, np.memmap) and each.filename for each in maps):
        return False
    starts = [
        whole.offset + array.ctypes.data - whole.ctypes.data + sum(min(reach, 0) for reach in _reaches(array))
        for whole, array in zip(maps, arrays, strict=True)
    ]
    stops = [start + sum(map(abs, _reaches(each))) + each.itemsize for start, each in zip(starts, arrays, strict=True)]
    with contextlib.suppress(OSError):
        return bool(max(starts) < min(stops)) and os.path.samefile(maps[0].filename, maps[1].filename)
    return False


def _map_of(array: Any) -> Any:
    """A slice of a map has the offset of the whole."""
    return _map_of(array.base) if isinstance(array.base, np.ndarray) else array


def _reaches(array: Any) -> list[int]:
    return [(edge - 1) * stride for edge, stride in zip(array.shape, array.strides, strict=True)]
