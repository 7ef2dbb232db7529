"""Any value as a pickle, with its arrays stored beside the pickle so that they are copied only once."""

from typing import Any, Protocol

import numpy as np

from treefold._engine.core.form import Form
from treefold._engine.partials.layout import Pickled, prefix_of
from treefold._errors import NotSerializable
from treefold._values.arrays import Array, Index, aligned, write_array

_LONG_COPY_BYTES = 1 << 16


class Codec(Protocol):
    """A job's own way to pickle, which knows its classes and objects."""

    def dump(self, value: Any) -> tuple[list[Any], list[tuple[Array, Index | None]]]:
        """The stream in frames, and the out-of-band arrays, each with the order to store its axes in."""

    def load(self, stream: Any, buffers: list[Any]) -> Any: ...


class PickledValue:
    def __init__(self, value: Any, why_whole: str, codec: Codec) -> None:
        try:
            self._frames, self._arrays = codec.dump(value)
        except MemoryError:
            raise
        except Exception as error:
            raise NotSerializable(f"a result of type {type(value).__name__} cannot be pickled: {error}") from error
        self._owner = value if self._arrays else None  # A library may free its arrays' memory with it, as Devito does.
        stop = pickle_bytes = sum(map(len, self._frames))
        self._buffers = []
        for array, _ in self._arrays:
            start = aligned(stop)
            stop = start + array.nbytes
            self._buffers.append((start, stop))
        self._prefix = prefix_of(Pickled(pickle_bytes, self._buffers))
        self.form = Form(len(self._prefix) + stop, why_whole=why_whole)

    def write_into(self, out: memoryview) -> None:
        start = 0
        for frame in (self._prefix, *self._frames):
            if len(frame) < _LONG_COPY_BYTES:
                out[start : start + len(frame)] = frame
            else:  # numpy releases the GIL.
                write_array(out[start:], np.frombuffer(frame, np.uint8))
            start += len(frame)
        for (array, order), (start, _) in zip(self._arrays, self._buffers, strict=True):
            write_array(out[start + len(self._prefix) :], array, order or ())


def unpickle(index: Pickled, body: memoryview, codec: Codec) -> Any:
    return codec.load(body[: index.pickle_bytes], [body[start:stop] for start, stop in index.buffers])
