"""A file beside a target's, which says which part of it is unfinished, and is locked while that is being written.

The target's own file is never opened: a lock on it would clash with the user's, and closing it would drop theirs.
A call makes its mark before it looks for others, so of two at once at least one sees the other.
"""

import contextlib
import errno
import os
import secrets

import msgspec

from treefold._storage.locks import Lock, is_locked
from treefold._storage.regions import Region
from treefold._storage.target import MARK
from treefold._system import durable_files

_LONGEST_STEM = 200  # of a name's 255 bytes


class _Part(msgspec.Struct):
    file: str
    part: Region | str
    """Its bytes, or the name of a dataset."""


class FileMark:
    def __init__(self, file: str, part: Region | str, name: str, lock: Lock) -> None:
        """`name` is the target's, for errors."""
        self._folder, base = os.path.split(file)
        self._stem = f"{os.fsdecode(os.fsencode(base)[:_LONGEST_STEM])}.{MARK}-"
        self._own, self._name, self._lock = _Part(ascii(base), part), name, lock
        self._path = ""
        self._covered: list[str] = []
        """The marks of earlier calls whose whole part this one writes again."""

    def rivals(self) -> dict[str, bool]:
        """The marks that overlap this one, and whether it covers each. It raises if the call of one is alive."""
        found, own = {}, self._own.part
        for path, other in self._others().items():
            if own.overlaps(other) if isinstance(own, Region) and isinstance(other, Region) else own == other:
                with contextlib.suppress(FileNotFoundError):
                    if is_locked(path):
                        raise ValueError(f"another call is writing to {self._name}, as {path} shows")
                found[path] = isinstance(own, str) or isinstance(other, str) or own.covers(other)
        return found

    def place(self) -> None:
        """It may be repeated."""
        self.withdraw()
        try:
            self._write()
        except OSError as error:
            if error.errno not in (errno.EACCES, errno.EPERM, errno.EROFS):
                raise
            self._path = ""  # The user may write to the file, but not to its folder.
        for path, is_covered in self.rivals().items():
            with contextlib.suppress(FileNotFoundError, PermissionError):
                os.rename(path, renamed := self._new_path())  # which tells its call, if that lives without a lock
                self._covered += [renamed] * is_covered
        if self._path:
            durable_files.sync_and_close(os.open(self._path, os.O_RDONLY))
            with contextlib.suppress(PermissionError):
                durable_files.sync_folder(self._folder)

    def check(self) -> None:
        if self._path and not durable_files.exists(self._path):
            self._write()  # Its last write may have come after the other call's.
            raise self._lock.overtaken(f"another call has written to {self._name} at the same time")

    def finish(self) -> None:
        for path in self._covered:
            durable_files.remove(path)
        self.withdraw()

    def withdraw(self) -> None:
        if self._path:
            durable_files.remove(self._path)
        self.let_go()

    def let_go(self) -> None:
        """The mark stays, for the next call to take over."""
        self._path = ""
        self._lock.release()

    def _new_path(self) -> str:
        return os.path.join(self._folder, self._stem + secrets.token_hex(8))

    def _write(self) -> None:
        self._path = self._new_path()
        with open(self._path, "xb") as file:
            self._lock.take(self._path, os.O_RDWR)
            file.write(msgspec.json.encode(self._own))

    def _others(self) -> dict[str, Region | str]:
        """One that is still empty is that of a call which has yet to look for this one."""
        found, names = {}, []
        with contextlib.suppress(PermissionError):
            names = [name for name in os.listdir(self._folder) if name.startswith(self._stem)]
        for path in {os.path.join(self._folder, name) for name in names} - {self._path}:
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError), open(path, "rb") as file:
                if (other := msgspec.json.decode(file.read(), type=_Part)).file == self._own.file:
                    found[path] = other.part
        return found
