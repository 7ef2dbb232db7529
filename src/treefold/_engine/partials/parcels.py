"""Persisted values as bytes, and back. Each is pickled by itself, so any parcel that has it gives the same.

A parcel is a table with a row for each value, and then the values. If all are numbers of one type, the rows hold them.
"""

import operator
import pickle
import struct
from collections.abc import Callable, Iterable
from itertools import accumulate
from typing import Any, NamedTuple, Protocol

import numpy as np
from blake3 import blake3

from treefold._engine.core.blocks import DIGEST_BYTES, digest
from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.core.tree import Span
from treefold._engine.partials.encoding import decode
from treefold._engine.partials.pickled import Codec, PickledValue
from treefold._engine.partials.value_digests import digest_of_value, pickles_as_a_set
from treefold._values.arrays import aligned

_ROW_BYTES = 16
_BARE = {int, bool, str, bytes, type(None), float, *(np.dtype(code).type for code in "?bhilqBHILQefdFD")}
_FLOAT, _INT, _FLOAT64 = range(-(1 << 62), -(1 << 62) + 3)
"""In a row, these stand in the place of a size."""
_float_row, _int_row = struct.Struct("=dq").pack, struct.Struct("=qq").pack


class DigestingCodec(Codec, Protocol):
    def pickler(self) -> Any: ...
    def token_of(self, obj: Any) -> int | None: ...

    def pickles_alike(self, kind: type) -> bool:
        """Whether two objects of it that were made alike are known to have the same pickle."""


class Encoded(NamedTuple):
    digest: bytes
    """Equal, in any process, for values with the same bits."""
    stored: bytes | PickledValue
    """The second refers to the value's arrays."""
    is_bare: bool
    """Whether `pickle.loads` is enough for it."""
    nbytes: int
    is_irreplaceable: bool = False
    """Whether it might have another digest if it were made again."""

    def detached(self) -> "Encoded":
        return self if isinstance(self.stored, bytes) else self._replace(stored=_as_bytes(self.stored))


def row_of_number(value: Any) -> bytes | None:
    """The commonest numbers need no pickle and no hash: this row is their digest too."""
    if (kind := type(value)) is int:
        return _int_row(value, _INT) if -(1 << 63) <= value < 1 << 63 else None
    if (kind is float or kind is np.float64) and value == value:
        return _float_row(value, _FLOAT if kind is float else _FLOAT64)
    return None


def _numbers(rows: bytes | memoryview) -> list[Any] | None:
    """Their values, if they hold numbers of one type."""
    words, tags = np.frombuffer(rows, np.int64).reshape(-1, 2).T
    if not len(tags) or tags[0] > _FLOAT64 or (tags != tags[0]).any():
        return None
    numbers = words if tags[0] == _INT else words.view(np.float64)
    return list(numbers) if tags[0] == _FLOAT64 else numbers.tolist()


def _pickled_number(row: bytes) -> Encoded:
    (word, tag), (real,) = struct.unpack("=qq", row), struct.unpack_from("=d", row)
    stored = pickle.dumps(word if tag == _INT else real if tag == _FLOAT else np.float64(real))
    return Encoded(row, stored, True, len(stored))


def encode_value(value: Any, codec: DigestingCodec) -> Encoded:
    if type(value) in _BARE and value == value:
        stored = pickle.dumps(value)
        return Encoded(blake3(stored).digest(DIGEST_BYTES), stored, True, len(stored))
    pickled, kinds = PickledValue(value, "", codec), set[type]()
    try:
        name = digest_of_value(value, codec.pickler, codec.token_of, kinds)
    except (RecursionError, ValueError):  # Without a memo, pickle cannot go as deep.
        return Encoded(digest(memoryview(_as_bytes(pickled))), pickled, False, pickled.form.nbytes, True)
    has_a_sets_order = any(issubclass(kind, set | frozenset) and not pickles_as_a_set(kind) for kind in kinds)
    return Encoded(
        name, pickled, False, pickled.form.nbytes, has_a_sets_order or not all(map(codec.pickles_alike, kinds))
    )


def _as_bytes(pickled: PickledValue) -> bytes:
    pickled.write_into(memoryview(copy := bytearray(pickled.form.nbytes)))
    return bytes(copy)


def pack(series: SeriesId, start: int, parts: list[Any]) -> tuple[Parcel, Callable[[memoryview], None]]:
    """The parcel, and what writes it. Each part is an `Encoded`, or the row of a number."""
    if Encoded not in map(type, parts) and _numbers(rows := b"".join(parts)):
        parcel = Parcel(series, start, start + len(parts), digest(memoryview(rows)), len(rows))
        return parcel, lambda out: operator.setitem(out, slice(len(rows)), memoryview(rows))
    values = [part if type(part) is Encoded else _pickled_number(part) for part in parts]
    are_bare = all(value.is_bare for value in values)
    sizes = [value.nbytes if are_bare else aligned(value.nbytes) for value in values]
    *starts, nbytes = accumulate(sizes, initial=aligned(_ROW_BYTES * len(values)))
    table = np.array([starts, [value.nbytes * (-1 if value.is_bare else 1) for value in values]], np.int64).T.tobytes()

    def write(out: memoryview) -> None:
        out[: len(table)] = table
        for at, (_, stored, _, size, _) in zip(starts, values, strict=True):
            if isinstance(stored, bytes):
                out[at : at + size] = stored
            else:
                stored.write_into(out[at : at + size])

    name = digest(memoryview(b"".join(value.digest for value in values)))
    is_irreplaceable = any(value.is_irreplaceable for value in values)
    return Parcel(series, start, start + len(values), name, nbytes, is_irreplaceable), write


def unpack(parcel: Parcel, stored: memoryview, span: Span, codec: Codec) -> list[Any]:
    """Those of its values. Their arrays lie over `stored`."""
    rows = stored[_ROW_BYTES * (span[0] - parcel.start) : _ROW_BYTES * (span[1] - parcel.start)]
    return _numbers(rows) or [
        pickle.loads(stored[at : at - size]) if size < 0 else decode(stored[at : at + size], codec)
        for at, size in np.frombuffer(rows, np.int64).reshape(-1, 2).tolist()
    ]


def tiling(parcels: Iterable[Parcel], span: Span) -> list[tuple[Parcel, Span]]:
    """Which values to take from each, in order. They may have some in common."""
    found, reached = [], span[0]
    for parcel in sorted(parcels):
        if parcel.start <= reached < (stop := min(parcel.stop, span[1])):
            found.append((parcel, (reached, stop)))
            reached = stop
    if reached != span[1]:
        raise LookupError(f"no parcel has value {reached}")
    return found
