"""Writes a box of a Zarr array as files that nothing reads until the caller renames them. Nodes do so too."""

import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._core.grid import Box, Stage
from treefold._libraries.zarr_arrays import encoder_for

_OPEN_FILES = 8  # a sync of the first then commits the others too
_GLANCE = 64


def is_zero(numbers: NDArray[Any]) -> bool:
    """Bit for bit."""
    if any(numbers.flat[:: max(numbers.size // _GLANCE, 1)].tobytes()):
        return False
    return not numbers.ravel("K").view(np.uint8).max(initial=0)


def stage_box(stage: Stage, box: Box, numbers: NDArray[Any]) -> list[int]:
    """Gives the numbers of the box's units that have a file.

    It makes no folder. So a writer that wakes after its call has ended can leave nothing behind.
    """
    encode, written, unsynced = encoder_for(stage.description), [], list[int]()
    try:
        for number, (within, unit) in enumerate(box.parts(stage.unit)):
            if not (stage.skips_zeros and is_zero(numbers[within.slices])):
                unsynced.append(_write(stage.path_of(number), encode(unit.slices, numbers[within.slices])))
                written.append(number)
            if len(unsynced) == _OPEN_FILES:
                _sync(unsynced)
        _sync(unsynced)
    finally:
        for descriptor in unsynced:
            os.close(descriptor)
    return written


def write_synced(path: bytes, data: bytes) -> None:
    _sync([_write(path, memoryview(data))])


def _write(path: bytes, data: memoryview) -> int:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
    try:
        while data:
            data = data[os.write(descriptor, data) :]
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def _sync(descriptors: list[int]) -> None:
    while descriptors:
        descriptor = descriptors.pop(0)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
