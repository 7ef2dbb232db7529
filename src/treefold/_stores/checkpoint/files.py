"""One file of a checkpoint: its version, a checksum, a line of JSON and raw arrays. It appears whole or not at all."""

import errno
import io
import json
import os
import re
import stat
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._stores.places.bucket import Bucket
from treefold._system import durable_files
from treefold._values.arrays import ALIGNMENT, Array, aligned

Place = Path | Bucket
VERSION = 1
VALUES_VERSION = 4
"""A value has the lowest that has all its forms."""
FIRST_LINE = b"treefold checkpoint %d\n" % VERSION
_CHECKSUM_BYTES = 65
_LARGEST_INDEX_BYTES = 1 << 30  # Every job reads every index, and a stranger's may be sparse and endless.
_MODE = 0o644  # Only its owner can write to it, whatever the umask.


class Damaged(Exception):
    """A file is missing, torn or corrupt."""


class Unreadable(Damaged):
    """A file cannot be used now. It may be sound, so it is never removed."""


class Foreign(Unreadable):
    """Another account could have written a file."""


class NewerFormat(ValueError):
    """A later release has written to the folder."""


class Content:
    """What a file is to hold. It refers to the arrays, which must not change until it is written."""

    def __init__(self, data: Any, arrays: Sequence[Array] = (), version: int = VERSION) -> None:
        self._first_line = _first_line(version)
        self._pieces: list[Any] = [json.dumps(data, separators=(",", ":")).encode() + b"\n"]
        nbytes = len(FIRST_LINE) + _CHECKSUM_BYTES + len(self._pieces[0])
        for array in arrays:
            self._pieces += [bytes(aligned(nbytes) - nbytes), array.data]
            nbytes = aligned(nbytes) + array.nbytes
        hasher = blake3()
        for piece in self._pieces:
            hasher.update(piece)
        self.checksum = hasher.hexdigest()

    @property
    def pieces(self) -> list[Any]:
        return [self._first_line, f"{self.checksum}\n".encode(), *self._pieces]

    def write(self, path: Path, folder: int | None = None) -> None:
        """The name lasts through a power cut only once its folder is synced."""
        write_whole(path, self.pieces, folder)


def _first_line(version: int) -> bytes:
    return b"treefold checkpoint %d\n" % version


def open_plain(path: Path, flags: int, folder: int | None = None) -> int:
    """It follows no link and waits for no pipe. `folder` is a descriptor of the path's parent."""
    name = path if folder is None else path.name
    descriptor = os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, _MODE, dir_fd=folder)
    try:
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "it is no plain file")
        os.set_blocking(descriptor, True)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def reader(path: Path, folder: int | None = None) -> io.BufferedReader:
    return open(open_plain(path, os.O_RDONLY, folder), "rb")


def write_whole(path: Path, pieces: list[Any], folder: int | None = None) -> None:
    durable_files.write_whole(path if folder is None else path.name, pieces, folder, _MODE)


class Distant(io.RawIOBase):
    """A file of `nbytes` in an object store. `fetch(start, stop)` gives at least the first of those."""

    def __init__(self, nbytes: int, fetch: Callable[[int, int], memoryview]) -> None:
        self.nbytes, self._fetch, self._at = nbytes, fetch, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self.nbytes)[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        stop = min(self._at + len(buffer), self.nbytes)
        data = self._fetch(self._at, stop) if self._at < stop else b""
        buffer[: len(data)] = data
        self._at += len(data)
        return len(data)


def status_of(file: io.BufferedReader) -> tuple[int, bool]:
    """Its size, and whether no other user could have written it. In an object store, the store's rules decide that."""
    if isinstance(file.raw, Distant):
        return file.raw.nbytes, True
    status = os.fstat(file.fileno())
    return status.st_size, status.st_uid == os.geteuid() and not status.st_mode & (stat.S_IWGRP | stat.S_IWOTH)


class Loaded(NamedTuple):
    data: Any
    arrays: memoryview
    checksum: str
    is_ours: bool
    """Whether no other user could have written it."""


def check_version(line: bytes, path: Place) -> None:
    newest = VALUES_VERSION if path.name.endswith(".value") else VERSION
    if (found := re.fullmatch(rb"treefold checkpoint (\d+)\n", line)) and int(found[1]) > newest:
        raise NewerFormat(
            f"{path} is in checkpoint format {int(found[1])}, and this release of treefold knows only format "
            f"{newest}. Upgrade treefold, or use another folder."
        )


def failure(path: Place, error: OSError | MemoryError) -> Damaged:
    kind = Damaged if isinstance(error, FileNotFoundError) else Unreadable
    return kind(f"{path} cannot be read ({error.strerror if isinstance(error, OSError) else 'it is too large'})")


def read(file: io.BufferedReader, path: Place) -> Loaded:
    try:
        file.seek(0)
        check_version(first := file.readline(2 * len(FIRST_LINE)), path)
        checksum, (nbytes, is_ours) = file.read(_CHECKSUM_BYTES), status_of(file)
        if first not in map(_first_line, range(1, VALUES_VERSION + 1)) or not re.fullmatch(rb"[0-9a-f]+\n", checksum):
            raise Damaged(f"{path} is damaged")
        if nbytes > _LARGEST_INDEX_BYTES and path.name.endswith(".index"):
            raise MemoryError
        text = file.readline()
        room = np.empty((rest := max(nbytes - file.tell(), 0)) + 2 * ALIGNMENT, np.uint8)
        # The arrays are aligned in the file, and so must be in memory.
        start, padding = (file.tell() - room.ctypes.data) % ALIGNMENT, -file.tell() % ALIGNMENT
        body = room[start : start + rest].data
        body = body[: file.readinto(body)]
    except (OSError, MemoryError) as error:
        raise failure(path, error) from None
    actual = blake3(text, max_threads=blake3.AUTO if rest > 1 << 24 else 1).update(body).hexdigest()
    if checksum != f"{actual}\n".encode():
        raise Damaged(f"{path} is damaged")
    try:
        return Loaded(json.loads(text), body[padding:], actual, is_ours)
    except (ValueError, RecursionError):
        raise Damaged(f"{path} is damaged") from None
