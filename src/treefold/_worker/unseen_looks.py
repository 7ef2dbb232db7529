"""In a tracer: notes a task's looks at files that no Python code has told of, for `looks` to check.

They are those of forks, other programs and compiled code.
"""

import contextlib
import os
import stat
import zlib
from collections.abc import Sequence
from pathlib import PurePath
from typing import NamedTuple

from treefold._tracing.system_calls import flags_of_an_open, path_in, path_of, text_at, width_of_a_path

_AT_SYMLINK_NOFOLLOW = 0x100
_BATCH_BYTES = 1 << 15
_OF_TOUCH = os.O_WRONLY | os.O_CREAT | os.O_NOCTTY | os.O_NONBLOCK
_HEAD_BYTES = 1 << 20


class Retimed(NamedTuple):
    """A file that the task has touched or renamed, so that its times no longer show whether the job has written it."""

    original: str
    """Its name until then."""
    changed_at: float
    """Its ctime until then."""
    marks: tuple[int, ...]
    is_read: bool
    is_touched: bool = False

    def is_unwritten_at(self, path: str) -> bool:
        return _marks_of(path, is_touched=self.is_touched) == self.marks


class UnseenLook(NamedTuple):
    path: str
    look: str
    """A `Look`, or "made"."""
    is_relative: bool = False
    """To the working folder."""
    pattern: bytes = b""
    """The pickled test of the names that a listing is for."""
    retimed: Retimed | None = None


