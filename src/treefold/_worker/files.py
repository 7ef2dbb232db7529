"""The files that user code opens in a worker are flushed after each task."""

import builtins
import contextlib
import functools
import io
import logging
import os
import posix
import sys
import weakref
from typing import Any

from treefold._libc import flush_c_streams
from treefold._worker import import_guard

_open, _os_open = open, os.open
_bare: dict[int, os.stat_result] = {}
_written: weakref.WeakSet[Any] = weakref.WeakSet()


class _TrackedOpen:
    """An object, because a function would become a method if a class kept it."""

    def __call__(self, file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if mode.strip("rbt") and (guard := import_guard.under_way()):
            opened = import_guard.open_file(guard, _open, file, mode, *arguments, **options)
        else:
            opened = _open(file, mode, *arguments, **options)
        if opened.writable():
            _written.add(opened)
        return opened


class _TrackedOsOpen:
    def __init__(self) -> None:
        functools.update_wrapper(self, _os_open)
        os.supports_dir_fd.add(self)

    def __reduce__(self) -> str:
        return "open"

    def __call__(self, path: Any, flags: int, *arguments: Any, **options: Any) -> int:
        fd = _os_open(path, flags, *arguments, **options)
        if flags & os.O_ACCMODE:
            _bare[fd] = os.fstat(fd)
        return fd


def is_bare(fd: int, status: os.stat_result) -> bool:
    """Whether it came from `os.open`, and so has no buffer of compiled code's."""
    return fd in _bare and os.path.samestat(_bare[fd], status)


def install() -> None:
    vars(os)["open"] = vars(posix)["open"] = _TrackedOsOpen()
    builtins.open = io.open = functools.update_wrapper(_TrackedOpen(), _open)


def flush_all() -> None:
    """A worker may be killed at any time after its task, and then nothing flushes them."""
    for file in filter(None, (*_buffered_logs(), sys.__stdout__, sys.__stderr__, *_written)):
        with contextlib.suppress(OSError, ValueError):
            file.flush()
    flush_c_streams()


def _buffered_logs() -> list[Any]:
    """Those that `logging.shutdown` would write to a file."""
    kind = getattr(sys.modules.get("logging.handlers"), "MemoryHandler", ())
    handlers: list[Any] = [each() for each in vars(logging)["_handlerList"].copy()] if kind else []
    buffers: list[Any] = [each for each in handlers if isinstance(each, kind)]
    return [each for each in buffers if each.flushOnClose and isinstance(each.target, logging.FileHandler)]
