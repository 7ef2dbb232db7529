"""An item may not write over bytes that have changed since it read them. It is stopped before the write.

Under a lock from before the read they never have. A machine's workers take turns at the look and the write.
"""

import contextlib
import io
import os
import posix
import stat
import time
import zlib
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

from treefold._engine.core.position import NO_ITEM
from treefold._errors import ImpureFunction
from treefold._guards.checks import map_updates, rival_writers, writes
from treefold._guards.tracing.write_guard import cache_places
from treefold._libraries.cache_folders import cache_starts, is_in_a_cache
from treefold._python.contexts import around_users_code
from treefold._python.wrapped_calls import WrappedCall
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard, Task
from treefold._shipping.loading.other_files import unnoticed
from treefold._system.lifetimes import Lifetime
from treefold._system.turns import in_turn

_FRESH_S, _FRESH_BYTES = 2.0, 64 << 10
"""A file's time moves in steps, so a write that follows another closely may leave it as it was."""
_MOST_RUNS, _MOST_RUN_BYTES = 4, 64 << 20


class _Version(NamedTuple):
    stamp: tuple[int, int, int]
    checksum: int | None
    """Of its first bytes, if it was fresh."""

    @classmethod
    def of(cls, fd: int, *, is_fresh: bool) -> "_Version":
        status = os.fstat(fd)
        checksum = zlib.crc32(os.pread(fd, _FRESH_BYTES, 0)) if is_fresh else None
        return cls((status.st_ino, status.st_size, status.st_mtime_ns), checksum)


class WriteBacks(Guard):
    lifetime = Lifetime.TASK

    def __init__(self) -> None:
        self._task: Task | None = None
        self._pid, self._reader = os.getpid(), NO_ITEM
        self._read: dict[str, _Version] = {}
        """The files that the item `_reader` has opened to read, as they last were then."""
        self._refusal: ImpureFunction | None = None

    def install(self) -> None:
        map_updates.watch_maps(rival_writers.before_updating_a_map)
        for name in ("rename", "replace"):
            vars(os)[name] = vars(posix)[name] = _Renaming(getattr(os, name))

    @around_users_code
    def computing(self, task: Task) -> Iterator[None]:
        self._task = None if task.order.is_dry else task
        try:
            yield
        finally:
            self._task = None
        if self._refusal:  # fn has caught it.
            raise self._refusal

    def item(self) -> object:
        """What tells the running one from all others, or None."""
        if (task := self._task) and self._pid == os.getpid() and task.position[0] != NO_ITEM:
            return task.order.job, task.position[0]
        return None

    def after_opening(self, path: Any, file: Any) -> None:
        writes.guard.has_a_way_out |= file.writable() and file.readable()  # as for a map
        if isinstance(path, int) or not self._turn_to_the_item():
            return
        with contextlib.suppress(OSError):
            self._read.pop(path := _whole(path), None)
            if stat.S_ISREG((status := os.fstat(fd := file.fileno())).st_mode):
                if not file.writable():
                    is_fresh = time.time() - status.st_mtime < _FRESH_S and not path.startswith(("/proc/", "/sys/"))
                    self._read[path] = _Version.of(fd, is_fresh=is_fresh)
                elif type(buffer := getattr(file, "buffer", file)) is io.BufferedRandom and "r" in buffer.mode:
                    _Updates(buffer.raw, path)

    def replacing(self, path: Any) -> Check:
        """Around the call that empties it, or puts another file in its place."""
        if self._read and not isinstance(path, int) and self._turn_to_the_item():
            with contextlib.suppress(OSError, TypeError):  # The call will raise.
                if version := self._read.get(path := _whole(path)):
                    return self._replacing(path, version)
        return NO_CHECK

    @around_users_code
    def _replacing(self, path: str, version: _Version) -> Iterator[None]:
        with unnoticed():
            real = os.path.realpath(path)
        with in_turn("write", real):
            with unnoticed(), contextlib.suppress(OSError):
                if _has_changed(real, version):
                    self.refuse(real)
            self._read.pop(path, None)
            yield

    def refuse(self, real_path: str) -> None:
        """Unless its loss does not matter, or no other item can have made the change."""
        with unnoticed():
            is_a_cache = is_in_a_cache(real_path, (*cache_starts(*cache_places()),))
            is_own = self._task and real_path.startswith(f"{os.path.realpath(self._task.temp_folder)}/")
        if self._task and not (is_own or is_a_cache or self._task.ignored_files.matches(real_path)):
            self._refusal = ImpureFunction(
                f"an item was about to write over {real_path}, which has changed since the item read it, so it would "
                "undo that change. Return the values and write them after the job, hold a lock from before the read "
                "until the file is closed, or list it in ignore_files=. If the change is the item's own, read it again."
            )
            raise self._refusal

    def _turn_to_the_item(self) -> bool:
        if not (self._task and self.item()):
            return False
        if self._reader != self._task.position[0]:
            self._reader, self._read = self._task.position[0], {}
        return True


