"""loguru's sinks that a worker lacks, or that only one process can have. The caller writes to them."""

import contextlib
import datetime
import functools
import logging
import math
import sys
from collections.abc import Callable, Mapping
from typing import Any

from treefold._report.log_handlers import is_the_console
from treefold._report.transcript import Passage

SINK = "loguru's sink"
"""A line travels as a log record, whose name begins so."""
RECORD = "loguru's record"
"""A whole record travels under this name, for the sinks that the worker lacks."""
_EXTRA = "extra "


def _all_handlers() -> list[Any]:
    try:
        return [*sys.modules["loguru"].logger._core.handlers.values()]
    except (AttributeError, KeyError):  # It is not imported, or another release keeps them otherwise.
        return []


def _beside_the_console() -> list[Any]:
    return [each for each in _all_handlers() if not is_the_console(getattr(each._sink, "_stream", None))]


def _name_of(handler: Any) -> str:
    return str(handler._name).partition(" at 0x")[0]


def _handlers() -> dict[str, Any]:
    """Those that keep a position or rename their files, by a name that is the same in every process."""
    found = {}
    with contextlib.suppress(AttributeError, KeyError):
        for handler in _all_handlers():
            sink = handler._sink
            if type(sink).__name__ == "FileSink":
                is_for_one = "a" not in sink._kwargs["mode"] or sink._rotation_function
            else:
                stream = getattr(sink, "_stream", None)
                is_for_one = "w" in str(getattr(stream, "mode", "")) and not handler._name.startswith("<")
            if is_for_one:
                found[f"{SINK} {handler._name}"] = handler
    return found


def levels() -> dict[str, int]:
    lowest = {RECORD: min(each._levelno for each in handlers)} if (handlers := _beside_the_console()) else {}
    return {name: handler._levelno for name, handler in _handlers().items()} | lowest


def leave_to_the_caller(callers: Mapping[str, int], send: Callable[[logging.LogRecord], None]) -> None:
    """In a worker. `callers` has the names of the running job's. A file of another name is the worker's own."""

    def forward(name: str, sink: Any, line: Any) -> None:
        if name not in callers:
            type(sink).write(sink, line)
            return
        send(logging.LogRecord(name, logging.INFO, "", 0, str(line), None, None))

    for name, handler in _handlers().items():
        handler._sink.write = functools.partial(forward, name, handler._sink)
    if RECORD in callers and "loguru" in sys.modules and RECORD not in map(_name_of, _all_handlers()):
        sys.modules["loguru"].logger.add(
            _Forwarder(send),
            level=0,
            format="",
            filter=lambda record: record["level"].no >= callers.get(RECORD, math.inf),
            backtrace=False,
            diagnose=False,
        )


class _Forwarder:
    name = RECORD

    def __init__(self, send: Callable[[logging.LogRecord], None]) -> None:
        self._send = send

    def write(self, line: Any) -> None:
        """Each extra travels by itself, since one may have no pickle."""
        fields = dict(line.record)
        held = {f"{_EXTRA}{name}": each for name, each in fields.pop("extra").items()}
        held |= {"name": RECORD, "msg": fields.pop("message"), "exc_info": fields.pop("exception")}
        self._send(logging.makeLogRecord(held | {"fields": fields, "done": [*map(_name_of, _all_handlers())]}))


def emit(sent: logging.LogRecord, passage: Passage) -> None:
    """In the caller."""
    held = vars(sent)
    extra = {name.removeprefix(_EXTRA): each for name, each in held.items() if name.startswith(_EXTRA)}
    exception = sent.exc_info and sys.modules["loguru._recattrs"].RecordException(*sent.exc_info)
    record = held["fields"] | {"message": sent.msg, "extra": extra, "exception": exception}
    for handler in _beside_the_console():
        if _name_of(handler) not in held["done"] and passage.enters(_stream_of(handler._sink)):
            handler.emit(record, record["level"].name, from_decorator=False, is_raw=False, colored_message=None)


def write(name: str, text: str, passage: Passage) -> None:
    """In the caller, which may have removed the sink since."""
    if (handler := _handlers().get(name)) and passage.enters(_stream_of(handler._sink)):
        line = sys.modules["loguru._handler"].Message(text)
        line.record = {"time": datetime.datetime.now().astimezone()}  # A rotation reads it.
        with handler._protected_lock():
            if not handler._stopped:
                handler._queue.put(line) if handler._enqueue else handler._sink.write(line)


def _stream_of(sink: Any) -> Any:
    if getattr(sink, "_rotation_function", None):  # That is meant to drop old records.
        return None
    return getattr(sink, "_file", getattr(sink, "_stream", sink))
