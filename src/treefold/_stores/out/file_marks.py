"""A file beside a target's, which says which part of it is unfinished, and is locked while that is being written.

The target's own file is never opened: a lock on it would clash with the user's, and closing it would drop theirs.
Where the user cannot write to its folder, the mark is an extended attribute of it, with no lock.
A call makes its mark before it looks for others, so of two at once at least one sees the other.
"""

import contextlib
import errno
import os
import secrets
import time
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from treefold._stores.out.locks import Lock, is_locked
from treefold._stores.out.regions import Region
from treefold._stores.out.target import MARK
from treefold._system import durable_files

_LONGEST_STEM = 200  # of a name's 255 bytes
_ATTRIBUTE = f"user.{MARK}-"
_FORBIDDEN = errno.EACCES, errno.EPERM, errno.EROFS, errno.EOPNOTSUPP
_MOST_PAUSE_S = 0.2


class Busy(ValueError):
    pass


class _Part(msgspec.Struct):
    file: str
    part: Region | str
    """Its bytes, or the name of a dataset."""


class _Beside(NamedTuple):
    path: str

    def write(self, data: bytes, lock: Lock | None = None) -> None:
        if lock:
            lock.take(self.path)
        with open(self.path, "ab") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        durable_files.sync_folder(os.path.dirname(self.path))

    def read(self) -> bytes:
        """Empty if it has gone."""
        with _ignoring(errno.ENOENT), open(self.path, "rb") as file:
            return file.read()
        return b""

    def remove(self) -> None:
        durable_files.remove(self.path)


class _Attribute(NamedTuple):
    path: str
    name: str

    def write(self, data: bytes, lock: Lock | None = None) -> None:
        os.setxattr(self.path, self.name, data)

    def read(self) -> bytes:
        with _ignoring(errno.ENODATA):
            return os.getxattr(self.path, self.name)
        return b""

    def remove(self) -> None:
        with _ignoring(errno.ENODATA):
            os.removexattr(self.path, self.name)


_Mark = _Beside | _Attribute