class UnseenLooks:
    def __init__(self) -> None:
        self.begin("", ())

    def begin(self, folder: str, not_ours: tuple[str, ...]) -> None:
        self._folder, self._not_ours = folder, not_ours
        self._looks: dict[UnseenLook, None] = {}
        self._settled: set[tuple[int, str, str]] = set()
        self._changed: set[str] = set()
        self._made: set[str] = set()
        self._read: set[str] = set()
        self._retimed: dict[str, Retimed] = {}
        """By all the names that they may have, since a rename may fail."""
        self._has_made_a_link = False
        self._last_named: dict[int, tuple[str, str]] = {}

    def settle(self, thread: int, paths: Sequence[str], look: str, left_to_check: UnseenLook | None) -> None:
        """Python has seen this look, which the thread is about to make."""
        self._settled.update((thread, path, each) for path in paths for each in (look, "stat", "lstat"))
        if left_to_check:
            self._keep(left_to_check)

    def take(self) -> list[UnseenLook]:
        """The task has ended. It gives some at a time. What the task has changed can no longer be compared."""
        self._folder, batch, nbytes = "", [], 0
        while self._retimed:
            path, file = self._retimed.popitem()
            if file.is_read:
                self._looks[UnseenLook(path, "read", retimed=file)] = None
        while (self._made or self._looks) and nbytes < _BATCH_BYTES:
            each = UnseenLook(self._made.pop(), "made") if self._made else self._looks.popitem()[0]
            if each.look == "made" or each.retimed or os.path.normpath(each.path) not in self._changed:
                batch.append(each)
                nbytes += 3 * len(os.fsencode(each.path)) + len(each.pattern) + 32
                nbytes += 3 * len(os.fsencode(each.retimed.original)) + 96 if each.retimed else 0
        return batch

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        if not self._folder:
            return
        width = width_of_a_path(call)
        if call.startswith("getdents"):
            if not self._is_importing(thread, folder := path_of(thread, arguments[0])):
                self._note(thread, UnseenLook(folder, "list"))
        elif call.startswith(("rename", "link")):
            old, new, is_a_rename = arguments[:width], arguments[width : 2 * width], call.startswith("rename")
            file = self._as_it_was(path_in(thread, old)) if is_a_rename else None
            self._named(thread, old, "changed" if is_a_rename else "read")
            self._named(thread, new, "made")
            if file:
                self._retimed.update({os.path.normpath(path_in(thread, name)): file for name in (old, new)})
        elif call.startswith("symlink"):
            self._has_made_a_link = True
            self._named(thread, arguments[1 : 1 + width], "made")
        elif look := _look_of(thread, call, arguments):
            flags = flags_of_an_open(thread, call, arguments) if call.startswith("open") and look != "made" else 0
            file = self._as_touched(path_in(thread, arguments[:width])) if flags & _OF_TOUCH == _OF_TOUCH else None
            self._named(thread, arguments[:width], look)
            if file:
                self._retimed[os.path.normpath(path_in(thread, arguments[:width]))] = file
            elif flags & os.O_RDWR:
                self._opened_for_update(os.path.normpath(path_in(thread, arguments[:width])))

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None: ...

    def _as_it_was(self, path: str) -> Retimed | None:
        """Unless it is empty, or the task's own."""
        if file := self._retimed.get(plain := os.path.normpath(path)):
            return file if file.is_unwritten_at(path) else None
        if plain in self._changed or plain.startswith(self._not_ours) or not (marks := _marks_of(path)):
            return None
        # The caller does not know it by a name that leads through the task's own link, or a folder that it has renamed.
        is_read = plain in self._read and self._changed.isdisjoint(map(str, PurePath(plain).parents))
        with contextlib.suppress(OSError):
            return Retimed(plain, os.lstat(path).st_ctime, marks, is_read)
        return None

    def _as_touched(self, path: str) -> Retimed | None:
        marks = _marks_of(path, is_touched=True)  # First, so that another item's write meanwhile shows in the ctime.
        file = self._as_it_was(path) if marks else None
        return file and file._replace(marks=marks, is_touched=True)

    def _opened_for_update(self, path: str) -> None:
        if not os.path.lexists(path):  # Fortran makes its outputs so.
            self._read.discard(path)
        if (file := self._retimed.get(path)) and file.is_touched and file.marks[0] > _HEAD_BYTES:
            del self._retimed[path]  # A write might not show.

    def _note_a_read_of_the_retimed(self, path: str) -> None:
        if path in self._retimed:
            self._retimed[path] = self._retimed[path]._replace(is_read=True)

    def _named(self, thread: int, arguments: Sequence[int], look: str) -> None:
        path = path_in(thread, arguments)
        plain = os.path.normpath(path)
        self._last_named[thread] = self._last_named.get(thread, ("", ""))[1], plain
        if path and self._has_made_a_link and look == "read" and not plain.startswith(("/proc/", "/dev/")):
            self._note_what_is_behind(plain, os.path.realpath(path))
        if look in ("made", "changed"):
            self._retimed.pop(plain, None)
        elif look == "read":
            self._note_a_read_of_the_retimed(plain)
        if not path or plain.startswith(self._not_ours):
            return
        if look in ("made", "asked for"):
            self._made.add(plain)
        if look in ("made", "changed"):
            self._changed.add(plain)
        elif look != "asked for":
            name = os.fsdecode(text_at(thread, arguments[-1])).removeprefix("./")
            self._note(thread, UnseenLook(path, look, path == f"{self._folder.rstrip('/')}/{name}"))

    def _note_what_is_behind(self, path: str, real: str) -> None:
        """The task's own link is not compared, even by Python, but what it leads to must be."""
        if real != path and real.startswith(f"{self._folder}/"):
            self._keep(UnseenLook(real, "read"))
            self._note_a_read_of_the_retimed(real)

    def _note(self, thread: int, look: UnseenLook) -> None:
        plain = os.path.normpath(look.path)
        if not plain.startswith(self._not_ours) and (thread, plain, look.look) not in self._settled:
            self._keep(look)

    def _keep(self, look: UnseenLook) -> None:
        self._looks[look] = None
        if look.look == "read":
            self._read.add(os.path.normpath(look.path))

    def _is_importing(self, thread: int, folder: str) -> bool:
        """Another Python's import system asks for a folder's time and then lists it, with all its logs and outputs."""
        before, last = self._last_named.get(thread, ("", "?"))
        with contextlib.suppress(OSError):
            is_a_python = os.path.basename(os.readlink(f"/proc/{thread}/exe")).startswith("python")
            return is_a_python and before == last and os.path.realpath(last) == folder
        return False


def _marks_of(path: str, *, is_touched: bool = False) -> tuple[int, ...]:
    """What a write would change, beginning with the size. There are none unless it is a file that holds data."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.lstat(path)).st_mode) and status.st_size:
            with open(path, "rb") as file:
                head = zlib.crc32(file.read(_HEAD_BYTES))
            return status.st_size, status.st_ino, head, 0 if is_touched else status.st_mtime_ns
    return ()


def _look_of(thread: int, call: str, arguments: Sequence[int]) -> str:
    if call.startswith(("open", "creat")):
        flags = flags_of_an_open(thread, call, arguments)
        if flags & (os.O_TRUNC | os.O_EXCL):
            return "made"
        return "stat" if flags & (os.O_DIRECTORY | os.O_PATH) else "changed" if flags & os.O_WRONLY else "read"
    if call.startswith(("unlink", "rmdir", "truncate")):
        return "changed"
    if call in ("newfstatat", "statx"):
        return "lstat" if arguments[3 if call == "newfstatat" else 2] & _AT_SYMLINK_NOFOLLOW else "stat"
    if call.startswith(("lstat", "readlink")):
        return "lstat"
    if call.startswith(("stat", "access", "faccess", "chdir")):
        return "stat"
    return "asked for" if call.startswith("mkdir") else "read" if call.startswith("exec") else ""
