"""Tells whether the files of a job's memory maps still hold what they did.

A backup's hard link or `chmod` moves a file's ctime, and so does a write that puts its mtime back.
A digest tells which.
"""

import contextlib
import functools
import os
import time
import weakref

from treefold._system.file_stamps import LATER_BYTES_PER_S, digest_at, stamp_at, stamp_of, with_any_ctime
from treefold._system.spared_locks import File, file_of
from treefold._system.threads import Threads
from treefold._system.waiting import Latch

AT_ONCE_BYTES = 256 << 20
"""A call digests so much as it starts. The rest may be terabytes, and is read slowly while the job runs."""
_MOST_DIGESTS, _MOST_TRIES = 4096, 4
_digests: dict[str, str] = {}
"""By stamp, so that calls in a loop read a file once."""


class FileVersions:
    def __init__(self) -> None:
        self.stamps: dict[bytes, str] = {}
        """By path, the latest under which each is known to be unchanged."""
        self._files: dict[bytes, File] = {}
        self._descriptors: dict[File, int] = {}
        """The process's, as of the last search. Each map has one of its own."""
        self._digested_bytes, self._is_over = 0, Latch()

    def add(self, path: bytes, status: os.stat_result) -> None:
        self._files[path], size = (status.st_dev, status.st_ino), status.st_size
        self.stamps[path] = stamp = stamp_of(status)
        if stamp in _digests:
            return
        if self._digested_bytes + size <= AT_ONCE_BYTES:
            self._digested_bytes += size
            _remember(stamp, digest_at(path, functools.partial(_has_stamp, stamp)))
        else:
            with contextlib.suppress(RuntimeError):  # No thread is to be had.
                self._reader.submit(_digest_slowly, path, stamp, self._is_over)

    def has_changed(self, path: bytes) -> bool:
        """Also if its ctime has moved before it was digested."""
        stamp = self.stamps[path]
        for _ in range(_MOST_TRIES):  # The ctime may move again meanwhile.
            # A path that is out of reach is no change, and the file itself can still be asked.
            if (now := stamp_at(way := path) or _stamp_through(way := self._way_to(self._files[path]))) == stamp:
                return False
            if not now or with_any_ctime(now) != with_any_ctime(stamp) or not (before := _digests.get(stamp)):
                return True
            if digest := digest_at(way, functools.partial(_has_stamp, now)):
                _remember(now, digest)
                self.stamps[path] = now if digest == before else stamp
                return digest != before
        return True

    def _way_to(self, file: File) -> bytes:
        if file not in self._descriptors or file_of(self._descriptors[file]) != file:
            descriptors = map(int, os.listdir("/proc/self/fd"))
            self._descriptors = {its: each for each in descriptors if (its := file_of(each))}
        return b"/proc/self/fd/%d" % self._descriptors.get(file, -1)

    @functools.cached_property
    def _reader(self) -> Threads:
        reader = Threads(1, "treefold-digest")
        weakref.finalize(self, self._is_over.set)
        weakref.finalize(self, reader.shutdown)
        return reader


def _stamp_through(link: bytes) -> str:
    try:
        return stamp_of(os.stat(link))
    except OSError:
        return ""


def _has_stamp(stamp: str, status: os.stat_result) -> bool:
    return stamp_of(status) == stamp


def _digest_slowly(path: bytes, stamp: str, is_over: Latch) -> None:
    def goes_on(read_bytes: int) -> bool:
        return not is_over.wait(began + read_bytes / LATER_BYTES_PER_S - time.monotonic())

    if not is_over.is_set:
        began = time.monotonic()
        _remember(stamp, digest_at(path, functools.partial(_has_stamp, stamp), goes_on))


def _remember(stamp: str, digest: str) -> None:
    if digest:
        _digests[stamp] = digest
        for old in [*_digests][:-_MOST_DIGESTS]:
            _digests.pop(old, None)
