"""Opens the user's files without dropping the user's locks.

Closing any descriptor of a file releases all of the process's `fcntl` locks on it, and SQLite's are of that kind. So
ours stays open, and serves again, while the process has another through which it has locked the file or may write it.
"""

import contextlib
import os
import stat
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from treefold._system.libc import refresh_status
from treefold._system.waiting import renew_after_fork

_LOOK_AGAIN_S, _DESCRIPTORS_A_CLOSE = 0.1, 128
File = tuple[int, int]


class _Spared:
    def __init__(self) -> None:
        self._lock, self._idle = threading.RLock(), dict[int, File]()
        self._closer: threading.Thread | None = None
        self._unchecked = self._most_unchecked = 0
        """A check goes through all of the process's descriptors. So if those are many, one serves several of ours."""
        self.has_a_closer = True

    def take(self, path: bytes) -> int | None:
        file = file_of(path) if self._idle else None
        with self._lock:
            for fd in [fd for fd, its in self._idle.items() if its == file == file_of(fd)]:
                del self._idle[fd]
                return fd
        return None

    def close_when_harmless(self, fd: int) -> None:
        if not ((file := file_of(fd)) and (self._most_unchecked or self._may_be_locked({file}, fd))):
            os.close(fd)
            return
        with self._lock:
            self._idle[fd], self._unchecked = file, self._unchecked + 1
            if 0 < self._most_unchecked <= self._unchecked:
                self.close_the_harmless()
            if self._idle and self.has_a_closer and not (self._closer and self._closer.is_alive()):
                self._closer = threading.Thread(target=self._keep_closing, name="treefold-locks", daemon=True)
                self._closer.start()

    def close_the_harmless(self) -> None:
        with self._lock:
            locked = self._may_be_locked({*self._idle.values()}) if self._idle else set()
            for fd in [fd for fd, file in self._idle.items() if file not in locked]:
                if self._idle.pop(fd) == file_of(fd):  # The user's code may have closed it.
                    os.close(fd)

    def _may_be_locked(self, files: set[File], own: int = -1) -> set[File]:
        """Another thread may take a lock at any moment, so a descriptor that can write is enough."""
        try:
            descriptors = {*map(int, os.listdir("/proc/self/fd"))} - {own}
        except FileNotFoundError:  # off Linux
            return set()
        except OSError:
            return files
        self._unchecked, self._most_unchecked = 0, len(descriptors) // _DESCRIPTORS_A_CLOSE
        return {file for fd in descriptors if (file := file_of(fd)) and file in files and _writes_or_locks(fd)}

    def _keep_closing(self) -> None:
        while self._closer is threading.current_thread():
            time.sleep(_LOOK_AGAIN_S)
            with self._lock:
                self.close_the_harmless()
                if not self._idle:
                    self._closer = None


_spared = _Spared()
renew_after_fork(_spared, "_lock")
close_the_harmless = _spared.close_the_harmless


def close_only_when_told() -> None:
    """For a worker, where a thread that kept looking would make an item that hangs seem busy."""
    _spared.has_a_closer = False


@contextlib.contextmanager
def opened(path: bytes) -> Iterator[int]:
    """For reading, from its start."""
    if (descriptor := _spared.take(path)) is None:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)  # on this machine the path may be a pipe's
    else:
        os.lseek(descriptor, 0, os.SEEK_SET)
        refresh_status(descriptor)
    try:
        yield descriptor
    finally:
        _spared.close_when_harmless(descriptor)


def file_of(name: int | bytes) -> File | None:
    """Only of a regular file."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(name)).st_mode):
            return status.st_dev, status.st_ino
    return None


def _writes_or_locks(fd: int) -> bool:
    try:
        facts = Path(f"/proc/self/fdinfo/{fd}").read_bytes().split()
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return b"POSIX" in facts or int(facts[3], 8) & os.O_ACCMODE != os.O_RDONLY
