"""A worker's lease: a map changes a file only while no other node can have been given its items.

A repeat also keeps a copy of what it empties, which is put back if it fails. The node writes the lease's terms into the
worker's position. The worker obeys them in Python's own calls, and its tracer in those of compiled code and programs.
"""

import contextlib
import errno
import fcntl
import functools
import io
import os
import stat
import time
from collections.abc import Callable, Collection

from treefold._engine.core.position import (
    AT_THE_FENCE,
    HAS_COPIES,
    IS_A_REBUILD,
    IS_A_REPEAT,
    LEASE,
    LOST_ITS_MAPS,
    NO_ITEM,
    ONLY_TO_FINISH,
    TASK,
)
from treefold._libraries.cache_folders import VARIABLES, cache_starts, is_in_a_cache
from treefold._system.durable_files import STAGING
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.memory_maps import MemoryMap, memory_maps

POLL_S, _RENEWAL_S = 0.01, 3.0
UNDO = ".undo"
"""Follows the name of a worker's temporary folder in those of the files that say what to undo if its task fails."""
_UPDATED = ".updated"
"""Ends the name of the copy of a file that the repeat had read."""
_UNFINISHED, _HDF5 = ".unfinished", b"\x89HDF\r\n"
_Opener = Callable[[bytes], contextlib.AbstractContextManager[int]]
_BLOCK_BYTES, _STILL_WAITING_NS = 1 << 20, 250_000_000


