"""A log record on its way from a worker to the caller."""

import contextlib
import io
import logging
import os
import pickle
import sys
from collections.abc import Iterator
from typing import Any

import msgspec

_PIECE_BYTES = 64 << 10
_LARGEST_PICKLE_BYTES = 1 << 20
_PLAIN = (str, int, float, bool, type(None))


class Piece(msgspec.Struct, array_like=True):
    """One datagram. Those of a worker's threads and forks may alternate."""

    call: str
    record: bytes
    start: int
    total: int
    data: bytes


class SentRecord(msgspec.Struct):
    fields: dict[str, Any]
    """Any that is no number or text is here as text, and `msg` is the whole message."""
    pickles: dict[str, bytes]
    """What takes the place of those, if it loads. That of `msg` has `args` too."""
    context: list[tuple[str, str, bytes]] = []
    last_logger: str = ""
    """In the worker it propagated no further."""
    handled_by: list[str] = []
    """What the worker's own handlers have written it to."""
    has_the_jobs_level: bool = False
    """Whether it has passed a level that the job's own code set in the worker, which overrules the caller's."""

    @classmethod
    def of(cls, record: logging.LogRecord) -> "SentRecord":
        held = vars(record) | {"msg": record.getMessage(), "args": None, "exc_info": None}
        del held["relativeCreated"]  # It counts from the start of this process.
        objects = {name: each for name, each in held.items() if type(each) not in _PLAIN}
        held |= {name: _text_of(each) for name, each in objects.items()}
        if record.args or type(record.msg) is not str:
            objects["msg"] = record.msg, record.args
        if record.exc_info:
            objects["exc_info"] = record.exc_info[1]
            held["exc_text"] = logging.Formatter().formatException(record.exc_info)
        return cls(held, {name: data for name, each in objects.items() if (data := dumped(each))})

    def load(self) -> logging.LogRecord:
        record = logging.makeLogRecord(self.fields | {"args": ()})
        for name, data in self.pickles.items():
            with contextlib.suppress(Exception):
                value = loaded(data)
                if name == "msg":
                    logging.makeLogRecord({"msg": value[0], "args": value[1]}).getMessage()  # A copy may fail in this.
                    record.msg, record.args = value
                elif name == "exc_info":
                    value.__cause__ = WorkersTraceback(f"\n{record.exc_text}")
                    record.exc_info = type(value), value, None
                else:
                    vars(record)[name] = value
        return record

    @classmethod
    def parse(cls, data: bytes | bytearray) -> "SentRecord":
        return cls(*pickle.loads(data))

    def data(self) -> bytes:
        return pickle.dumps(msgspec.structs.astuple(self))

    def pieces(self, call: str) -> Iterator[bytes]:
        data, name = self.data(), os.urandom(8)
        for start in range(0, len(data), _PIECE_BYTES):
            yield msgspec.msgpack.encode(Piece(call, name, start, len(data), data[start : start + _PIECE_BYTES]))


class WorkersTraceback(Exception):
    """A traceback travels as text."""


class Assembler:
    def __init__(self) -> None:
        self._unfinished: dict[bytes, bytearray] = {}

    def add(self, datagram: bytes) -> tuple[str, SentRecord] | None:
        """The call and the record that it completes, if any."""
        try:
            piece = msgspec.msgpack.decode(datagram, type=Piece)
        except (msgspec.DecodeError, ValueError):  # fn has written to a descriptor that is not its own.
            return None
        if len(data := self._unfinished.pop(piece.record, bytearray())) != piece.start:
            return None
        data += piece.data
        if len(data) == piece.total:
            return piece.call, SentRecord.parse(data)
        self._unfinished[piece.record] = data
        return None


def dumped(value: Any) -> bytes:
    """Empty if it is large, or cannot be pickled."""
    with contextlib.suppress(Exception):
        _SmallPickler(file := _SmallFile(), protocol=5).dump(value)
        return file.getvalue()
    return b""


def loaded(data: bytes) -> Any:
    return _WithoutImports(io.BytesIO(data)).load()


class _SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _LARGEST_PICKLE_BYTES:
            raise pickle.PicklingError("it is too large")
        return super().write(data)


class _SmallPickler(pickle.Pickler):
    def reducer_override(self, obj: Any) -> Any:
        if hasattr(type(obj), "__del__"):
            raise pickle.PicklingError("its copy might clear up what the item still uses")
        return NotImplemented


class _WithoutImports(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if module not in sys.modules and module not in sys.stdlib_module_names:
            raise pickle.UnpicklingError(f"only workers have imported {module}")
        return super().find_class(module, name)


def _text_of(value: object) -> str:
    try:
        return str.__str__(str(value))
    except Exception:
        return object.__repr__(value)
