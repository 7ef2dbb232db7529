"""Tells whether two processes, on any machines, have the same version of the same file. Its path does not show that."""

import contextlib
import os
import re
import stat
from collections.abc import Iterator
from pathlib import Path

_NETWORKED = ("nfs", "nfs4", "lustre", "gpfs", "ceph", "beegfs", "wekafs")
_MOUNTS, _BOOT_ID = Path("/proc/self/mountinfo"), Path("/proc/sys/kernel/random/boot_id")


@contextlib.contextmanager
def opened(path: bytes) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # on this machine the path may be a pipe's
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def server_of(status: os.stat_result) -> str:
    """The server that holds a file, if other machines can mount it too.

    The path on the server is left out, since several mounts may share a device, and come and go.
    """
    device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
    for mount, source in _mounts():
        if mount[2] == device and source[0] in _NETWORKED:
            return f"{source[0]} {source[1].partition(':/')[0]}"
    return ""


def is_in_memory(status: os.stat_result) -> bool:
    """A write through a memory map does not move such a file's times."""
    device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
    return any(mount[2] == device and source[0] in ("tmpfs", "ramfs", "hugetlbfs") for mount, source in _mounts())


def mounts_beneath(folder: str) -> list[str]:
    """What is mounted where. It touches none of them, since one may hang."""
    escaped = re.sub(r"[ \t\n\\]", lambda match: f"\\{ord(match[0]):03o}", folder.rstrip("/"))
    return sorted(
        f"{mount[4]} {mount[3]} {source[1] if source[0] in _NETWORKED else mount[2]}"
        for mount, source in _mounts()
        if mount[4].startswith(f"{escaped}/")
    )


def _mounts() -> Iterator[tuple[list[str], list[str]]]:
    for line in _MOUNTS.read_text(errors="replace").splitlines():
        mount, _, source = line.partition(" - ")
        yield mount.split(), source.split()


def place_of(status: os.stat_result) -> str:
    disk = server_of(status) or f"{_BOOT_ID.read_text().strip()} {status.st_dev}"
    return f"{disk} {status.st_ino}"


def stamp_of(status: os.stat_result) -> str:
    return f"{place_of(status)} {times_of(status)}"


def times_of(status: os.stat_result) -> str:
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def times_in(stamp: str) -> str:
    """The part of a stamp that `times_at` gives."""
    return " ".join(stamp.split()[-3:])


def times_at(path: str | bytes) -> str:
    """A file's size and times, which outlast a reboot. Empty if it is out of reach."""
    with contextlib.suppress(OSError, ValueError):
        return times_of(os.stat(path))
    return ""


def stamp_at(path: bytes) -> str:
    """Empty if this process cannot read the file. Opening it makes a network's client check what it has cached."""
    with contextlib.suppress(OSError, ValueError), opened(path) as descriptor:
        status = os.fstat(descriptor)
        return "a folder" if stat.S_ISDIR(status.st_mode) else stamp_of(status)  # Every job asks for its folder's.
    return ""
