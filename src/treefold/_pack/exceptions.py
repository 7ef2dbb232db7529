"""An exception's way from a worker to the caller. Its text always arrives; the object does if it can."""

import contextlib
import traceback
import types
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from tblib import pickling_support

from treefold._errors import RemoteError
from treefold._pack.identity import Originals, ResultPickler
from treefold._pack.pickling import dump
from treefold._pack.settings import explain_missing_folder
from treefold._python.frames import without_our_frames
from treefold._python.notes import add_note, show_place, take_place

_LARGEST_PICKLE_BYTES = 64 << 10
_LONGEST_MESSAGE_BYTES = 16 << 10
_LONGEST_TRACEBACK_BYTES = 48 << 10
_ENDS_QUIETLY = (StopIteration, StopAsyncIteration, SystemExit, GeneratorExit)
"""Raised as themselves, these would end the caller's program or loop as if all had gone well."""


class _SentException(msgspec.Struct, array_like=True):
    type_name: str
    message: str
    traceback_text: str
    place: str
    item_index: int | None
    whole: bytes
    """The pickled exception with its traceback and causes. Like `outline`, it is empty if pickling failed."""
    outline: bytes
    """The pickled type, and the attributes that are plain numbers or short text."""


def _reduce(obj: Any) -> Any:
    """An exception's pickle has its traceback and causes, and holds its own arrays."""
    if isinstance(obj, BaseException):
        if isinstance(type(obj).__init__, types.FunctionType):
            return pickling_support.pickle_exception(obj)
        # tblib skips `__init__`, which is what fills in a built-in exception such as UnicodeDecodeError.
        kind, arguments, *state = tuple(obj.__reduce__())
        chain = obj.__cause__, obj.__traceback__, obj.__context__, obj.__suppress_context__
        return pickling_support.unpickle_exception, (kind, arguments, *chain), *state
    if isinstance(obj, types.TracebackType):
        return pickling_support.pickle_traceback(obj)
    if type(obj) is np.ndarray and not obj.dtype.hasobject:
        if obj.nbytes > _LARGEST_PICKLE_BYTES:
            raise OverflowError("the exception is too large to send")
        return obj.__reduce__()
    return None


def capture(error: BaseException, originals: Originals) -> bytes:
    place = take_place(without_our_frames(error))
    explain_missing_folder(error)
    message = text = "<the exception could not be printed>"
    with contextlib.suppress(BaseException):
        message = str(error)
    with contextlib.suppress(BaseException):
        text = "".join(traceback.format_exception(error))
    plain = {name: value for name, value in vars(error).items() if type(value) in (int, float, bool, str)}
    failure = _SentException(
        _shorten(type(error).__qualname__, 200),
        _shorten(message, _LONGEST_MESSAGE_BYTES),
        _shorten(text, _LONGEST_TRACEBACK_BYTES),
        place,
        index if type(index := vars(error).get("item_index")) is int else None,
        _pickle_if_possible(error, originals),
        _pickle_if_possible((type(error), plain), originals) or _pickle_if_possible((type(error), {}), originals),
    )
    return msgspec.msgpack.encode(failure)


def rebuild(data: bytes, node: str, originals: Originals) -> Exception:
    failure = msgspec.msgpack.decode(data, type=_SentException)
    where = f"Raised by {failure.place}, on node {node}." if failure.place else f"Raised on node {node}."
    error = _load_whole(failure, originals)
    if error is None:
        where += f" The traceback there:\n{failure.traceback_text.rstrip()}"
        error = _load_outline(failure, originals)
    if not isinstance(error, Exception) or isinstance(error, _ENDS_QUIETLY):
        cause, error = error, RemoteError(f"{failure.type_name}: {failure.message}")
        error.__cause__ = cause
    if failure.item_index is not None:
        vars(error)["item_index"] = failure.item_index
    add_note(error, where)
    return error


def call_here(users_code: Callable[..., Any], *arguments: Any) -> Any:
    """In the caller's process, with the exceptions that a worker's call would give."""
    try:
        return users_code(*arguments)
    except BaseException as error:
        show_place(error)
        if isinstance(error, _ENDS_QUIETLY):
            raise RemoteError(f"{type(error).__qualname__}: {error}") from error
        raise


def _load_whole(failure: _SentException, originals: Originals) -> BaseException | None:
    with contextlib.suppress(Exception):
        error = originals.load(failure.whole, [])
        if isinstance(error, BaseException):
            return error
    return None


def _load_outline(failure: _SentException, originals: Originals) -> BaseException | None:
    with contextlib.suppress(Exception):
        kind, attributes = originals.load(failure.outline, [])
        error: BaseException = kind.__new__(kind)
        vars(error).update(attributes)
        BaseException.__init__(error, failure.message)
        str(error)  # Its own __str__ may need an attribute that did not travel.
        return error
    return None


def _pickle_if_possible(value: Any, originals: Originals) -> bytes:
    with contextlib.suppress(BaseException):
        frames = dump(lambda: ResultPickler(originals, _reduce), value).frames
        return b"".join(frames) if sum(map(len, frames)) <= _LARGEST_PICKLE_BYTES else b""
    return b""


def _shorten(text: str, most_bytes: int) -> str:
    data = text.encode(errors="backslashreplace")
    if len(data) > most_bytes:
        data = data[: most_bytes // 2] + b" [...] " + data[-most_bytes // 2 :]
    return data.decode(errors="ignore")
