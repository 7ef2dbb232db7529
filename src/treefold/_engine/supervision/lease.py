"""A worker's lease: an item changes a file that holds data only while no other node can have been given that item.

A repeat also keeps a copy of what it empties, which is put back if it fails. The node writes the lease's terms into the
worker's position. The worker obeys them in Python's own calls, and its tracer in those of compiled code and programs.
"""

import contextlib
import io
import os
import stat
import time
from collections.abc import Callable, Collection

from treefold._engine.core.position import AT_THE_FENCE, HAS_COPIES, IS_A_REPEAT, LEASE, NO_ITEM, TASK
from treefold._engine.core.timings import PATIENCE_S
from treefold._system.births import birth_of
from treefold._system.durable_files import STAGING

POLL_S, _RENEWAL_S = 0.01, 3.0
UNDO = ".undo"
"""Follows the name of a worker's temporary folder in those of the files that say what to undo if its task fails."""
_UPDATED = ".updated"
"""Ends the name of the copy of a file that the repeat had read."""
_Opener = Callable[[bytes], contextlib.AbstractContextManager[int]]
_BLOCK_BYTES, _STILL_WAITING_NS = 1 << 20, 250_000_000


def now_ns() -> int:
    """Unlike the monotonic clock, this one runs on while the machine is suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def _identity_of(path: str) -> tuple[int, int]:
    return (status := os.stat(path)).st_dev, status.st_ino


class Lease:
    def __init__(self, position: memoryview, folder: str, opened: _Opener) -> None:
        """`folder` is the worker's temporary one. A worker opens files in its own way, which keeps its locks."""
        self.position, self._list, self._opened = position, folder + UNDO, opened
        self._temporary = os.path.realpath(os.path.dirname(folder)) + "/"
        self._attempt, self._seen, self._read = (0, NO_ITEM), set[str](), set[tuple[int, int]]()

    @property
    def left_s(self) -> float:
        return max(self.position[LEASE] - now_ns(), 0) / 1e9

    @property
    def is_in_an_item(self) -> bool:
        return bool(self.position[TASK] and self.position[0] != NO_ITEM)

    def has_to_wait(self) -> bool:
        """If so, the node is told that the worker does."""
        if has_to := self.is_in_an_item and not self.left_s:
            self.position[AT_THE_FENCE] = now_ns() + _STILL_WAITING_NS
        return has_to

    def status_of(self, path: str) -> os.stat_result | None:
        """None unless it is a file that another attempt could write too."""
        with contextlib.suppress(OSError, ValueError):
            is_own = (real := os.path.realpath(path)).startswith((self._temporary, "/memfd:", "/proc/", "/sys/"))
            if not (is_own or STAGING in real) and stat.S_ISREG((status := os.stat(path)).st_mode) and status.st_nlink:
                return status
        return None

    def allows(self, path: str, *, is_emptying: bool) -> bool:
        """Whether the file may be changed now. If not, ask again after `POLL_S`."""
        needs_a_copy = is_emptying and self.position[IS_A_REPEAT]
        if not self.is_in_an_item or (self.left_s and not needs_a_copy):
            return True
        if (holds_data := bool((status := self.status_of(path)) and status.st_size)) and self.has_to_wait():
            return False
        if needs_a_copy and self._is_news(path := os.path.realpath(path)) and holds_data:
            with contextlib.suppress(OSError):  # If it then fails, the item is mapped once more.
                self._keep(path)
        return not (holds_data and self.has_to_wait())

    def allows_an_append(self, path: str) -> bool:
        """To an open file. A later attempt that starts by removing it has not done so yet, unless the file is new.

        The first attempt may have had nothing to remove, so its own calls do not tell its file from a shared log.
        """
        if self.left_s or not (status := self.status_of(path)):
            return True
        age_s = time.time() - (birth_of(path) or status.st_ctime)
        # Counting from the lease's start, and not its end, leaves room for a file server's clock that is behind.
        alone_at = max(self.position[TASK], self.position[LEASE] - PATIENCE_S * 1e9)
        return age_s * 1e9 > now_ns() - alone_at or not self.has_to_wait()

    def allows_a_lock(self, path: str) -> bool:
        """An exclusive one, on a lock's empty file. If its holder then had to wait, so would all other nodes' items."""
        return bool(self.left_s or not (status := self.status_of(path)) or status.st_size or not self.has_to_wait())

    def note_a_read(self, path: str) -> None:
        """A file that a repeat reads before it empties it may be one that items take turns to update."""
        if self.position[IS_A_REPEAT] and self.is_in_an_item:
            self._turn_to_the_attempt()
            with contextlib.suppress(OSError, ValueError):
                self._read.add(_identity_of(path))

    def _turn_to_the_attempt(self) -> None:
        if self._attempt != (attempt := (self.position[TASK], self.position[0])):
            self._attempt, self._seen, self._read = attempt, set(), set()

    def _is_news(self, path: str) -> bool:
        """What an attempt has written itself is not worth a copy."""
        self._turn_to_the_attempt()
        is_news = path not in self._seen
        self._seen.add(path)
        return is_news

    def _keep(self, path: str) -> None:
        self.position[HAS_COPIES], copy = True, f"{self._list}.{os.urandom(4).hex()}"
        copy += _UPDATED * (_identity_of(path) in self._read)
        with io.FileIO(self._list, "a") as listing:
            listing.write(os.fsencode(f"{self.position[0] - 1}\0{copy}\0{path}\0"))
        self._copy(path, f"{copy}~", os.O_CREAT)
        os.rename(f"{copy}~", copy)

    def settle(self, failed: Collection[int]) -> set[int]:
        """Puts back what those items have left shorter than they found it. Gives those whose files still differ."""
        spoilt = set()
        with contextlib.suppress(FileNotFoundError):
            with io.FileIO(self._list) as listing:
                words = iter(os.fsdecode(listing.read()).split("\0"))
            for item, copy, path in zip(words, words, words, strict=False):
                if int(item) in failed and not self._put_back(copy, path):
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
