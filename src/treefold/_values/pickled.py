"""Any value as a pickle, with its arrays stored beside the pickle so that they are copied only once."""

import pickle
from types import SimpleNamespace
from typing import Any

import numpy as np

from treefold._core.form import Form
from treefold._errors import NotSerializable
from treefold._values.arrays import Array, Index, memory_order, reduce_tiny, usable_array_over, write_array
from treefold._values.classes import ResultPickler
from treefold._values.garbage import no_collections
from treefold._values.layout import Pickled, aligned, prefix_of

_LONG_COPY_BYTES = 1 << 16
_MANY_ARRAYS = 16
"""After this many, tiny arrays go inside the pickle, which is several times quicker for each."""


class PickledValue:
    def __init__(self, value: Any, why_whole: str) -> None:
        self._frames: list[Any] = []
        self._arrays: list[tuple[Array, Index]] = []
        try:
            with no_collections():
                _Pickler(self._frames, self._arrays).dump(value)
        except MemoryError:
            raise
        except Exception as error:
            raise NotSerializable(f"a result of type {type(value).__name__} cannot be pickled: {error}") from error
        stop = pickle_bytes = sum(map(len, self._frames))
        self._buffers = []
        for array, _ in self._arrays:
            start = aligned(stop)
            stop = start + array.nbytes
            self._buffers.append((start, stop))
        self._prefix = prefix_of(Pickled(pickle_bytes, self._buffers, type(value) is list))
        self.form = Form(len(self._prefix) + stop, why_whole=why_whole)

    def write_into(self, out: memoryview) -> None:
        start = 0
        for frame in (self._prefix, *self._frames):
            if len(frame) < _LONG_COPY_BYTES:
                out[start : start + len(frame)] = frame
            else:  # numpy releases the GIL
                write_array(out[start:], np.frombuffer(frame, np.uint8))
            start += len(frame)
        for (array, order), (start, _) in zip(self._arrays, self._buffers, strict=True):
            write_array(out[len(self._prefix) + start :], array, order)


def unpickle(index: Pickled, body: memoryview) -> Any:
    return pickle.loads(body[: index.pickle_bytes], buffers=[body[start:stop] for start, stop in index.buffers])


class _Pickler(ResultPickler):
    """numpy's own pickling copies strided and date arrays into the stream, and keeps read-only arrays read-only."""

    def __init__(self, frames: list[Any], arrays: list[tuple[Array, Index]]) -> None:
        stand_ins: dict[int, tuple[Array, Index]] = {}

        def collect(buffer: pickle.PickleBuffer) -> None:  # not a method: a cycle would keep the arrays alive
            ours = id(buffer) in stand_ins
            arrays.append(stand_ins.pop(id(buffer)) if ours else (np.frombuffer(buffer.raw(), np.uint8), ()))

        self._stand_ins, self._arrays = stand_ins, arrays
        super().__init__(SimpleNamespace(write=frames.append), protocol=5, buffer_callback=collect)

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is not np.ndarray or obj.dtype.hasobject or not obj.itemsize:
            return super().reducer_override(obj)
        if len(self._arrays) >= _MANY_ARRAYS and (tiny := reduce_tiny(obj)):
            return tiny
        stand_in, order = pickle.PickleBuffer(bytearray()), memory_order(obj)
        self._stand_ins[id(stand_in)] = obj, order
        dtype = obj.dtype.char if obj.dtype.isbuiltin == 1 else obj.dtype
        return usable_array_over, (stand_in, dtype, obj.shape, order)
