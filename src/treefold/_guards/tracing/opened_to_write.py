"""In a tracer: the files that a worker and its programs open for writing, whatever library they do it with."""

import contextlib
import hashlib
import os
from collections.abc import Sequence
from typing import NamedTuple

from treefold._guards.tracing.damage import entry_in
from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, width_of_a_path

HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"
_HDF5_HEAD_BYTES = 48  # They hold no data, but flags that say that the file is open, and their checksum.
_LARGEST_COMPARED_BYTES = 32 << 20  # Each task reads such a file twice.
_PIECE_BYTES = 1 << 20


class Before(NamedTuple):
    """A file as it was when it was opened for updating. Many libraries open so what they only read."""

    version: tuple[int, ...] = ()
    hdf5_digest: str = ""
    is_only_replaced: bool = False
    """Another file has taken its name, and nothing has opened it for writing."""


class OpenedToWrite:
    def __init__(self) -> None:
        self.changes: dict[str, Before] = {}

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        width = width_of_a_path(call)
        if call.startswith("rename"):
            path = entry_in(thread, arguments[width : 2 * width])
            self.changes[path] = self.changes.get(path, Before(is_only_replaced=True))._replace(version=())
        elif call.startswith(("open", "creat")) and (flags := flags_of_an_open(thread, call, arguments)) & os.O_ACCMODE:
            path = os.path.realpath(path_in(thread, arguments[:width]) or "/")
            if flags & (os.O_WRONLY | os.O_TRUNC):
                self.changes[path] = Before()
            elif path not in self.changes:
                self.changes[path] = _before(path)
            elif self.changes[path].is_only_replaced:
                self.changes[path] = _before(path)._replace(version=())

    def executed(self, thread: int) -> None:
        """A program's calls come like any others."""

    def lose_sight(self, why: str) -> None:
        """It tells only what it has seen."""


def version_of(path: str) -> tuple[int, ...]:
    """Its inode comes first."""
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns


def hdf5_digest(file: int) -> str:
    """Empty if the file is large."""
    if (size := os.fstat(file).st_size) > _LARGEST_COMPARED_BYTES:
        return ""
    hasher = hashlib.sha256(os.pread(file, head := _hdf5_start(file) or 0, 0))
    for start in range(head + _HDF5_HEAD_BYTES, size, _PIECE_BYTES):
        hasher.update(os.pread(file, _PIECE_BYTES, start))
    return hasher.hexdigest()


def is_hdf5(file: int) -> bool:
    return _hdf5_start(file) is not None


def _hdf5_start(file: int) -> int | None:
    """A block of the user's may come first, as in MATLAB's files."""
    starts = (0, 512, 1024, 2048, 4096)
    return next((at for at in starts if os.pread(file, len(HDF5_SIGNATURE), at) == HDF5_SIGNATURE), None)


def _before(path: str) -> Before:
    with contextlib.suppress(OSError):
        if os.path.isfile(path):
            with open(path, "rb") as file:
                return Before(version_of(path), hdf5_digest(file.fileno()) if is_hdf5(file.fileno()) else "")
    return Before()
