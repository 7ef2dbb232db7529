"""What rides behind a flat partial's arrays: the rest of its value, as a stored partial for each of some spans.

A node cannot combine pickles, so it lines them up, and whoever decodes the value finishes their tree.
"""

import struct
from typing import NamedTuple

import numpy as np

from treefold._engine.core.tree import Span
from treefold._engine.partials.layout import Layout, places_of, read_index
from treefold._values.arrays import ALIGNMENT, aligned, write_array

_HEADER = struct.Struct("<QQQ17p")


class Side(NamedTuple):
    span: Span
    signature: bytes
    """Not empty if it is flat itself."""
    partial: memoryview


def sides_bytes(sides: list[Side]) -> int:
    return sum([ALIGNMENT + aligned(len(side.partial)) for side in sides])


def write_sides(out: memoryview, sides: list[Side]) -> None:
    start = 0
    for span, signature, partial in sides:
        body = start + ALIGNMENT
        out[start:body] = _HEADER.pack(*span, len(partial), signature).ljust(ALIGNMENT, b"\0")
        write_array(out[body:], np.frombuffer(partial, np.uint8))
        start = body + aligned(len(partial))
        out[body + len(partial) : start] = bytes(start - body - len(partial))


def read_sides(stored: memoryview) -> list[Side]:
    sides, start = [], 0
    while start < len(stored):
        first, stop, nbytes, signature = _HEADER.unpack_from(stored, start)
        sides.append(Side((first, stop), signature, stored[start + ALIGNMENT : start + ALIGNMENT + nbytes]))
        start += ALIGNMENT + aligned(nbytes)
    return sides


def stored_sides(partial: memoryview) -> memoryview:
    """The end of a partial. It is empty if there are none."""
    layout, _ = read_index(partial)
    return partial[aligned(places_of(layout).nbytes) if isinstance(layout, Layout) else len(partial) :]
