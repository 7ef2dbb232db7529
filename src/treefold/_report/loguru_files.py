"""loguru's files that only one process can have. A worker sends their lines to the caller, which writes them."""

import contextlib
import datetime
import functools
import logging
import sys
from collections.abc import Callable, Container
from typing import Any

SINK = "loguru's sink"
"""A line travels as a log record, whose name begins so."""


def _handlers() -> dict[str, Any]:
    """Those that keep a position or rename their files, by a name that is the same in every process."""
    found = {}
    with contextlib.suppress(AttributeError, KeyError):  # It is not imported, or another release keeps them otherwise.
        for handler in sys.modules["loguru"].logger._core.handlers.values():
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
    return {name: handler._levelno for name, handler in _handlers().items()}


def leave_to_the_caller(callers: Container[str], send: Callable[[logging.LogRecord], None]) -> None:
    """In a worker. `callers` has the names of the running job's. A file of another name is the worker's own."""

    def forward(name: str, sink: Any, line: Any) -> None:
        if name not in callers:
            type(sink).write(sink, line)
            return
        send(logging.LogRecord(name, logging.INFO, "", 0, str(line), None, None))

    for name, handler in _handlers().items():
        handler._sink.write = functools.partial(forward, name, handler._sink)


def write(name: str, text: str) -> None:
    """In the caller, which may have removed the sink since."""
    if handler := _handlers().get(name):
        line = sys.modules["loguru._handler"].Message(text)
        line.record = {"time": datetime.datetime.now().astimezone()}  # A rotation reads it.
        with handler._protected_lock():
            if not handler._stopped:
                handler._queue.put(line) if handler._enqueue else handler._sink.write(line)
