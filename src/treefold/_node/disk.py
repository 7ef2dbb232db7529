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

from .._core.blocks import DIGEST_BYTES

READ_BYTES = 1 << 20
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

    def reserve(self, offset: int, nbytes: int) -> None:
        """A full disk is then an error, and not a SIGBUS."""
        try:
            try:
                os.posix_fallocate(self.file.fileno(), offset, nbytes)
            except OSError as error:
                if error.errno != errno.EBADF:
                    raise
                # Where the file system has no fallocate, glibc writes to each block, which O_APPEND rules out.
                with open(f"/proc/self/fd/{self.file.fileno()}", "r+b") as plain:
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
        self._digest, self._trusted_until = b"", 0.0

    def seal(self) -> None:
        """Call it once the value is written, and before any other copy is dropped."""
        self._sync()
        self._digest, self._trusted_until = self._read(lambda: None), 0.0

    def expect(self, digest: bytes) -> None:
        """For a value that is still being written. Its first check syncs it."""
        self._digest, self._is_synced = digest, False

    def check(self, on_headway: Callable[[], object] = lambda: None) -> None:
        """Call it before the value is used."""
        if (began := time.monotonic()) < self._trusted_until:
            return
        if not self._is_synced:
            self._sync()
        if self._read(on_headway) != self._digest:
            raise BadReadBack(f"the disk of {_FOLDER} gave back other bytes than were written to it")
        now = time.monotonic()
        self._trusted_until = now + TRUST_TIMES * (now - began)

    def _sync(self) -> None:
        self._file.sync()
        if faults := self._file.faults[self._earlier_faults :]:
            raise _refusal(faults[0])
        self._is_synced = True

    def _read(self, on_headway: Callable[[], object]) -> bytes:
        """Through the mapping, a sector that cannot be read would kill the node."""
        hasher, stop = blake3(), self._offset + self._nbytes
        for start in range(self._offset, stop, READ_BYTES):
            try:
                hasher.update(os.pread(self._file.file.fileno(), min(READ_BYTES, stop - start), start))
            except OSError as error:
                raise BadReadBack(f"the disk of {_FOLDER} cannot be read: {error}") from None
            on_headway()
        return hasher.digest(DIGEST_BYTES)