guard = WriteBacks()


def _whole(path: Any) -> str:
    return os.path.abspath(os.fsdecode(path))


def _has_changed(path: str, version: _Version) -> bool:
    with io.FileIO(path) as file:
        return _Version.of(file.fileno(), is_fresh=version.checksum is not None) != version


class _Renaming(WrappedCall):
    def __call__(self, src: Any, dst: Any, **folders: int | None) -> Any:
        with NO_CHECK if any(folders.values()) else guard.replacing(dst):
            return self.function(src, dst, **folders)


class _Updates:
    """Watches the raw file under a buffer, which closes it. Items may still each update their own bytes."""

    def __init__(self, raw: Any, path: str) -> None:
        self._raw, self._item = raw, guard.item()
        with unnoticed():
            self._path = os.path.realpath(path)
        self._runs: deque[tuple[int, bytearray]] = deque(maxlen=_MOST_RUNS)
        """What the item has read last and not written since, with where each begins."""
        vars(raw).update(readall=self._readall, readinto=self._readinto, write=self._write, truncate=self._truncate)

    def _readall(self) -> bytes:
        self._note(data := io.FileIO.readall(self._raw))
        return data

    def _readinto(self, buffer: Any) -> int | None:
        self._note(memoryview(buffer).cast("B")[: (count := io.FileIO.readinto(self._raw, buffer))])
        return count

    def _write(self, data: Any) -> int | None:
        with self._overwriting(start := self._raw.tell(), start + memoryview(data).nbytes):
            return io.FileIO.write(self._raw, data)

    def _truncate(self, size: int | None = None) -> int:
        with self._overwriting(self._raw.tell() if size is None else size, 1 << 63):
            return io.FileIO.truncate(self._raw, size)

    def _turn_to_the_item(self) -> None:
        if self._item != (item := guard.item()) or not item:
            self._item = item
            self._runs.clear()

    def _note(self, data: bytes | memoryview) -> None:
        self._turn_to_the_item()
        stop = self._raw.tell()
        self._take(start := stop - len(data), stop)
        if not (self._runs and self._runs[-1][0] + len(self._runs[-1][1]) == start):
            self._runs.append((start, bytearray()))
        run = self._runs[-1][1]
        run += data[: _MOST_RUN_BYTES - len(run)]

    def _take(self, start: int, stop: int) -> list[tuple[int, bytearray]]:
        """What it has read there, which it then forgets."""
        taken = []
        for first, run in [*self._runs]:
            if start < first + len(run) and first < stop and run:
                self._runs.remove((first, run))
                cut = max(start - first, 0)
                taken.append((first + cut, run[cut : stop - first]))
                head = run[:cut]
                del run[: stop - first]
                self._runs.extend(each for each in ((first, head), (stop, run)) if each[1])
        return taken

    @around_users_code
    def _overwriting(self, start: int, stop: int) -> Iterator[None]:
        self._turn_to_the_item()
        taken = self._take(start, stop)
        with in_turn("write", self._path) if taken else NO_CHECK:
            if any(os.pread(self._raw.fileno(), len(seen), at) != seen for at, seen in taken):
                vars(self._raw)["write"] = len  # The buffer tries again as it closes.
                guard.refuse(self._path)
                vars(self._raw)["write"] = self._write
            yield
