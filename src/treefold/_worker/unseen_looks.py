"""In a tracer: notes a task's looks at files that no Python code has told of, for `looks` to check.

They are those of forks, other programs and compiled code.
"""

import contextlib
import os
import stat
from collections.abc import Sequence
from typing import NamedTuple

from treefold._worker.system_calls import flags_of_an_open, path_in, path_of, text_at, width_of_a_path

_AT_SYMLINK_NOFOLLOW = 0x100
_BATCH_BYTES = 1 << 15
_OF_TOUCH = os.O_WRONLY | os.O_CREAT | os.O_NOCTTY | os.O_NONBLOCK


class UnseenLook(NamedTuple):
    path: str
    look: str
    """A `Look`, or "made"."""
    is_relative: bool = False
    """To the working folder."""
    pattern: bytes = b""
    """The pickled test of the names that a listing is for."""
    original: str = ""
    """The name that the file had before the task touched or renamed it, and so gave it new times."""
    changed_at: float = 0.0
    """Its ctime until then."""


class _Retimed(NamedTuple):
    original: str
    status: os.stat_result
    is_read: bool = False


class UnseenLooks:
    def __init__(self) -> None:
        self.begin("", ())

    def begin(self, folder: str, not_ours: tuple[str, ...]) -> None:
        self._folder, self._not_ours = folder, not_ours
        self._looks: dict[UnseenLook, None] = {}
        self._settled: set[tuple[int, str, str]] = set()
        self._changed: set[str] = set()
        self._made: set[str] = set()
        self._retimed: dict[str, _Retimed] = {}
        """By their present names, the files that the task has touched or renamed, and has not written."""
        self._has_made_a_link = False
        self._last_named: dict[int, tuple[str, str]] = {}

    def settle(self, thread: int, paths: Sequence[str], look: str, left_to_check: UnseenLook | None) -> None:
        """Python has seen this look, which the thread is about to make."""
        self._settled.update((thread, path, each) for path in paths for each in (look, "stat", "lstat"))
        if left_to_check:
            self._looks[left_to_check] = None

    def take(self) -> list[UnseenLook]:
        """The task has ended. It gives some at a time. What the task has changed can no longer be compared."""
        self._folder, batch, nbytes = "", [], 0
        while self._retimed:
            path, (original, before, is_read) = self._retimed.popitem()
            with contextlib.suppress(OSError):
                if is_read and os.path.samestat(before, os.lstat(path)):  # A rename may fail.
                    self._looks[UnseenLook(path, "read", original=original, changed_at=before.st_ctime)] = None
        while (self._made or self._looks) and nbytes < _BATCH_BYTES:
            each = UnseenLook(self._made.pop(), "made") if self._made else self._looks.popitem()[0]
            if each.look == "made" or each.original or os.path.normpath(each.path) not in self._changed:
                batch.append(each)
                nbytes += 3 * len(os.fsencode(each.path + each.original)) + len(each.pattern) + 32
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
            self._note_retimed(path_in(thread, new), file)
        elif call.startswith("symlink"):
            self._has_made_a_link = True
            self._named(thread, arguments[1 : 1 + width], "made")
        elif look := _look_of(thread, call, arguments):
            flags = flags_of_an_open(thread, call, arguments) if call.startswith("open") and look != "made" else 0
            file = self._as_it_was(path_in(thread, arguments[:width])) if flags & _OF_TOUCH == _OF_TOUCH else None
            self._named(thread, arguments[:width], look)
            if file or flags & os.O_RDWR:
                self._note_retimed(path_in(thread, arguments[:width]), file)

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None: ...

    def _as_it_was(self, path: str) -> _Retimed | None:
        """Unless it is empty, or the task's own."""
        if (plain := os.path.normpath(path)) not in self._changed:
            with contextlib.suppress(OSError):
                if stat.S_ISREG((status := os.lstat(path)).st_mode) and status.st_size:
                    return _Retimed(plain, status)
        return self._retimed.get(plain)

    def _note_retimed(self, path: str, file: _Retimed | None) -> None:
        if file:
            self._retimed[os.path.normpath(path)] = file
        else:
            self._retimed.pop(os.path.normpath(path), None)

    def _named(self, thread: int, arguments: Sequence[int], look: str) -> None:
        path = path_in(thread, arguments)
        plain = os.path.normpath(path)
        self._last_named[thread] = self._last_named.get(thread, ("", ""))[1], plain
        if path and self._has_made_a_link and look == "read" and not plain.startswith(("/proc/", "/dev/")):
            self._note_what_is_behind(plain, os.path.realpath(path))
        if look in ("made", "changed"):
            self._retimed.pop(plain, None)
        elif look == "read" and plain in self._retimed:
            self._retimed[plain] = self._retimed[plain]._replace(is_read=True)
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
            self._looks[UnseenLook(real, "read")] = None

    def _note(self, thread: int, look: UnseenLook) -> None:
        plain = os.path.normpath(look.path)
        if not plain.startswith(self._not_ours) and (thread, plain, look.look) not in self._settled:
            self._looks[look] = None

    def _is_importing(self, thread: int, folder: str) -> bool:
        """Another Python's import system asks for a folder's time and then lists it, with all its logs and outputs."""
        before, last = self._last_named.get(thread, ("", "?"))
        with contextlib.suppress(OSError):
            is_a_python = os.path.basename(os.readlink(f"/proc/{thread}/exe")).startswith("python")
            return is_a_python and before == last and os.path.realpath(last) == folder
        return False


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