class FileMark:
    def __init__(self, file: str, part: Region | str, name: str, lock: Lock, *, is_needed: bool) -> None:
        """`name` is the target's, for errors. One that has a mark and a lock of its own can do without this."""
        self._is_needed = is_needed
        self._file, (self._folder, base) = file, os.path.split(file)
        self._stem = f"{os.fsdecode(os.fsencode(base)[:_LONGEST_STEM])}.{MARK}-"
        self._own, self._name, self._lock = _Part(ascii(base), part), name, lock
        self._mark: _Mark | None = None
        self._empty: list[_Beside] = []
        self._covered: list[_Mark] = []
        """Those of earlier calls whose whole part this one writes again."""

    def rivals(self) -> dict[_Mark, _Part]:
        """The marks that overlap this one. It raises if the call of one is known to be alive."""
        found = {}
        for mark in (each for each in self._all() if each != self._mark):
            with contextlib.suppress(msgspec.DecodeError):  # Its call has yet to look for this one.
                other, own = msgspec.json.decode(mark.read(), type=_Part), self._own.part
                if other.file == self._own.file and _overlap(own, other.part):
                    found[mark] = other
        for mark in found:
            if isinstance(mark, _Beside) and is_locked(mark.path):
                raise Busy(f"another call is writing to {self._name}, as {mark.path} shows")
        return {mark: part for mark, part in found.items() if mark.read()}  # Its call may just have finished.

    def check_has_a_place(self) -> None:
        """Before the job. A wrong yes only puts the refusal off, and a no is tried out."""
        is_sure = not self._is_needed or os.access(self._folder, os.W_OK, effective_ids=True)  # noqa: TID251
        if not is_sure and (trial := self._write(None)):
            trial.remove()

    def place(self) -> None:
        """It may be repeated."""
        self.withdraw()
        self._empty = [each for each in self._all() if isinstance(each, _Beside) and not each.read()]
        self._mark, own = self._write(self._own, self._lock), self._own.part
        for mark, other in self.rivals().items():
            if not (copy := self._write(other)):
                continue
            if isinstance(own, str) or isinstance(other.part, str) or own.covers(other.part):
                self._covered.append(copy)
            with _ignoring(*_FORBIDDEN):
                mark.remove()  # which tells its call, if that lives without a lock

    def check(self) -> None:
        if self._mark and not self._mark.read():
            self._mark = self._write(self._own)  # Its last write may have come after the other call's.
            raise self._lock.overtaken(f"another call has written to {self._name} at the same time")

    def finish(self) -> None:
        for mark in self._covered:
            mark.remove()
        for mark in self._empty:  # A kill may have left one empty. A live call would find it gone, and raise.
            with _ignoring(*_FORBIDDEN):
                if not (mark.read() or is_locked(mark.path)):
                    mark.remove()
        self.withdraw()

    def withdraw(self) -> None:
        if self._mark:
            self._mark.remove()
        self.let_go()

    def let_go(self) -> None:
        """The mark stays, for the next call to take over."""
        self._mark = None
        self._lock.release()

    def _write(self, part: _Part | None, lock: Lock | None = None) -> _Mark | None:
        token = secrets.token_hex(8)
        for mark in (
            _Beside(os.path.join(self._folder, self._stem + token)),
            _Attribute(self._file, _ATTRIBUTE + token),
        ):
            try:
                mark.write(msgspec.json.encode(part), lock)
            except BaseException as error:
                with contextlib.suppress(OSError):
                    mark.remove()
                # The target may need no room.
                if getattr(error, "errno", None) not in (*_FORBIDDEN, errno.ENOSPC, errno.EDQUOT):
                    raise
            else:
                return mark
        if self._is_needed:
            raise ValueError(
                f"{self._name} can be neither locked nor marked as unfinished, since {self._folder} is full or not "
                "yours to write to, and its file takes no extended attributes. Use a file in another folder, or assign "
                "the call's result yourself."
            )
        return None

    def _all(self) -> Iterator[_Mark]:
        with _ignoring(*_FORBIDDEN):
            names = os.listdir(self._folder)
            yield from (_Beside(os.path.join(self._folder, name)) for name in names if name.startswith(self._stem))
        with _ignoring(*_FORBIDDEN):
            names = os.listxattr(self._file)
            yield from (_Attribute(self._file, name) for name in names if name.startswith(_ATTRIBUTE))


class Turn(FileMark):
    """At a file whose library writes back the bytes around a dataset's, as netCDF-3 does.

    It needs a lock, which even an item keeps: a paused call would write its old blocks back as it woke.
    """

    def __init__(self, file: str, name: str) -> None:
        super().__init__(file, "any block", name, Lock(), is_needed=True)

    def check_has_a_place(self) -> None:
        try:
            if trial := self._write(None, self._lock):
                trial.remove()
        finally:
            self._lock.release()

    def pause(self) -> None:
        time.sleep(secrets.SystemRandom().uniform(0, _MOST_PAUSE_S))  # Both may have given way.

    def end(self) -> None:
        with contextlib.suppress(OSError):  # One that is left has no lock, and the next call removes it.
            self.finish()
        self.let_go()

    def take(self) -> bool:
        """False while another call has it."""
        with contextlib.suppress(Busy):
            self.rivals()
            self.place()
            return True
        self.withdraw()
        return False

    def _write(self, part: _Part | None, lock: Lock | None = None) -> _Mark | None:
        mark = super()._write(part, lock)
        if mark and (isinstance(mark, _Attribute) or self._lock.is_unsupported):
            mark.remove()
            raise ValueError(
                f"{self._name} is in a netCDF-3 file, where a call that writes another variable could undo the result. "
                f"That takes a lock, but {self._folder} is full, is not yours to write to or has no locks. Use a file "
                "in another folder, or netCDF-4, or assign the call's result yourself."
            )
        return mark


@contextlib.contextmanager
def _ignoring(*numbers: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in numbers:
            raise


def _overlap(one: Region | str, other: Region | str) -> bool:
    return one.overlaps(other) if isinstance(one, Region) and isinstance(other, Region) else one == other
