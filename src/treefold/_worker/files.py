"""The files that user code opens in a worker. An import may not spoil them, and they are flushed after each task."""

import builtins
import contextlib
import functools
import io
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from treefold._libc import flush_c_streams, memfd_create
from treefold._pack.packages import is_library_module, top_of
from treefold._python.frames import callers

_open, _os_open = open, os.open
_written: weakref.WeakSet[Any] = weakref.WeakSet()


class _TrackedOpen:
    """An object, because a function would become a method if a class kept it."""

    def __call__(self, file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        if is_protected() and "w" in mode:
            options["opener"] = options.get("opener") or (lambda path, flags: os.open(path, flags, 0o666))
        opened = _open(file, mode, *arguments, **options)
        if opened.writable():
            _written.add(opened)
        return opened


def install() -> None:
    builtins.open = io.open = functools.update_wrapper(_TrackedOpen(), _open)


def is_protected() -> bool:
    """Whether one of the user's modules is being imported."""
    return os.open is not _os_open


def flush_all() -> None:
    """A worker may be killed at any time after its task, and then nothing flushes them."""
    for file in filter(None, (sys.__stdout__, sys.__stderr__, *_written)):
        with contextlib.suppress(OSError, ValueError):
            file.flush()
    flush_c_streams()


def _is_called_by_the_user() -> bool:
    """Libraries that the import loads manage their own files."""
    outside = (name for name, _ in callers() if name != __name__ and top_of(name) not in sys.stdlib_module_names)
    return not is_library_module(next(outside, ""))


def _unless_it_exists(function: Callable[..., None]) -> Callable[..., None]:
    def guarded(path: Any, *arguments: Any, dir_fd: int | None = None, **options: Any) -> None:
        if not (os.access(path, os.F_OK, dir_fd=dir_fd) and _is_called_by_the_user()):
            function(path, *arguments, dir_fd=dir_fd, **options)

    return guarded


_GUARDED = {name: _unless_it_exists(getattr(os, name)) for name in ("mkdir", "rmdir", "remove", "unlink")}


@contextlib.contextmanager
def protected() -> Iterator[None]:
    """The caller's import has made, removed and written a module's files, so a worker's leaves them as they are.

    A file that stays open is appended to from then on.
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

    outer = {name: getattr(os, name) for name in ("open", *_GUARDED)}
    vars(os).update(_GUARDED, open=os_open)
    try:
        yield
    finally:
        vars(os).update(outer)
        for fd, status, path, flags in diverted:
            with contextlib.suppress(OSError):  # It has been closed.
                if os.path.samestat(os.fstat(fd), status):
                    flush_all()
                    os.dup2(real := _os_open(path, flags), fd, inheritable=False)
                    os.close(real)
