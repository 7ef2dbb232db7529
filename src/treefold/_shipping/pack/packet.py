"""A pickle with its memory, as it travels. Large payloads lie beside it, so that they need not be copied."""

import itertools
import pickle
import struct
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from treefold._shipping.pack.arrays import LARGE_BYTES, ArrayLayout, Location, extent_of
from treefold._shipping.pack.buffers import Buffer, Concatenated, Gapped, memory_of, parts_of
from treefold._values.arrays import ALIGNMENT

_LENGTHS = struct.Struct("<QQ")
"""Of a message's two pickles: the sizes of the payloads beside it, and its value."""

Payload = bytes | int
"""The bytes themselves, or the number of the buffer beside the packet that holds them."""


class Packet(NamedTuple):
    frames: list[Payload]
    regions: list[Payload]
    places: list[Location]
    files: list[Location]
    overlapping: list[Location]
    streamed: list[int]
    """The regions that need not have arrived when it is loaded."""

    @classmethod
    def of(cls, frames: list[Any], layout: ArrayLayout, beside: list[Buffer]) -> "Packet":
        """This appends the large payloads to `beside`."""
        payloads: list[Any] = []
        for is_large, run in itertools.groupby(frames, lambda frame: len(frame) >= LARGE_BYTES):
            together = list(run)
            payloads += together if is_large else [b"".join(together)]
        regions = [
            bytes(memory_of(region)) if number in layout.copied else payload_for(region, beside)
            for number, region in enumerate(layout.read())
        ]
        payloads = [payload_for(each, beside) for each in payloads]
        return cls(payloads, regions, layout.places, layout.files, layout.overlapping, layout.streamed)


class Page(NamedTuple):
    packet: Packet
    parts: int
    """How many of the job's parts a worker must load first."""
    homes: bytes
    """The arrays whose changes a worker reports: three `int64` each, for the region, the offset and the length."""
    renamed: dict[int, int]
    """The tokens of the objects that existed only while it was pickled, by the ids that they had."""
    is_unshared: bool
    """Whether nothing in those parts or in any other item holds a part of these items, so `fn` may change them."""


def payload_for(data: Any, beside: list[Buffer]) -> Payload:
    if len(data) < LARGE_BYTES:
        return bytes(memory_of(data))
    beside.append(data if isinstance(data, Concatenated | Gapped) else memoryview(data))
    return len(beside) - 1


def to_message(make: Callable[[list[Buffer]], Any]) -> list[memoryview]:
    """What `make` gives and the payloads that it put beside it, as the parts of one message."""
    beside: list[Buffer] = []
    value = pickle.dumps(make(beside))
    sizes = pickle.dumps([len(payload) for payload in beside])
    head = memoryview(_LENGTHS.pack(len(sizes), len(value)) + sizes + value)
    return [head, *(part for payload in beside for part in parts_of(payload))]


def from_message(message: memoryview) -> tuple[Any, list[memoryview]]:
    """The payloads are copies, so what is loaded from them does not refer to the message."""
    sizes_bytes, value_bytes = _LENGTHS.unpack_from(message)
    return pickle.loads(message[_LENGTHS.size + sizes_bytes :][:value_bytes]), [*map(copy_memory, beside_in(message))]


def beside_in(message: memoryview) -> list[memoryview]:
    sizes_bytes, value_bytes = _LENGTHS.unpack_from(message)
    at = _LENGTHS.size + sizes_bytes + value_bytes
    return [message[at : (at := at + size)] for size in pickle.loads(message[_LENGTHS.size :][:sizes_bytes])]


def new_memory(nbytes: int) -> memoryview:
    """Aligned, since Devito and JAX use no other memory in place."""
    room = np.empty(nbytes + ALIGNMENT, np.uint8)
    return room[-extent_of(room)[0] % ALIGNMENT :][:nbytes].data


def copy_memory(memory: memoryview | bytes) -> memoryview:
    copy = new_memory(len(memory))
    copy[:] = memory
    return copy
