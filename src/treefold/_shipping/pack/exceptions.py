"""An exception's way from a worker to the caller. Its text always arrives; the object does if it can."""

import contextlib
import re
import traceback
import types
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from tblib import pickling_support

from treefold._errors import RemoteError
from treefold._python.frames import without_our_frames
from treefold._python.notes import add_note, show_place, take_place
from treefold._python.reductions import set_attributes
from treefold._shipping.pack.identity import Originals, ResultPickler
from treefold._shipping.pack.pickling import DeferredCall, dump
from treefold._shipping.pack.settings import explain_missing_folder

_LARGEST_PICKLE_BYTES = 64 << 10
_LONGEST_MESSAGE_BYTES = 16 << 10
_LONGEST_TRACEBACK_BYTES = 48 << 10
_UNPRINTABLE = "<the exception could not be printed>"
_ADDRESS = re.compile(r"0x[0-9a-f]+")
_CHAIN = ("__cause__", "__traceback__", "__context__", "__suppress_context__")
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
        chain = {name: getattr(obj, name) for name in _CHAIN}
        if _has_its_own_way(type(obj)):
            make, arguments, *state = tuple(obj.__reduce__())
            return _with_fields, (DeferredCall(make, *arguments), chain), *state
        arguments = (obj.message, obj.exceptions) if isinstance(obj, BaseExceptionGroup) else ()
        fields = {"args": obj.args, **_fields_of(obj), **chain}
        return (
            _with_fields,
            (DeferredCall(_blank, type(obj), *arguments), fields),
            vars(obj),
            None,
            None,
            set_attributes,
        )
    if isinstance(obj, types.TracebackType):
        return pickling_support.pickle_traceback(obj)
    if type(obj) is np.ndarray and not obj.dtype.hasobject:
        if obj.nbytes > _LARGEST_PICKLE_BYTES:
            raise OverflowError("the exception is too large to send")
        return obj.__reduce__()
    return None


def _has_its_own_way(kind: type) -> bool:
    """A compiled `__reduce__` counts only if there is no other way to make one, as for pydantic's errors."""
    if isinstance(kind.__reduce__, types.FunctionType):
        return True
    if getattr(kind.__reduce__, "__objclass__", kind).__module__ != "builtins":
        try:
            _blank(kind)
        except TypeError:
            return True
    return False


def _fields_of(error: BaseException) -> dict[str, Any]:
    """Its slots, and the fields of a built-in class, in which None stands for one that is not set."""
    fields = {}
    for kind in type(error).__mro__:
        for name, member in vars(kind).items():
            if type(member) is types.MemberDescriptorType and kind not in (BaseException, BaseExceptionGroup):
                with contextlib.suppress(AttributeError):
                    if (value := member.__get__(error)) is not None or kind.__module__ != "builtins":
                        fields[name] = value
    if isinstance(error, AttributeError):
        fields.pop("obj", None)  # It may be anything at all.
    return fields


def _blank(kind: Any, *arguments: Any) -> Any:
    """With no `__new__` or `__init__` of the user's, which may take other arguments than the exception holds."""
    base = kind
    while not isinstance(vars(base).get("__new__"), types.BuiltinFunctionType):
        base = base.__base__
    return base.__new__(kind, *arguments)


def _with_fields(error: BaseException, fields: dict[str, Any]) -> BaseException:
    for name, value in fields.items():
        with contextlib.suppress(AttributeError):  # It is read-only.
            BaseException.__setattr__(error, name, value)  # The class may be frozen.
    return error


def capture(error: BaseException, originals: Originals) -> bytes:
    place = take_place(without_our_frames(error))
    explain_missing_folder(error)
    text = _UNPRINTABLE
    with contextlib.suppress(BaseException):
        text = "".join(traceback.format_exception(error))
    fields = (_fields_of(error) | vars(error)).items()
    plain = {name: value for name, value in fields if _is_plain(value)}
    failure = _SentException(
        _shorten(type(error).__qualname__, 200),
        _message_of(error),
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
        if isinstance(error, BaseException) and _has_message(error, failure.message):
            return error
    return None


def _load_outline(failure: _SentException, originals: Originals) -> BaseException | None:
    with contextlib.suppress(Exception):
        kind, attributes = originals.load(failure.outline, [])
        error = _with_fields(_blank(kind), {**attributes, "args": (failure.message,)})
        # Its own __str__ may need an attribute that did not travel.
        return error if _has_message(error, failure.message) else None
    return None


def _is_plain(value: Any) -> bool:
    return type(value) in (int, float, bool) or (type(value) is str and len(value) < _LONGEST_MESSAGE_BYTES)


def _has_message(error: BaseException, message: str) -> bool:
    """But for what differs between any two processes: addresses, and the order of a set."""
    kind: Any = type(error)
    if kind.__str__ in (BaseException.__str__, KeyError.__str__) and kind.__reduce__ is BaseException.__reduce__:
        return True
    if (text := _message_of(error)) is _UNPRINTABLE:
        return False
    return message in text or sorted(_ADDRESS.sub("", text)) == sorted(_ADDRESS.sub("", message))


def _message_of(error: BaseException) -> str:
    with contextlib.suppress(BaseException):
        return _shorten(str(error), _LONGEST_MESSAGE_BYTES)
    return _UNPRINTABLE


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
