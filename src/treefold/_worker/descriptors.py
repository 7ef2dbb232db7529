"""The files and sockets that user code has left open in a worker."""

import atexit
import contextlib
import fcntl
import functools
import io
import os
import stat
import sys
from collections.abc import Callable, Container
from typing import Any, NamedTuple

from treefold._libraries.open_files import mappings
from treefold._pack.left_behind import reopener_for
from treefold._pack.packages import is_library_module
from treefold._python import collector
from treefold._worker import import_guard

_NOT_DATA = ("/proc/", "/sys/", "/dev/", f"{sys.prefix}/lib/")
_FLUSHED = (io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
"""These need no closing."""
Descriptors = dict[int, os.stat_result]


_closers: list[Callable[[], object]] = []
"""Libraries' `close` methods that tasks have left to `atexit`. A worker runs no other exit handler."""


def note_closers() -> None:
    register = atexit.register

    def note_and_register(function: Any, /, *arguments: Any, **options: Any) -> Any:
        is_a_closer = getattr(function, "__name__", "") == "close" and _is_a_librarys(
            getattr(function, "__self__", sys)
        )
        if is_a_closer and not (arguments or options or import_guard.of_this_thread()):
            _closers.append(function)
        return register(function, *arguments, **options)

    vars(atexit)["register"] = functools.update_wrapper(note_and_register, register)


class Handle(NamedTuple):
    fd: int
    status: os.stat_result
    flags: int

    def is_open(self) -> bool:
        try:
            return os.path.samestat(os.fstat(self.fd), self.status)
        except OSError:
            return False

    def is_a_file(self) -> bool:
        return stat.S_ISREG(self.status.st_mode)

    def only_reads(self) -> bool:
        return self.flags & os.O_ACCMODE == os.O_RDONLY

    def is_a_log(self) -> bool:
        """That keeps no other process from anything, and cannot go stale."""
        return bool(self.flags & os.O_APPEND)


def descriptors(but: Container[int] = ()) -> Descriptors:
    found = {}
    for fd in (fd for fd in map(int, os.listdir("/proc/self/fd")) if fd not in but):
        with contextlib.suppress(OSError):  # The listing's own is closed by now.
            found[fd] = os.fstat(fd)
    return found


def new_handles(before: Descriptors, now: Descriptors) -> list[Handle]:
    """Sockets, and files of data. A memory map has nothing to lose, and is left out."""
    new = {fd: status for fd, status in now.items() if not (fd in before and os.path.samestat(before[fd], status))}
    mapped = {path for _, _, path in mappings()} if new else ()
    handles = []
    for fd, status in new.items():
        with contextlib.suppress(OSError):
            handle, path = Handle(fd, status, fcntl.fcntl(fd, fcntl.F_GETFL)), os.readlink(f"/proc/self/fd/{fd}")
            is_data = status.st_nlink and not path.startswith(_NOT_DATA) and path not in mapped
            if stat.S_ISSOCK(status.st_mode) or (handle.is_a_file() and is_data):
                handles.append(handle)
    return handles


class OpenFiles:
    """Those that one job's tasks have left. A library may write to one, or free its lock, only as it closes it."""

    def __init__(self) -> None:
        self._files: list[Handle] = []

    def __bool__(self) -> bool:
        self._files = [each for each in self._files if each.is_open()]
        return bool(self._files)

    def note(self, handles: list[Handle]) -> None:
        self._files += (files := [each for each in handles if each.is_a_file()])
        if not all(each.only_reads() for each in files):
            collector.collect()  # One that the task has dropped may be in a cycle, and the worker may be killed.

    def close(self) -> bool:
        """Once the job is unloaded. False if the worker has to end, since something else has kept one."""
        if self:
            collector.collect()
        if not self or all(each.only_reads() for each in self._files):
            return not self
        written = {each.fd for each in self._files if not each.only_reads()}
        holders = collector.closable(
            lambda each: (
                (type(each) is io.FileIO and not each.closed and each.fileno() in written) or reopener_for(type(each))
            )
        )
        wrappers = (each for each in holders if isinstance(each, io.IOBase))
        if all(each.is_a_log() for each in self._files) and all(type(each) in _FLUSHED for each in wrappers):
            return True
        for close in [*reversed(_closers), *(each.close for each in holders if _is_a_librarys(each))]:
            with contextlib.suppress(Exception):
                close()
        return False


def _is_a_librarys(obj: Any) -> bool:
    """The user's own `close` may also clear away files that the caller has yet to read."""
    owner = next((kind for kind in type(obj).__mro__ if "close" in vars(kind)), None)
    return bool(owner and is_library_module(owner.__module__))
