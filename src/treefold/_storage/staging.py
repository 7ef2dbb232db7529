"""Writes a box of a Zarr array as files that nothing reads until the caller renames them. Nodes do so too."""

import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._core.grid import Box, Stage
from treefold._libraries.zarr_arrays import encoder_for
from treefold._system.durable_files import sync_and_close, write_new

_OPEN_FILES = 8  # a sync of the first then commits the others too
_GLANCE = 64


def as_stored(numbers: NDArray[Any]) -> NDArray[Any]:
    """In C order and the machine's byte order, as every target takes them. Files and codecs go by the raw bytes."""
    return np.asarray(numbers, numbers.dtype.newbyteorder("="), order="C")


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
            part = as_stored(numbers[within.slices])
            if not (stage.skips_zeros and is_zero(part)):
                unsynced.append(write_new(stage.path_of(number), [encode(unit.slices, part)]))
                written.append(number)
            if len(unsynced) == _OPEN_FILES:
                _sync(unsynced)
        _sync(unsynced)
    finally:
        for descriptor in unsynced:
            os.close(descriptor)
    return written


def _sync(descriptors: list[int]) -> None:
    while descriptors:
        sync_and_close(descriptors.pop(0))
