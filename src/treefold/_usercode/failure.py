"""An exception's way from a worker to the caller. Its text always arrives; the object does if it can."""

import contextlib
import io
import pickle
import traceback
import types
from typing import Any

import msgspec
from tblib import pickling_support

from treefold._errors import RemoteError
from treefold._values.classes import ResultPickler

_LARGEST_PICKLE_BYTES = 64 << 10
_LONGEST_MESSAGE_BYTES = 16 << 10
_LONGEST_TRACEBACK_BYTES = 48 << 10
_PLACE = "_treefold_place"


class _Failure(msgspec.Struct, array_like=True):
    type_name: str
    message: str
    traceback_text: str
    place: str
    whole: bytes
    """The pickled exception with its traceback and causes. Like `outline`, it is empty if pickling failed."""
    outline: bytes
    """The pickled type, and the attributes that are plain numbers or short text."""


class _ExceptionPickler(ResultPickler):
    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, BaseException):
            if isinstance(type(obj).__init__, types.FunctionType):
                return pickling_support.pickle_exception(obj)
            # tblib skips `__init__`, which is what fills in a built-in exception such as UnicodeDecodeError.
            kind, arguments, *state = tuple(obj.__reduce__())
            chain = obj.__cause__, obj.__traceback__, obj.__context__, obj.__suppress_context__
            return pickling_support.unpickle_exception, (kind, arguments, *chain), *state
        if isinstance(obj, types.TracebackType):
            return pickling_support.pickle_traceback(obj)
        return super().reducer_override(obj)


class _SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _LARGEST_PICKLE_BYTES:
            raise OverflowError("the exception is too large to send")
        return super().write(data)


def note_place(error: BaseException, place: str) -> None:
    """Record which call of user code raised `error`."""
    vars(error)[_PLACE] = place


def add_note(error: BaseException, note: str) -> None:
    """Unlike the method, this also works on a frozen dataclass."""
    vars(error)["__notes__"] = [*getattr(error, "__notes__", ()), note]


def show_place(error: BaseException) -> None:
    """For an exception that was raised in the caller's own process."""
    if place := vars(error).pop(_PLACE, ""):
        add_note(error, f"Raised by {place}.")


def capture(error: BaseException) -> bytes:
    place = vars(error).pop(_PLACE, "")
    message = text = "<the exception could not be printed>"
    with contextlib.suppress(BaseException):
        message = str(error)
    with contextlib.suppress(BaseException):
        text = "".join(traceback.format_exception(error))
    plain = {name: value for name, value in vars(error).items() if type(value) in (int, float, bool, str)}
    failure = _Failure(
        _shorten(type(error).__qualname__, 200),
        _shorten(message, _LONGEST_MESSAGE_BYTES),
        _shorten(text, _LONGEST_TRACEBACK_BYTES),
        place,
        _pickle_if_possible(error),
        _pickle_if_possible((type(error), plain)) or _pickle_if_possible((type(error), {})),
    )
    return msgspec.msgpack.encode(failure)


def rebuild(data: bytes, node: str) -> BaseException:
    failure = msgspec.msgpack.decode(data, type=_Failure)
    where = f"Raised by {failure.place}, on node {node}." if failure.place else f"Raised on node {node}."
    error = _load_whole(failure)
    if error is None:
        where += f" The traceback there:\n{failure.traceback_text.rstrip()}"
        error = _load_outline(failure)
    # Raised as themselves, these would end the caller's program or loop as if all had gone well.
    if not isinstance(error, Exception) or isinstance(error, StopIteration | StopAsyncIteration):
        cause, error = error, RemoteError(f"{failure.type_name}: {failure.message}")
        error.__cause__ = cause
    add_note(error, where)
    return error


def _load_whole(failure: _Failure) -> BaseException | None:
    with contextlib.suppress(Exception):
        error = pickle.loads(failure.whole)
        if isinstance(error, BaseException):
            return error
    return None


def _load_outline(failure: _Failure) -> BaseException | None:
    with contextlib.suppress(Exception):
        kind, attributes = pickle.loads(failure.outline)
        error: BaseException = kind.__new__(kind)
        vars(error).update(attributes)
        BaseException.__init__(error, failure.message)
        str(error)  # its own __str__ may need an attribute that did not travel
        return error
    return None


def _pickle_if_possible(value: Any) -> bytes:
    with contextlib.suppress(BaseException):
        file = _SmallFile()
        _ExceptionPickler(file, protocol=5).dump(value)
        return file.getvalue()
    return b""


def _shorten(text: str, most_bytes: int) -> str:
    data = text.encode(errors="backslashreplace")
    if len(data) > most_bytes:
        data = data[: most_bytes // 2] + b" [...] " + data[-most_bytes // 2 :]
    return data.decode(errors="ignore")
