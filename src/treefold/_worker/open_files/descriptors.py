"""The files and sockets that user code has left open in a worker."""

import contextlib
import fcntl
import os
import stat
import sys
from collections.abc import Container
from typing import NamedTuple

from treefold._system.descriptors import is_open_as
from treefold._system.memory_maps import memory_maps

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


def new_handles(before: Descriptors, now: Descriptors) -> list[Handle]:
    """Sockets, and files of data. A memory map has nothing to lose, and is left out."""
    new = {fd: status for fd, status in now.items() if is_new(fd, status, before)}
    mapped = {each.path for each in memory_maps()} if new else ()
    handles = []
    for fd, status in new.items():
        with contextlib.suppress(OSError):
            handle, path = Handle(fd, status, fcntl.fcntl(fd, fcntl.F_GETFL)), os.readlink(f"/proc/self/fd/{fd}")
            is_data = status.st_nlink and not path.startswith(_NOT_DATA) and path not in mapped
            if stat.S_ISSOCK(status.st_mode) or (handle.is_a_file() and is_data):
                handles.append(handle)
    return handles
