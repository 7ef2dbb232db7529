"""The files and sockets that user code has left open in a worker."""

import contextlib
import fcntl
import io
import mmap
import os
import stat
import sys
from collections.abc import Container
from typing import Any, NamedTuple

import numpy as np

from treefold._python import collector
from treefold._system.descriptors import is_open_as
from treefold._system.memory_maps import MemoryMap, memory_maps

_NOT_DATA = ("/proc/", "/sys/", f"{sys.prefix}/lib/")
Descriptors = dict[int, os.stat_result]


class Handle(NamedTuple):
    fd: int
    status: os.stat_result
    flags: int

    def is_open(self) -> bool:
        return is_open_as(self.fd, self.status)

    def path(self) -> str:
        return os.readlink(f"/proc/self/fd/{self.fd}")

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


def is_new(fd: int, status: os.stat_result, before: Descriptors) -> bool:
    return not (fd in before and os.path.samestat(before[fd], status))


def new_handles(before: Descriptors, now: Descriptors) -> dict[Handle, str]:
    """Sockets, and files of data, with their paths."""
    new = {fd: status for fd, status in now.items() if is_new(fd, status, before)}
    handles = {}
    for fd, status in new.items():
        with contextlib.suppress(OSError):
            handle, path = Handle(fd, status, fcntl.fcntl(fd, fcntl.F_GETFL)), os.readlink(f"/proc/self/fd/{fd}")
            is_data = status.st_nlink and not path.startswith(_NOT_DATA)
            if stat.S_ISSOCK(status.st_mode) or (handle.is_a_file() and is_data):
                handles[handle] = path
    return handles


def without_maps(handles: dict[Handle, str]) -> list[Handle]:
    """A memory map has nothing to lose."""
    maps = memory_maps() if handles else []
    of_maps = {
        handle
        for path in {each.path for each in maps}.intersection(handles.values())
        for handle in _of_maps([each for each in handles if handles[each] == path], path, maps)
    }
    return [each for each in handles if each not in of_maps]


def _of_maps(handles: list[Handle], path: str, maps: list[MemoryMap]) -> list[Handle]:
    """Of one mapped file. Each `mmap` object explains one opening of it. Any further one may have a buffer."""
    if all(map(Handle.only_reads, handles)):
        return handles
    everything = collector.instances_that(lambda kind: issubclass(kind, mmap.mmap | io.FileIO))
    starts = [np.frombuffer(each, "B").ctypes.data for each in everything if _is_open(each, mmap.mmap)]
    count = sum(start in each.addresses for each in maps if each.path == path for start in starts)
    is_explained = _count_openings(handles[0].status) <= count
    pythons = {each.fileno() for each in everything if _is_open(each, io.FileIO)}
    return [each for each in handles if each.only_reads() or (is_explained and each.fd not in pythons)]


def _is_open(file: Any, kind: type) -> bool:
    return issubclass(type(file), kind) and not file.closed


def _count_openings(file: os.stat_result) -> int:
    """Duplicates share their flags, and this one means nothing for a file."""
    fds = [fd for fd, status in descriptors().items() if os.path.samestat(status, file)]
    flags, count = {fd: fcntl.fcntl(fd, fcntl.F_GETFL) for fd in fds}, 0
    for fd in fds:
        if fcntl.fcntl(fd, fcntl.F_GETFL) == flags[fd]:
            fcntl.fcntl(fd, fcntl.F_SETFL, flags[fd] ^ os.O_NONBLOCK)
            count += 1
    for fd in fds:
        fcntl.fcntl(fd, fcntl.F_SETFL, flags[fd])
    return count
