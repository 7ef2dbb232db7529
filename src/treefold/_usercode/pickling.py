"""Pickles values so that large memory stays where it is, beside the stream."""

import array
import ctypes
import io
import pickle
import struct
import sys
from collections.abc import Callable, Hashable, Iterable
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from treefold._usercode import arrays
from treefold._usercode.arrays import LARGE_BYTES, Block
from treefold._values.arrays import reduce_tiny
from treefold._values.garbage import no_collections


class Pickled(NamedTuple):
    stream: bytes
    blocks: list[Block]
    """The out-of-band buffers, in the order that loading asks for them. One may appear several times."""


class _LargeBytes(BaseException):
    """The stream was about to get a copy of a large `bytes` object. This is no failure to pickle."""


class _Stream(io.BytesIO):
    def write(self, data: Any) -> int:
        if type(data) is bytes and len(data) >= LARGE_BYTES:
            # The pickler writes a large object's opcode and length, and then hands over the object itself.
            short, long = (
                struct.pack("<cI", pickle.BINBYTES, len(data) % 2**32),
                struct.pack("<cQ", pickle.BINBYTES8, len(data)),
            )
            if self.getbuffer()[-9:].tobytes().endswith((short, long)):
                raise _LargeBytes
        return super().write(data)


class _Buffers:
    """Decides which buffers travel beside the stream. It is apart from the pickler to avoid a reference cycle."""

    def __init__(self) -> None:
        self.blocks: list[Block] = []
        self._stand_ins: dict[int, tuple[pickle.PickleBuffer, Block]] = {}
        self._small: dict[Hashable, tuple[object, bytearray]] = {}

    def for_memory(self, memory: arrays.Array | Block) -> Any:
        """What to pickle in the place of `memory`."""
        if memory.nbytes >= LARGE_BYTES:
            stand_in = pickle.PickleBuffer(bytearray())
            block = memory if isinstance(memory, Block) else Block.of(arrays.bytes_of(memory))
            self._stand_ins[id(stand_in)] = stand_in, block
            return stand_in
        if isinstance(memory, Block):
            return bytearray(memory.read())
        if id(memory) not in self._small:
            self._small[id(memory)] = memory, bytearray(memory.tobytes("A"))
        return self._small[id(memory)][1]

    def stays_in_band(self, buffer: pickle.PickleBuffer) -> bool:
        if id(buffer) in self._stand_ins:
            self.blocks.append(self._stand_ins[id(buffer)][1])
        elif buffer.raw().nbytes >= LARGE_BYTES:
            self.blocks.append(Block.of(buffer.raw()))
        else:
            return True
        return False


class DataPickler(cloudpickle.Pickler):  # type: ignore[misc]
    keep_aliases = False

    def __init__(self, file: Any) -> None:
        self.buffers = _Buffers()
        super().__init__(file, protocol=5, buffer_callback=self.buffers.stays_in_band)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if kind is np.ndarray:
            if not self.keep_aliases and obj.flags.writeable and (tiny := reduce_tiny(obj)):
                return tiny
            if not arrays.is_raw(obj):
                return NotImplemented
            memory, offset, strides = arrays.take_apart(obj, self.keep_aliases)
            layout = offset, obj.shape, strides, obj.dtype, obj.flags.writeable
            return arrays.put_together, (self.buffers.for_memory(memory), *layout)
        if issubclass(kind, np.ndarray):
            return arrays.reduce_subclass(obj) or NotImplemented
        if kind is memoryview:
            return _view, (np.asarray(obj),)
        if kind is array.array and len(obj) * obj.itemsize >= LARGE_BYTES:
            return _typed_array, (obj.typecode, pickle.PickleBuffer(obj))
        if issubclass(kind, ctypes.CDLL):  # it would pickle, as an address in this process
            raise TypeError("cannot pickle a loaded library")
        if "torch" in sys.modules and arrays.is_plain_tensor(obj):
            return arrays.reduce_tensor(obj) or NotImplemented
        return self.reduce_other(obj)

    def reduce_other(self, obj: Any) -> Any:
        return super().reducer_override(obj)


def _view(data: arrays.Array) -> memoryview:
    return data.data


def _typed_array(typecode: str, memory: Any) -> Any:
    values = array.array(typecode)
    values.frombytes(memory)
    return values


def _set_large_bytes_aside(obj: Any) -> pickle.PickleBuffer | None:
    return pickle.PickleBuffer(obj) if type(obj) is bytes and len(obj) >= LARGE_BYTES else None


def dump(pickler_type: type[DataPickler], write: Callable[[Any], None], *arguments: Any) -> Pickled:
    """Let `write` dump values with a new `pickler_type(file, *arguments)`."""
    file: io.BytesIO = _Stream()
    try:
        pickler = pickler_type(file, *arguments)
        with no_collections():
            write(pickler)
    except _LargeBytes:
        # Only `persistent_id` sees `bytes`, and it costs a call for every object, so it is not the first attempt.
        file = io.BytesIO()
        slower = type("Pickler", (pickler_type,), {"persistent_id": staticmethod(_set_large_bytes_aside)})
        pickler = slower(file, *arguments)
        write(pickler)
    return Pickled(file.getvalue(), pickler.buffers.blocks)


def captured_object(key: int) -> Any:
    """How a page names an object that came with `fn`. Only that job's `Loader` can look it up."""
    raise pickle.UnpicklingError(f"captured object {key} is unknown outside its job")


class Loader(pickle.Unpickler):
    def __init__(
        self, stream: Any, buffers: Iterable[Any], as_bytes: Callable[[memoryview], bytes], captured: dict[int, Any]
    ) -> None:
        super().__init__(io.BytesIO(stream), buffers=buffers)
        self._as_bytes = as_bytes
        self._captured = captured

    def load(self) -> Any:
        with no_collections():
            return super().load()

    def persistent_load(self, pid: Any) -> bytes:
        return self._as_bytes(memoryview(pid))

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        return self._captured.__getitem__ if found is captured_object else found
