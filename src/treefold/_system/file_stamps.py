"""Tells whether two processes, on any machines, have the same version of the same file. Its path does not show that."""

import contextlib
import errno
import functools
import os
import re
import stat
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from treefold._system.spared_locks import opened as opened

LATER_BYTES_PER_S = 50e6
"""How fast a long job has its large files digested, in case their times should change."""
_PIECE_BYTES = 4 << 20
_NETWORKED = ("nfs", "nfs4", "lustre", "gpfs", "ceph", "beegfs", "wekafs")
_OF_STORES = {"fuse.s3fs", "fuse.gcsfuse", "fuse.rclone", "mountpoint-s3", "blobfuse2"}
"""The kinds of their mounts, or their sources."""
_WITH_ONE_LOCK = ("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay", "ceph")
_SHARING_LOCKS = {"lustre": {"flock"}} | {kind: {"local_lock=none", "local_lock=posix"} for kind in ("nfs", "nfs4")}
"""The options of a mount, as the kernel shows them, with which its server keeps the locks."""
_MOUNTS, _BOOT_ID = Path("/proc/self/mountinfo"), Path("/proc/sys/kernel/random/boot_id")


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


def has_fixed_times(status: os.stat_result) -> bool:
    """As the builder of an image gives them to every file, whatever it holds."""
    return status.st_mtime_ns == status.st_ctime_ns and not status.st_ctime_ns % 10**9


def is_stamped_by_a_server(status: os.stat_result) -> bool:
    """Lustre and object stores keep only whole seconds, but those are of the last write."""
    device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
    kinds = (source[:2] for mount, source in _mounts() if mount[2] == device)
    return any(kind in _NETWORKED or {kind, name} & _OF_STORES for kind, name in kinds)


def locks_reach_all_users(status: os.stat_result) -> bool:
    """Whether `flock` on a file is known to hold on every machine that can reach it.

    Under Lustre's `localflock` or NFS's `nolock`, and on many other file systems, it succeeds on each by itself.
    """
    device = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}"
    kind, *_, options = next((source for mount, source in _mounts() if mount[2] == device), ["", ""])
    return kind in _WITH_ONE_LOCK or not _SHARING_LOCKS.get(kind, set()).isdisjoint(options.split(","))


def boot_id() -> str:
    return _BOOT_ID.read_text().strip()


def mounts_beneath(folder: str) -> list[str]:
    """What is mounted where. It touches none of them, since one may hang."""
    escaped = re.sub(r"[ \t\n\\]", lambda match: f"\\{ord(match[0]):03o}", folder.rstrip("/"))
    return sorted(
        f"{mount[4]} {mount[3]} {source[1] if source[0] in _NETWORKED else mount[2]}"
        for mount, source in _mounts()
        if mount[4].startswith(f"{escaped}/")
    )


def _mounts() -> list[tuple[list[str], list[str]]]:
    return _parse_mounts(_MOUNTS.read_text(errors="replace"))


@functools.lru_cache(maxsize=1)
def _parse_mounts(table: str) -> list[tuple[list[str], list[str]]]:
    halves = (line.partition(" - ") for line in table.splitlines())
    return [(mount.split(), source.split()) for mount, _, source in halves]


def disk_of(status: os.stat_result) -> str:
    return server_of(status) or f"{boot_id()} {status.st_dev}"


def place_of(status: os.stat_result) -> str:
    return f"{disk_of(status)} {status.st_ino}"


def stamp_of(status: os.stat_result) -> str:
    return f"{place_of(status)} {times_of(status)}"


def times_of(status: os.stat_result) -> str:
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def with_any_ctime(stamp: str) -> str:
    """Also for times, and for those with " -> " and a path after them."""
    return re.sub(r" -?\d+(?= -> |$)", " *", stamp, count=1)


def times_at(path: str | bytes) -> str:
    """A file's size and times, which outlast a reboot. Empty if it is out of reach."""
    with contextlib.suppress(OSError, ValueError):
        return times_of(os.stat(path))
    return ""


def digest_at(
    path: str | bytes, is_same: Callable[[os.stat_result], bool], goes_on: Callable[[int], bool] = bool
) -> str:
    """Of a file that `is_same` before and after, and else empty. `goes_on` is told how much has been read."""
    hasher, read_bytes = blake3(), 0
    with contextlib.suppress(OSError, ValueError), opened(os.fsencode(path)) as descriptor:
        if not (stat.S_ISREG((status := os.fstat(descriptor)).st_mode) and is_same(status)):
            return ""
        while read_bytes <= status.st_size and (piece := os.read(descriptor, _PIECE_BYTES)):
            hasher.update(piece)
            if not goes_on(read_bytes := read_bytes + len(piece)):
                return ""
        with opened(os.fsencode(path)) as again:  # A network's client may have cached the times.
            return hasher.hexdigest(16) if is_same(os.fstat(again)) and read_bytes == status.st_size else ""
    return ""


def digest_of_part(descriptor: int, start: int, stop: int) -> str:
    """Of as much of it as the file has."""
    hasher = blake3()
    while start < stop and (piece := os.pread(descriptor, min(stop - start, _PIECE_BYTES), start)):
        hasher.update(piece)
        start += len(piece)
    return hasher.hexdigest(16)


def stamp_at(path: bytes) -> str:
    """Empty if this process cannot read the file. Opening it makes a network's client check what it has cached."""
    try:
        with opened(path) as descriptor:
            status = os.fstat(descriptor)
            return "a folder" if stat.S_ISDIR(status.st_mode) else stamp_of(status)  # Every job asks for its folder's.
    except OSError as error:  # A node that has no descriptor left still has that.
        return "a folder" if error.errno in (errno.EMFILE, errno.ENFILE) and os.path.isdir(path) else ""
    except ValueError:
        return ""
