"""The files that a submitted script has made where nothing was. One stays its own while nobody else writes to it.

Each has a *mark*: its state as the script last closed it, or one of the three below.
"""

import contextlib
import ctypes
import os
import stat
from collections import defaultdict
from collections.abc import Callable

from treefold._guards.tracing.system_calls import path_of
from treefold._runs.hiding import state_of

_OPEN, _EMPTY, _NOT_OURS = "open", "0", ""


class OwnFiles:
    def __init__(self, note: Callable[[str, str], None]) -> None:
        """`note` keeps a mark for later attempts."""
        self._keep = note
        self._marks: dict[str, str] = {}
        self._versions = defaultdict[tuple[str, str], set[str]](set)
        """The states with which each earlier attempt has closed each."""
        self._rewritten: set[str] = set()
        self._stored: list[str] = []
        self._writers: dict[str, int] = {}
        """The thread that has opened each to write, other than by appending."""

    def recall(self, attempt: str, marks: dict[bytes, str]) -> None:
        for path, mark in zip(map(os.fsdecode, marks), marks.values(), strict=True):
            self._marks[path] = mark
            (versions := self._versions[attempt, path]).update({mark} - {_OPEN, _EMPTY, _NOT_OURS})
            self._rewritten.update([path] * (len(versions) > 1))

    def intact(self) -> list[str]:
        return [*filter(self.is_intact, self._marks)]

    def is_intact(self, path: str) -> bool:
        mark = self._marks.get(path)
        return bool(mark and (now := _mark_of(path)) and mark in (_OPEN, now))

    def size_as_closed(self, path: str) -> int | None:
        """Appends go on from there."""
        mark = self._marks.get(path, _NOT_OURS)
        return None if mark in (_OPEN, _NOT_OURS) else int(mark.partition(" ")[0])

    def may_hold_later_work(self, path: str) -> bool:
        """More than the script first writes there, such as its last iteration's model."""
        return path in self._rewritten or self._marks.get(path) == _OPEN

    def note_open(self, thread: int, path: str, flags: int, *, is_new: bool) -> Callable[[int], None] | None:
        """Before a call that may change it. One that takes whatever is there, as SQLite's does, may be shared."""
        is_alone = bool(flags & (os.O_TRUNC | os.O_EXCL))
        if is_new and (flags & os.O_APPEND or not is_alone):
            self._note(path, _EMPTY)
        elif is_new or (self._marks.get(path) and flags & os.O_TRUNC) or self._may_update(path, flags):
            self._writers[path] = thread
            self._note(path, _OPEN, may_be_shared=bool(flags & os.O_RDWR))
        elif flags & os.O_APPEND and self._marks.get(path) == _OPEN:
            self.close(path)
        # Two runs may ask for one name.
        return (lambda error: self.forget(path) if error else None) if is_new else None

    def _may_update(self, path: str, flags: int) -> bool:
        return not flags & (os.O_APPEND | os.O_CREAT) and self.is_intact(path)

    def note_close(self, thread: int, descriptor: int) -> None:
        if self._writers and (path := path_of(thread, descriptor)) in self._writers:
            with contextlib.suppress(OSError):
                if os.lstat(f"/proc/{thread}/fd/{ctypes.c_int(descriptor).value}").st_mode & stat.S_IWUSR:
                    self._note(path, _mark_of(path))

    def note_storing(self, thread: int, *, has_ended: bool) -> None:
        """Other runs may fill other parts of a mapped file. So only what changes meanwhile counts as the script's."""
        while self._stored:
            self.close(self._stored.pop())
        if not has_ended:
            with contextlib.suppress(OSError), open(f"/proc/{thread}/maps", "rb") as maps:
                shared = {os.fsdecode(line.split(None, 5)[-1].rstrip(b"\n")) for line in maps if b" rw-s " in line}
                self._stored = [path for path in shared if self._marks.get(path) != _OPEN and self.is_intact(path)]
            for path in self._stored:
                self._note(path, _OPEN, may_be_shared=True)

    def close_the_abandoned(self) -> None:
        """A program need not close its files before it exits."""
        for path in [
            path for path, thread in self._writers.items() if self._marks[path] != _OPEN or _has_ended(thread)
        ]:
            self.close(path)

    def close(self, path: str) -> None:
        self._writers.pop(path, None)
        if self._marks[path] == _OPEN:
            self._note(path, _mark_of(path))

    def note_move(self, source: str, target: str, *, is_new: bool) -> None:
        """Before the call, which keeps the file's state."""
        is_own = self.is_intact(source) and (is_new or bool(self._marks.get(target)))
        self._writers.pop(target, None)
        self._note(target, _mark_of(source) if is_own else _NOT_OURS)

    def forget(self, path: str) -> None:
        self._writers.pop(path, None)
        self._note(path, _NOT_OURS)

    def _note(self, path: str, mark: str, *, may_be_shared: bool = False) -> None:
        """If the script is killed as it updates a file, such as HDF5's, other runs may go on with that."""
        if may_be_shared or mark != self._marks.get(path, _NOT_OURS):
            self._marks[path] = mark
            self._keep(path, _NOT_OURS if may_be_shared else mark)


def _mark_of(path: str) -> str:
    state = "" if os.path.islink(path) else state_of(path)
    return _EMPTY if state.startswith("0 ") else state


def _has_ended(thread: int) -> bool:
    return not os.path.exists(f"/proc/{thread}")