def now_ns() -> int:
    """Unlike the monotonic clock, this one runs on while the machine is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def _identity_of(path: str) -> tuple[int, int]:
    return (status := os.stat(path)).st_dev, status.st_ino


class NotAllowed(OSError):
    """The call that would make the change has to fail."""


class Lease:
    def __init__(self, position: memoryview, folder: str, opened: _Opener) -> None:
        """`folder` is the worker's temporary one. A worker opens files in its own way, which keeps its locks."""
        self.position, self._list, self._opened = position, folder + UNDO, opened
        self._temporary = os.path.dirname(folder)
        self._attempt, self._seen, self._read = (0, NO_ITEM), set[str](), set[tuple[int, int]]()
        self._kept: set[str] = set()

    @property
    def left_s(self) -> float:
        return max(self.position[LEASE] - now_ns(), 0) / 1e9

    @property
    def is_in_an_item(self) -> bool:
        return bool(self.position[TASK] and (self.position[0] != NO_ITEM or self.position[IS_A_REBUILD]))

    @property
    def is_a_repeat(self) -> bool:
        return bool(self.position[IS_A_REPEAT] or self.position[IS_A_REBUILD]) and self.is_in_an_item

    @property
    def is_lacking(self) -> bool:
        """Also between a task's items, when their buffers are flushed and live values are built."""
        return bool(self.position[TASK] and not self.left_s)

    @functools.cached_property
    def _free_starts(self) -> tuple[str, ...]:
        variables = {it: os.fsdecode(path) for it in VARIABLES if (path := VARIABLES_AT_START.get(it.encode()))}
        caches = cache_starts(variables, [os.path.dirname(self._temporary)])
        return f"{os.path.realpath(self._temporary)}/", "/memfd:", "/proc/", "/sys/", *caches

    def is_shared(self, real_path: str) -> bool:
        """Whether another attempt or the script could see a change there, even if nothing is there yet."""
        if not real_path.startswith("/") or STAGING in real_path or is_in_a_cache(real_path, self._free_starts):
            return False
        try:
            return stat.S_IFMT(os.lstat(real_path).st_mode) not in (stat.S_IFCHR, stat.S_IFIFO, stat.S_IFSOCK)
        except (OSError, ValueError):
            return not real_path.endswith(" (deleted)")

    def allows(self, real_path: str, *, is_emptying: bool = False) -> bool:
        """Whether it may be changed now. If not, ask again after `POLL_S`. It may raise `NotAllowed`."""
        needs_a_copy = is_emptying and self.is_a_repeat
        if not (needs_a_copy or self.is_lacking) or not self.is_shared(real_path):
            return True
        if needs_a_copy and self.left_s:
            self._keep(real_path)
        elif needs_a_copy and self.position[LEASE] != ONLY_TO_FINISH:  # A lease that comes now must not skip the copy.
            return self._waits()
        if self.position[LEASE] == ONLY_TO_FINISH:  # To wait would lose what finished items have left in its buffers.
            if self.is_in_an_item and not self.is_unfinished(real_path):
                raise NotAllowed(errno.EACCES, "this attempt has been stopped, and may not change", real_path)
            return True
        return not self.is_lacking or self._waits()

    def shared_maps(self, process: int) -> list[MemoryMap]:
        return [
            it for it in memory_maps(only_shared=True, process=process) if it.is_writable and self.is_shared(it.path)
        ]

    def take_lost_maps(self, process: int) -> list[MemoryMap]:
        """Those of a stopped item, which are to be made private. No store can be made to fail."""
        if maps := [each for each in self.shared_maps(process) if not self.is_unfinished(each.path)]:
            self.position[LOST_ITS_MAPS] = self.position[0]
        return maps

    def _waits(self) -> bool:
        self.position[AT_THE_FENCE] = now_ns() + _STILL_WAITING_NS
        return False

    def renew_the_inode(self, real_path: str) -> None:
        """Before a repeat's open empties it. A silent attempt may have HDF5's lock, which guards only that file.

        A live value may have a map of it. Any other lock may guard more, and has to stay the same for all.
        """
        if not (self.is_a_repeat and self.left_s and real_path in self._kept):
            return
        self._kept.remove(real_path)
        with contextlib.suppress(OSError), io.FileIO(real_path, "r+") as old:
            if old.read(len(_HDF5)) != _HDF5:
                if not self.position[IS_A_REBUILD]:
                    return
                fcntl.flock(old, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.lockf(old, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if (status := os.fstat(old.fileno())).st_nlink == 1:
                os.unlink(real_path)
                with io.FileIO(real_path, "x") as new:
                    os.fchmod(new.fileno(), stat.S_IMODE(status.st_mode))
                    os.fchown(new.fileno(), status.st_uid, status.st_gid)

    def note_unfinished(self, real_paths: Collection[str]) -> None:
        """Before a task. A database's journals go with it."""
        with contextlib.suppress(OSError), io.FileIO(self._list + _UNFINISHED, "w") as listing:
            listing.write(os.fsencode("\0".join(real_paths)))

    def is_unfinished(self, real_path: str) -> bool:
        with contextlib.suppress(OSError), io.FileIO(self._list + _UNFINISHED) as listing:
            paths = filter(None, os.fsdecode(listing.read()).split("\0"))
            return not {real_path, real_path.rpartition("-")[0]}.isdisjoint(paths)
        return False

    def note_a_read(self, path: str) -> None:
        """A file that a repeat reads before it empties it may be one that items take turns to update."""
        if self.is_a_repeat:
            self._turn_to_the_attempt()
            with contextlib.suppress(OSError, ValueError):
                self._read.add(_identity_of(path))

    def _turn_to_the_attempt(self) -> None:
        if self._attempt != (attempt := (self.position[TASK], self.position[0])):
            self._attempt, self._seen, self._read = attempt, set(), set()

    def _keep(self, path: str) -> None:
        """What an attempt has written itself is not worth a copy."""
        self._turn_to_the_attempt()
        for start in (self._list, f"{os.path.dirname(path)}/{STAGING}{UNDO}") if path not in self._seen else ():
            try:
                self._keep_as(f"{start}.{os.urandom(4).hex()}", path)
                break
            except OSError as error:  # It may be larger than the room in the temporary folder.
                if start != self._list and os.path.lexists(path):
                    why = f"{error.strerror}: a second attempt has no room for its copy, and so leaves"
                    raise NotAllowed(error.errno, why, path) from None
        self._seen.add(path)

    def _keep_as(self, copy: str, path: str) -> None:
        if stat.S_ISREG((status := os.lstat(path)).st_mode) and status.st_size:
            self.position[HAS_COPIES] = True
            copy += _UPDATED * (_identity_of(path) in self._read)
            try:
                with io.BufferedWriter(io.FileIO(self._list, "a")) as listing:
                    listing.write(os.fsencode(f"{self.position[0] - 1}\0{copy}\0{path}\0"))
                self._copy(path, f"{copy}~", os.O_CREAT)
                os.rename(f"{copy}~", copy)
            finally:
                with contextlib.suppress(OSError):
                    os.unlink(f"{copy}~")
            self._kept.add(path)

    def settle(self, failed: Collection[int]) -> set[int]:
        """Puts back what those items have left shorter than they found it. Gives those whose files still differ."""
        spoilt = set()
        with contextlib.suppress(FileNotFoundError):
            with io.FileIO(self._list) as listing:
                words = iter(os.fsdecode(listing.read()).split("\0"))
            for item, copy, path in zip(words, words, words, strict=False):
                if int(item) in failed and os.path.exists(copy) and not self._put_back(copy, path):
                    spoilt.add(int(item))
                for each in (copy, f"{copy}~"):
                    with contextlib.suppress(OSError):
                        os.unlink(each)
            os.unlink(self._list)
        return spoilt

    def _is_renewed_soon(self) -> bool:
        """Load alone can make it lapse for a moment."""
        until = time.monotonic() + _RENEWAL_S
        while not self.left_s and time.monotonic() < until:
            time.sleep(POLL_S)
        return bool(self.left_s)

    def _put_back(self, copy: str, path: str) -> bool:
        """Not over what may be other items' updates. Without a lease, any file may have another attempt's."""
        with contextlib.suppress(OSError):
            is_cut = os.path.getsize(path) < (1 if copy.endswith(_UPDATED) else os.path.getsize(copy))
            if is_cut and self._is_renewed_soon():
                self._copy(copy, path, 0)
                return True
            with self._opened(os.fsencode(copy)) as kept, self._opened(os.fsencode(path)) as left:
                while (block := os.read(kept, _BLOCK_BYTES)) == os.read(left, _BLOCK_BYTES):
                    if not block:
                        return True
        return False

    def _copy(self, source: str, target: str, flags: int) -> None:
        """It does not empty the target first."""
        with (
            self._opened(os.fsencode(source)) as reader,
            io.BufferedWriter(io.FileIO(os.open(target, os.O_WRONLY | flags, 0o600), "w")) as writer,
        ):
            while block := os.read(reader, _BLOCK_BYTES):
                writer.write(block)
