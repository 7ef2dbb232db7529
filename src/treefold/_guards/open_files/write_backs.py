"""An item may not write over bytes that have changed since it read them. It is stopped before the write."""

import contextlib
import io
import os
from typing import Any

from treefold._guards.checks.looks import Looks
from treefold._guards.checks.rival_writers import RivalWriters

_MOST_KEPT_BYTES = 64 << 20
_read: dict[tuple[int, int], tuple[object, int, int]] = {}
"""By device and inode: who has last opened it to read, and its size and time then."""


def _item() -> object:
    return (rivals := RivalWriters.current) and (id(rivals), rivals._position[0])


def _refuse(path: Any) -> None:
    if (rivals := RivalWriters.current) and not rivals._manifest.ignored_files.matches(
        os.path.abspath(os.fsdecode(path))
    ):
        rivals._refuse(f"another item has changed {path} since this one read it. Hold a lock from before the read.")


def after_opening(path: Any, fd: int, *, only_reads: bool) -> None:
    status = os.fstat(fd)
    if len(_read) > 1000:
        _read.clear()
    _read[status.st_dev, status.st_ino] = only_reads and _item(), status.st_size, status.st_mtime_ns


def before_emptying(path: Any) -> None:
    with contextlib.suppress(OSError), Looks.unnoticed():
        if _read and not isinstance(path, int):
            item, *stamp = _read.get(((status := os.stat(path)).st_dev, status.st_ino), [None])
            if item and item == _item() and stamp != [status.st_size, status.st_mtime_ns]:
                _refuse(path)


class Updated(io.FileIO):
    _start, _seen = 0, b""

    def _note(self, data: bytes) -> None:
        start = self.tell() - len(data)
        goes_on = start == self._start + len(self._seen) and len(self._seen) < _MOST_KEPT_BYTES
        self._start, self._seen = (self._start, self._seen + data) if goes_on else (start, data)

    def readall(self) -> bytes:
        self._note(data := super().readall())
        return data

    def readinto(self, buffer: Any) -> Any:
        self._note(bytes(memoryview(buffer).cast("B")[: (count := super().readinto(buffer))]))
        return count

    def write(self, data: Any) -> Any:
        start, stop = (
            max(at := self.tell(), self._start),
            min(at + memoryview(data).nbytes, self._start + len(self._seen)),
        )
        if start < stop:
            seen, self._seen = self._seen[start - self._start : stop - self._start], b""
            if os.pread(self.fileno(), stop - start, start) != seen:
                _refuse(self.name)
        return super().write(data)
