"""A worker's side of `persist`: it hands `fn`'s values to its node, in parcels."""

from collections.abc import Callable, Iterator
from typing import Any

from treefold._engine.core.parcels import Parcel
from treefold._engine.partials.parcels import Encoded, encode_value, pack, row_of_number
from treefold._errors import NotSerializable
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.loaded import LoadedJob
from treefold._shipping.pack.persistence import ValueCodec
from treefold._shipping.pack.questions import NamedByValues

PARCEL_BYTES, LARGE_VALUE_BYTES = 1 << 20, 256 << 10
"""A large value is a parcel by itself, which spares it a copy."""
MOST_VALUES = 8192
Keep = Callable[[Parcel, Callable[[memoryview], None]], None]
"""It takes what writes the parcel."""


class Parcelling:
    def __init__(self, job: LoadedJob, position: memoryview, keep: Keep) -> None:
        self._job, self._position, self._keep = job, position, keep
        self._codec: ValueCodec | None = None
        self._values: list[Encoded | bytes] = []
        self._start = self._nbytes = 0

    def around(self, function: Callable[..., Any]) -> Callable[..., bytes]:
        return lambda *arguments: self._add(function(*arguments))

    @around_users_code
    def during_a_task(self) -> Iterator[None]:
        self._values, self._nbytes, self._codec = [], 0, None
        yield
        self._flush()
        if self._codec and (names := self._codec.names()):
            self._job.ask(NamedByValues(names))
        self._codec = None

    def _add(self, value: Any) -> bytes:
        """It is encoded at once, since `fn` may fill the same buffer again."""
        if (index := self._position[0] - 1) != self._start + len(self._values):
            self._flush()
            self._start = index
        if name := row_of_number(value):
            self._values.append(name)
        else:
            name = self._add_pickled(value)
        if self._nbytes >= PARCEL_BYTES or len(self._values) == MOST_VALUES:
            self._flush()
        return name

    def _add_pickled(self, value: Any) -> bytes:
        self._codec = self._codec or ValueCodec(self._job)
        try:
            encoded = encode_value(value, self._codec)
        except NotSerializable as error:
            raise NotSerializable(f"{error}. With persist(..., live=True) it needs no pickle.") from error.__cause__
        if encoded.nbytes >= LARGE_VALUE_BYTES:
            self._flush()
            self._values.append(encoded)
            self._flush()
        else:
            self._values.append(encoded.detached())
            self._nbytes += encoded.nbytes
        return encoded.digest

    def _flush(self) -> None:
        if values := self._values:
            start, self._start, self._values, self._nbytes = self._start, self._start + len(values), [], 0
            self._keep(*pack(self._job.manifest.persistence.keeps, start, values))
