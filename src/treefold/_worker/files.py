"""The files that user code opens in a worker: an import may not empty them, and they are flushed after each task."""

import builtins
import contextlib
import io
import os
import sys
import weakref
from collections.abc import Iterator
from typing import Any

from treefold._libc import flush_c_streams, memfd_create

_open, _os_open = open, os.open
_written: weakref.WeakSet[Any] = weakref.WeakSet()


class _Open:
    """An object, because a function would become a method if a class kept it."""

    def __call__(self, file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if os.open is not _os_open and "w" in mode:
            options["opener"] = options.get("opener") or (lambda path, flags: os.open(path, flags, 0o666))
        opened = _open(file, mode, *arguments, **options)
        if opened.writable():
            _written.add(opened)
        return opened


def install() -> None:
    builtins.open = io.open = _Open()


def flush_all() -> None:
    """A worker may be killed at any time after its task, and then nothing flushes them."""
    for file in filter(None, (sys.__stdout__, sys.__stderr__, *_written)):
        with contextlib.suppress(OSError, ValueError):
            file.flush()
    flush_c_streams()


@contextlib.contextmanager
def no_truncation() -> Iterator[None]:
    """The caller's import has written a module's files already. So what a worker's import writes to them is dropped.

    One that stays open is appended to from then on.
    """
    diverted: list[tuple[int, os.stat_result, str, int]] = []

    def os_open(path: Any, flags: int, *arguments: Any, **options: Any) -> int:
        if not (flags & os.O_TRUNC and os.path.isfile(path)):
            return _os_open(path, flags, *arguments, **options)
        flags = flags & ~os.O_TRUNC | os.O_APPEND
        if not os.path.getsize(path):
            return _os_open(path, flags, *arguments, **options)
        diverted.append((fd := memfd_create("diverted"), os.fstat(fd), os.path.abspath(path), flags))
        return fd

    outer, os.open = os.open, os_open
    try:
        yield
    finally:
        os.open = outer
        for fd, status, path, flags in diverted:
            with contextlib.suppress(OSError):  # it has been closed
                if os.path.samestat(os.fstat(fd), status):
                    flush_all()
                    os.dup2(real := _os_open(path, flags), fd, inheritable=False)
                    os.close(real)
