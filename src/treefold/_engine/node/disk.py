"""The files that a node spills to, and the proof that what they give back is what was put there.

Linux reports a failed write-back only to a sync. Without one, the pages later read as zeros.
"""

import errno
import os
import threading
import time
from collections.abc import Callable
from typing import IO

from blake3 import blake3

from treefold._engine.core.blocks import DIGEST_BYTES
from treefold._system.libc import start_write_back

PART_BYTES = 1 << 20  # each has a digest
WRITE_BYTES = 8 * PART_BYTES
TRUST_TIMES = 10  # what a check took; with one for every use, a large value might never be used in time
FULL_DISK = errno.ENOSPC, errno.EDQUOT
_FOLDER = "the folder for temporary files ($TMPDIR)"


class NoRoom(Exception):
    """The system has refused. It is no `OSError`, which a transfer would take for the network's."""


class BadReadBack(Exception):
    """A disk has not given back what it had accepted."""


def _refusal(error: OSError) -> NoRoom:
    is_full = error.errno in FULL_DISK
    what = f"so is {_FOLDER}" if is_full else f"it cannot write to the disk of {_FOLDER}"
    return NoRoom(f"its memory is full, and {what}: {error}")


class SpillFile:
    def __init__(self, file: IO[bytes]) -> None:
        self.file = file
        self.faults: list[OSError] = []
        self._syncing = threading.Lock()

    def reopened(self) -> IO[bytes]:
        """Without O_APPEND, which would take every write to its end."""
        return open(f"/proc/self/fd/{self.file.fileno()}", "r+b")

    def reserve(self, offset: int, nbytes: int) -> None:
        """A full disk is then an error, and not a SIGBUS."""
        try:
            try:
                os.posix_fallocate(self.file.fileno(), offset, nbytes)
            except OSError as error:
                if error.errno != errno.EBADF:
                    raise
                with self.reopened() as plain:  # Where the file system has no fallocate, glibc writes to each block.
                    os.posix_fallocate(plain.fileno(), offset, nbytes)
        except OSError as error:
            raise _refusal(error) from None

    def sync(self) -> None:
        """The kernel reports a fault once, and not whose pages it struck, so it is kept for all that were written."""
        with self._syncing:
            try:
                os.fdatasync(self.file.fileno())
            except OSError as error:
                self.faults.append(error.with_traceback(None))


class OnDisk:
    """One value's range. Its methods wait for the disk, so they are not for the node's loop."""

    def __init__(self, file: SpillFile, offset: int, nbytes: int) -> None:
        self._file, self._offset, self._nbytes = file, offset, nbytes
        self._earlier_faults, self._is_synced = len(file.faults), False
        self._digests, self._trusted_until = list[bytes](), 0.0
        self.parts = range(0, nbytes, PART_BYTES)
        """Where each begins."""

    def write(self, value: memoryview) -> None:
        """And seal it. The disk takes what is written while the next is. A mapping would cost a fault a page."""
        try:
            with self._file.reopened() as file:
                file.seek(self._offset)
                for start in range(0, self._nbytes, WRITE_BYTES):
                    nbytes = file.write(value[start : start + WRITE_BYTES])
                    file.flush()
                    self._digests += map(self._digest_at, range(start, start + nbytes, PART_BYTES))
                    start_write_back(file.fileno(), self._offset + start, nbytes)
        except OSError as error:
            raise _refusal(error) from None
        self._sync()

    def seal(self) -> None:
        """Call it once the value is written through its mapping, and before any other copy is dropped."""
        self._sync()
        self._digests, self._trusted_until = [*map(self._digest_at, self.parts)], 0.0

    def expect(self, digest: bytes) -> None:
        """For a value that is still being written. Its first check syncs it."""
        self.parts, self._digests, self._is_synced = range(0, self._nbytes, self._nbytes), [digest], False

    def check(self, on_headway: Callable[[], object] = lambda: None) -> None:
        """Call it before the value is used."""
        if (began := time.monotonic()) < self._trusted_until:
            return
        for number in range(len(self.parts)):
            self.check_part(number)
            on_headway()
        now = time.monotonic()
        self._trusted_until = now + TRUST_TIMES * (now - began)

    def check_part(self, number: int) -> None:
        if not self._is_synced:
            self._sync()
        if [self._digest_at(self.parts[number])] != self._digests[number : number + 1]:
            raise BadReadBack(f"the disk of {_FOLDER} gave back other bytes than were written to it")

    def _sync(self) -> None:
        self._file.sync()
        if faults := self._file.faults[self._earlier_faults :]:
            raise _refusal(faults[0])
        self._is_synced = True

    def _digest_at(self, start: int) -> bytes:
        """Through the mapping, a sector that cannot be read would kill the node."""
        try:
            part = os.pread(self._file.file.fileno(), min(self.parts.step, self._nbytes - start), self._offset + start)
        except OSError as error:
            raise BadReadBack(f"the disk of {_FOLDER} cannot be read: {error}") from None
        return blake3(part).digest(DIGEST_BYTES)
