"""Locks that show other processes that a call is alive. They end with the process, whatever it has forked."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator

from treefold._errors import JobError

_TURN_S = 2.0
_held: set[int] = set()


class Lock:
    def __init__(self) -> None:
        self._descriptors: list[int] = []
        self.is_in_an_item = False
        self.is_unsupported = False
        """Whether the file system has turned out to have no locks."""

    def take(self, path: str) -> None:
        """Makes the file. An item keeps no lock, since its attempt may be paused while the next runs."""
        if not self.is_in_an_item:
            self._descriptors.append(descriptor := os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666))
            _held.add(descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:  # If another call is just trying it, that will fence this one.
                self.is_unsupported = not isinstance(error, BlockingIOError)

    def overtaken(self, message: str) -> Exception:
        """An item may have been overtaken by its own repeat, so it gets an error that has it mapped again."""
        return FileNotFoundError(message) if self.is_in_an_item else JobError(message)

    def release(self) -> None:
        while self._descriptors:
            _held.discard(descriptor := self._descriptors.pop())
            _close(descriptor)


def is_locked(path: str) -> bool:
    """False also if it is hidden from this account. Whoever gets that answer must fence its call."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return False
    try:
        return not _flock(descriptor, fcntl.LOCK_SH)
    finally:
        _close(descriptor)


@contextlib.contextmanager
def taking_a_turn(folder: str) -> Iterator[None]:
    """It soon goes on without, since the holder may be paused, or be the user."""
    descriptor, ends_at = os.open(folder, os.O_RDONLY), time.monotonic() + _TURN_S
    try:
        while not _flock(descriptor, fcntl.LOCK_EX) and time.monotonic() < ends_at:
            time.sleep(0.002)
        yield
    finally:
        _close(descriptor)


def _flock(descriptor: int, how: int) -> bool:
    try:
        fcntl.flock(descriptor, how | fcntl.LOCK_NB)
    except OSError as error:  # Where a file system has no locks, the later call wins, and fences the earlier.
        return not isinstance(error, BlockingIOError)
    return True


def _close(descriptor: int) -> None:
    _flock(descriptor, fcntl.LOCK_UN)  # or a child that C code has forked would keep it
    os.close(descriptor)


def _let_go_in_child() -> None:
    while _held:
        os.close(_held.pop())


os.register_at_fork(after_in_child=_let_go_in_child)
