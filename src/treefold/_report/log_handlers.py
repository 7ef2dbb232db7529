"""Which handlers a record reaches, and where they write."""

import contextlib
import logging
import os
import sys
from collections.abc import Iterator
from typing import Any

from treefold._shipping.pack.packages import is_library_module, top_of


def loggers_from(logger: logging.Logger, last: str = "") -> Iterator[logging.Logger]:
    yield logger
    while logger.propagate and logger.parent and logger.name != last:
        yield (logger := logger.parent)


def target_of(logger: logging.Logger, handler: logging.Handler) -> str:
    """The same text in any process whose handler writes to the same place."""
    if getattr(handler, "stream", handler) in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__):
        return f"{logger.name}:"
    with contextlib.suppress(AttributeError, OSError, TypeError):
        status = os.stat(path := getattr(handler, "baseFilename", None) or handler.stream.name)  # type: ignore[attr-defined]
        return f"{logger.name}:{status.st_ino}:{path}"
    return f"{logger.name}:{type(handler).__qualname__}:{handler.get_name()}"


def is_watched(stream: Any) -> bool:
    """Whether it is a console that the shell has not pointed at a file or a pipe, where each line may be a row."""
    with contextlib.suppress(AttributeError, ValueError):
        if is_the_processes_own(stream):
            return bool(stream.isatty())
    return is_the_console(stream)


def is_the_processes_own(stream: object) -> bool:
    return stream is sys.__stdout__ or stream is sys.__stderr__


def is_the_console(stream: object) -> bool:
    """A library may have put its own in its place, as a notebook does. A file, a buffer or a user's object is none."""
    if stream is None or is_the_processes_own(stream):
        return stream is not None
    home = type(stream).__module__
    is_standard = stream is sys.stdout or stream is sys.stderr
    return is_standard and top_of(home) not in sys.stdlib_module_names and is_library_module(home)
