"""Writes a box of a Zarr array as files that nothing reads until the caller renames them. Nodes do so too."""

import os
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.grid import Box, Stage, grown
from treefold._libraries.zarr_encoding import Encoder
from treefold._system.durable_files import sync_and_close, write_new

_OPEN_FILES = 8  # a sync of the first then commits the others too
_GLANCE = 64
_SLAB_BYTES = 4 << 20  # of a shard, that are encoded at once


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
    encoder, written, unsynced = Encoder(stage.description, stage.unit), [], list[int]()
    try:
        for number, (within, unit) in enumerate(box.parts(stage.unit)):
            part = numbers[within.slices]
            if not (stage.skips_zeros and is_zero(part)):
                slabs = unit.parts(grown(encoder.chunk, unit.shape, _SLAB_BYTES // numbers.itemsize))
                pieces = encoder.pieces((slab.slices, as_stored(part[at.slices])) for at, slab in slabs)
                unsynced.append(write_new(stage.path_of(number), pieces))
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
