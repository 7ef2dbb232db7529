"""The stored format of a partial. Reading it needs no pickle, so a node can combine partials without user code.

A partial is the index's length, its floating-point flags, the index, padding, and a body. The index is `Pickled`,
`Joined` or `Layout`. A `Layout`'s body holds the containers' skeleton (a pickle, opaque here), the scalars, and then
the arrays. Its *header* is everything before the arrays.
"""

import struct
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Struct

from treefold._engine.partials.float_flags import noting_flags
from treefold._engine.partials.operations import Operation
from treefold._values.arrays import PLAIN_CODES, Index, aligned

SCALAR_BYTES = 16

SCALAR_CODES: dict[type, str] = {int: "int", float: "float", complex: "complex"}
SCALAR_CODES.update({np.dtype(code).type: code for code in PLAIN_CODES})

_LENGTH = struct.Struct("<I4x")
_FLAGS_AT = 4


class Pickled(Struct, frozen=True, array_like=True, tag=0):
    pickle_bytes: int
    buffers: list[tuple[int, int]]
    """Where each out-of-band buffer starts and stops in the body."""


class Joined(Struct, frozen=True, array_like=True, tag=2):
    """The head of two partials whose merge has been left undone."""

    left_bytes: int


class Sparse(Struct, frozen=True, array_like=True):
    """An array stored as a table of its runs, followed by their elements."""

    runs: int
    elements: int
    is_window: bool


class ArrayLeaf(Struct, frozen=True, array_like=True):
    operation: Operation
    code: str
    shape: Index
    order: Index = ()
    is_transposed: bool = False
    """Whether `order` is only that of the stored form. The value itself is in C order."""
    is_tensor: bool = False
    is_on_gpu: bool = False
    sparse: Sparse | None = None

    @property
    def itemsize(self) -> int:
        return np.dtype(self.code).itemsize

    @property
    def table_bytes(self) -> int:
        return aligned(self.sparse.runs * 3 * 8) if self.sparse else 0

    @property
    def nbytes(self) -> int:
        return self.table_bytes + (self.sparse.elements if self.sparse else prod(self.shape)) * self.itemsize


class ScalarLeaf(Struct, frozen=True, array_like=True):
    operation: Operation
    code: str


class Layout(Struct, frozen=True, array_like=True, tag=1):
    skeleton_bytes: int
    scalars: tuple[ScalarLeaf, ...]
    arrays: tuple[ArrayLeaf, ...]


class Places(NamedTuple):
    """Where the parts of a `Layout` are, counted from the start of the partial."""

    prefix: bytes
    scalars: range
    arrays: tuple[int, ...]
    nbytes: int

    @property
    def skeleton(self) -> slice:
        return slice(len(self.prefix), self.scalars.start)


_INDEX_DECODER = msgspec.msgpack.Decoder(Pickled | Joined | Layout)


def prefix_of(index: Pickled | Joined | Layout) -> bytes:
    """All that comes before the body."""
    packed = msgspec.msgpack.encode(index)
    return (_LENGTH.pack(len(packed)) + packed).ljust(aligned(_LENGTH.size + len(packed)), b"\0")


def prefix_bytes(partial: memoryview) -> int:
    """Without its padding."""
    return _LENGTH.size + int(_LENGTH.unpack_from(partial)[0])


def read_index(partial: memoryview) -> tuple[Pickled | Joined | Layout, int]:
    """The index, and where the body starts."""
    stop = prefix_bytes(partial)
    return _INDEX_DECODER.decode(partial[_LENGTH.size : stop]), aligned(stop)


@lru_cache(maxsize=64)
def places_of(layout: Layout) -> Places:
    prefix = prefix_of(layout)
    start = len(prefix) + layout.skeleton_bytes
    scalars = range(start, start + SCALAR_BYTES * len(layout.scalars), SCALAR_BYTES)
    starts, stop = [], scalars.stop
    for leaf in layout.arrays:
        starts.append(aligned(stop))
        stop = starts[-1] + leaf.nbytes
    return Places(prefix, scalars, tuple(starts), stop)


@lru_cache(maxsize=64)
def dense_layout(layout: Layout) -> Layout:
    arrays = tuple(msgspec.structs.replace(leaf, sparse=None) for leaf in layout.arrays)
    return msgspec.structs.replace(layout, arrays=arrays)


def combine_headers(layout: Layout, left: memoryview, right: memoryview, out: memoryview) -> None:
    """Write the header of `op(left, right)`. All three have this layout, and `out` may be an operand."""
    starts = places_of(layout).scalars
    inherited = flags_of(left) | flags_of(right)
    out[: starts.start] = left[: starts.start]
    with noting_flags() as flags:
        for start, leaf in zip(starts, layout.scalars, strict=True):
            operands = read_scalar(left, start, leaf.code), read_scalar(right, start, leaf.code)
            write_scalar(out, start, leaf.operation.on_scalars(*operands))
    add_flags(out, inherited | flags.bits)


def flags_of(partial: memoryview) -> int:
    """Those that the merges in a flat partial have raised. See `float_flags`."""
    return partial[_FLAGS_AT]


def add_flags(partial: memoryview, flags: int) -> None:
    partial[_FLAGS_AT] |= flags


def read_scalar(partial: memoryview, start: int, code: str) -> Any:
    if code == "int":
        return int.from_bytes(partial[start : start + SCALAR_BYTES], "little", signed=True)
    if code == "float":
        return struct.unpack_from("d", partial, start)[0]
    if code == "complex":
        return complex(*struct.unpack_from("dd", partial, start))
    return np.frombuffer(partial, code, 1, start)[0]


def write_scalar(partial: memoryview, start: int, value: Any) -> None:
    if type(value) is int:
        raw = value.to_bytes(SCALAR_BYTES, "little", signed=True)
    else:
        raw = np.asarray(value).tobytes().ljust(SCALAR_BYTES, b"\0")
    partial[start : start + SCALAR_BYTES] = raw
