"""In a tracer: notes a task's looks at files that no Python code has told of, for `looks` to check.

They are those of forks, other programs and compiled code. It also knows which files the worker has made or emptied.
"""

import contextlib
import errno
import functools
import os
import stat
from collections.abc import Callable, Iterator, Sequence
from pathlib import PurePath
from typing import NamedTuple

from treefold._guards.tracing.damage import entry_in, made_by
from treefold._guards.tracing.system_calls import (
    CHANGE_MODES,
    flags_of_an_open,
    path_in,
    path_of,
    text_at,
    width_of_a_path,
)
from treefold._system.births import AT_SYMLINK_NOFOLLOW, behind_links, birth_of, birth_of_contents, inode_of

START = "start"
CHANGES = MOVE, CHANGE_MODE = "move, replace or remove", "change the mode of"
_BATCH_BYTES = 1 << 15
_KEPT_JOBS = 32
_CHANGING_CALLS = ("rename", "unlink", "rmdir", "mkdir", "link", "symlink", *CHANGE_MODES)
_NEEDS = {"read": os.R_OK, "list": os.R_OK, "write": os.W_OK, "run": os.X_OK}


class UnseenLook(NamedTuple):
    path: str
    look: str
    """A `Look`, "mkdir", "made" for a new name, `START` for a program, or one of `CHANGES`."""
    is_relative: bool = False
    """To the working folder."""
    pattern: bytes = b""
    """The pickled test of the names that a listing is for."""
    version: tuple[int, ...] = ()
    born_at: float = 0.0
    """These two are of the file that it has found, if any."""
    found: tuple[str, object] | None = None
    """The answer to a question about a name. The task may go on to make or remove that."""
    is_refused: bool = False


class UnseenLooks:
    def __init__(self) -> None:
        self._programs: set[int] = set()
        """The processes that have become one."""
        self.begin("", "", (), "", False, False, False, "")

    def begin(
        self,
        job: str,
        folder: str,
        not_ours: tuple[str, ...],
        temporary: str,
        is_a_copy: bool,
        has_other_rights: bool,
        is_a_guest: bool,
        home: str,
    ) -> None:
        """`home` is how programs spell the one that stands for the caller's."""
        self._home, self._is_a_guest = home, is_a_guest
        self._may_start: set[int] = set()
        self._is_a_copy, self._has_other_rights = is_a_copy, has_other_rights
        self._folder, self._not_ours, self._temporary, self._own = folder, not_ours, temporary, _inodes_made_by(job)
        self._looks: dict[UnseenLook, None] = {}
        self._settled: set[tuple[int, str, str]] = set()
        self._removed: set[str] = set()
        self._last_named: dict[int, tuple[str, str]] = {}
        self._just_opened: dict[int, tuple[UnseenLook, str, bytes]] = {}
        """By thread, a file that its last call has opened for update, and how much the thread had read by then."""

    def settle(self, thread: int, path: str, look: str, left_to_check: UnseenLook | None) -> None:
        """Python has seen this look, which the thread is about to make."""
        names = os.path.normpath(path), os.path.realpath(path)  # In the worker, that would be a look of its own.
        self._settled.update((thread, name, each) for name in names for each in (look, "stat", "lstat"))
        if left_to_check:
            self._keep(left_to_check)

    def allow_a_program(self, thread: int) -> None:
        self._may_start.add(thread)

    def has_made(self, inode: tuple[int, int]) -> bool:
        return inode in self._own

    def take(self) -> list[UnseenLook]:
        """The task has ended. It gives some at a time."""
        self._folder, batch, nbytes = "", [], 0
        while self._looks and nbytes < _BATCH_BYTES:
            each = self._looks.popitem()[0]
            if each.look not in ("list", "mkdir") or os.path.normpath(each.path) not in self._removed:
                batch.append(each)
                nbytes += 6 * len(os.fsencode(each.path)) + len(each.pattern) + 192
        return batch

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> Callable[[int], None] | None:
        if not self._folder or call == "close":
            return None
        if call.startswith("mkdir") and not self._is_a_copy:
            self._note(thread, UnseenLook(path_in(thread, arguments[: 1 + call.endswith("at")]), "mkdir"))
        elif call.startswith("rename") and self._has_other_rights:
            width = width_of_a_path(call)
            self._note(thread, UnseenLook(path_in(thread, arguments[width : 2 * width]), "made"))
        elif self._is_a_guest and call.startswith(("open", "creat")):
            self._note_a_new_file(thread, call, arguments)
        on_return = self._called_in_a_copy(thread, call, arguments) if self._is_a_copy else None
        look = _permission_for(thread, call, arguments)
        if self._has_other_rights and look:
            self._note_a_refusal(thread, arguments[: width_of_a_path(call)], look)
        if self._home and look:
            self._note_a_look_at_home(path_in(thread, arguments[: width_of_a_path(call)]), call, look)
        if self._has_other_rights and call.startswith(_CHANGING_CALLS):
            return functools.partial(self._note_a_refused_change, thread, call, arguments, on_return)
        return on_return

    def _note_a_new_file(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        if flags_of_an_open(thread, call, arguments) & os.O_CREAT:
            path = path_in(thread, arguments[: width_of_a_path(call)])
            if not (os.path.lexists(path) or os.path.normpath(path).startswith(self._not_ours)):
                is_refused = os.path.isdir(folder := os.path.dirname(path)) and not os.access(folder, os.W_OK)
                self._looks[UnseenLook(path, "write" if is_refused else "made", is_refused=is_refused)] = None

    def _note_a_refused_change(
        self, thread: int, call: str, arguments: Sequence[int], on_return: Callable[[int], None] | None, error: int
    ) -> None:
        """Owners and sticky folders count too, so only the call's outcome tells."""
        if on_return:
            on_return(error)
        with contextlib.suppress(OSError):
            for path, look in _changes_of(thread, call, arguments) if error in (errno.EACCES, errno.EPERM) else ():
                if path and not path.startswith(self._not_ours):
                    self._looks[UnseenLook(path, look, is_refused=True)] = None

    def _note_a_look_at_home(self, path: str, call: str, look: str) -> None:
        """On a caller's own node, hidden files are the node's."""
        rest = path[len(self._home) :].strip("/")
        is_the_callers = self._is_a_guest or not rest.startswith(".") if rest else look == "list" or call == "chdir"
        if is_the_callers and f"{path}/".startswith(f"{self._home}/"):
            self._looks[UnseenLook(f"~/{rest}", look, found=answer_to(path, look))] = None

    def _note_a_refusal(self, thread: int, arguments: Sequence[int], look: str) -> None:
        """The tracer has the worker's rights, so it need not wait for the call to fail."""
        path = path_in(thread, arguments)
        if (
            not path
            or (plain := os.path.normpath(path)).startswith(self._not_ours)
            or os.access(path, _NEEDS.get(look, os.F_OK))
        ):
            return
        if answer_to(path, look)[0] != "nothing" and (thread, plain, look) not in self._settled:
            is_relative = not text_at(thread, arguments[-1]).startswith(b"/") and path.startswith(f"{self._folder}/")
            self._looks[UnseenLook(path, look, is_relative, is_refused=True)] = None

    def _called_in_a_copy(self, thread: int, call: str, arguments: Sequence[int]) -> Callable[[int], None] | None:
        width, just_opened = width_of_a_path(call), self._just_opened.pop(thread, None)
        name, made = arguments[:width], ""
        if call.startswith("getdents"):
            if not self._is_importing(thread, folder := path_of(thread, arguments[0])):
                self._note(thread, UnseenLook(folder, "list"))
        elif call.startswith(("rename", "unlink", "rmdir")):
            self._removed.add(os.path.normpath(path_in(thread, name)))
        elif call.startswith("symlink"):
            made = path_in(thread, arguments[1 : 1 + width])
        elif call.startswith("mkdir"):
            self._note(thread, UnseenLook(made := path_in(thread, name), "mkdir"))
        elif call == "truncate" and not arguments[1]:
            made = path_in(thread, name)
        elif call.startswith(("open", "creat")):
            made = self._opened(thread, name, flags_of_an_open(thread, call, arguments))
            if made and just_opened and just_opened[1:] == (made, _bytes_read_by(thread)):
                self._looks.pop(just_opened[0], None)  # HDF5 tries a file so before it empties it.
        elif look := _look_of(call, arguments):
            self._named(thread, name, look)
        return functools.partial(self._note_made, made, not call.startswith("symlink")) if made else None

    def executed(self, thread: int) -> None:
        if self._is_a_guest and self._folder and self._programs.isdisjoint(_lineage_of(thread)):
            self._programs.add(thread)
            if self._may_start:
                self._may_start.pop()
                return
            name = "?"
            with contextlib.suppress(OSError):
                name = os.readlink(f"/proc/{thread}/exe")
            self._looks[UnseenLook(name, START)] = None

    def lose_sight(self, why: str) -> None: ...

    def _opened(self, thread: int, name: Sequence[int], flags: int) -> str:
        """Gives the path if the call is to make or empty the file."""
        if flags & (os.O_DIRECTORY | os.O_PATH):
            self._named(thread, name, "stat")
            return ""
        path = path_in(thread, name)
        if flags & os.O_TRUNC or (flags & os.O_CREAT and flags & os.O_EXCL):
            return path
        look = None if flags & os.O_WRONLY else self._named(thread, name, "read")
        if look and flags & os.O_RDWR and (count := _bytes_read_by(thread)):
            self._just_opened[thread] = look, path, count
        return path if flags & os.O_CREAT and not os.path.exists(path) else ""

    def _note_made(self, path: str, follows: bool, error: int) -> None:
        with contextlib.suppress(OSError):
            if not error:
                self._own.add(inode_of(path, follows=follows))

    def _named(self, thread: int, arguments: Sequence[int], look: str) -> UnseenLook | None:
        path, name = path_in(thread, arguments), os.fsdecode(text_at(thread, arguments[-1])).removeprefix("./")
        self._last_named[thread] = self._last_named.get(thread, ("", ""))[1], os.path.normpath(path)
        return self._note(thread, UnseenLook(path, look, path == f"{self._folder.rstrip('/')}/{name}"))

    def _note(self, thread: int, look: UnseenLook) -> UnseenLook | None:
        plain = os.path.normpath(look.path)
        may_be_ours = not plain.startswith(self._not_ours) or plain.startswith(self._temporary)  # by a link
        return (
            self._keep(look) if look.path and may_be_ours and (thread, plain, look.look) not in self._settled else None
        )

    def _keep(self, look: UnseenLook) -> UnseenLook | None:
        """Gives what it has added."""
        path = behind_links(look.path, self._is_an_own_link, with_the_last=look.look != "lstat")
        if os.path.normpath(path).startswith(self._not_ours):
            return None
        look = look._replace(path=path, is_relative=look.is_relative and path.startswith(self._folder))
        if look.look == "read" and (version := version_of(path)):
            if version[:2] in self._own:
                return None
            look = look._replace(version=version, born_at=birth_of_contents(path))
        elif look.look == "read" and (os.path.exists(path) or os.path.normpath(path) in self._removed):
            look = look._replace(look="stat")
        if look.look in ("stat", "lstat"):
            if self._is_its_doing(path, follows=look.look == "stat"):
                return None
            look = look._replace(found=answer_to(path, look.look), born_at=birth_of(path, follows=look.look == "stat"))
        if look in self._looks:
            return None
        self._looks[look] = None
        return look

    def _is_its_doing(self, path: str, *, follows: bool) -> bool:
        """Whether this worker has made what is there, or removed what is not."""
        try:
            return inode_of(path, follows=follows) in self._own
        except OSError:
            plain = PurePath(os.path.normpath(path))
            return not self._removed.isdisjoint(map(str, (plain, *plain.parents)))

    def _is_an_own_link(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            is_temporary = path.startswith(self._temporary) and path.startswith(self._not_ours)
            return is_temporary or inode_of(path, follows=False) in self._own
        return False

    def _is_importing(self, thread: int, folder: str) -> bool:
        """Another Python's import system asks for a folder's time and then lists it, with all its logs and outputs."""
        before, last = self._last_named.get(thread, ("", "?"))
        with contextlib.suppress(OSError):
            is_a_python = os.path.basename(os.readlink(f"/proc/{thread}/exe")).startswith("python")
            return is_a_python and before == last and os.path.realpath(last) == folder
        return False


def answer_to(path: str, look: str) -> tuple[str, object]:
    """The kind and detail of a `Found`. A tracer cannot import that, since it has no installed packages."""
    try:
        status = os.stat(path, follow_symlinks=look != "lstat")
        if stat.S_ISREG(status.st_mode):
            return "a file", status.st_size
        target = os.readlink(path) if stat.S_ISLNK(status.st_mode) else None
        return "a folder" if stat.S_ISDIR(status.st_mode) else "something else", target
    except OSError as error:
        return "no permission" if isinstance(error, PermissionError) else "nothing", None


def version_of(path: str) -> tuple[int, ...]:
    """A regular file's device and inode, and what a write changes."""
    with contextlib.suppress(OSError):
        if stat.S_ISREG((status := os.stat(path)).st_mode):
            return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
    return ()


@functools.lru_cache(_KEPT_JOBS)
def _inodes_made_by(job: str) -> set[tuple[int, ...]]:
    return set()


def _lineage_of(pid: int) -> Iterator[int]:
    with contextlib.suppress(OSError):
        while pid:
            yield pid
            with open(f"/proc/{pid}/stat", "rb") as status:
                pid = int(status.read().rpartition(b")")[2].split()[1])


def _bytes_read_by(thread: int) -> bytes:
    with contextlib.suppress(OSError), open(f"/proc/{thread}/task/{thread}/io", "rb") as counts:
        return counts.readline()
    return b""


def _changes_of(thread: int, call: str, arguments: Sequence[int]) -> list[tuple[str, str]]:
    width = width_of_a_path(call)
    if call in CHANGE_MODES:
        path = os.path.realpath(path_in(thread, arguments[:width]) or path_of(thread, arguments[0]))
        return [(path, CHANGE_MODE)] * (stat.S_IMODE(os.stat(path).st_mode) != arguments[width] & 0o7777)
    if call.startswith(("mkdir", "link", "symlink")):
        return [] if os.path.lexists(path := made_by(thread, call, arguments)) else [(path, "write")]
    starts = (0, width) if call.startswith("rename") else (0,)
    return [(entry_in(thread, arguments[start : start + width]), MOVE) for start in starts]


def _permission_for(thread: int, call: str, arguments: Sequence[int]) -> str:
    if not call.startswith(("open", "creat")):
        return "run" if call.startswith("exec") else _look_of(call, arguments)
    if (flags := flags_of_an_open(thread, call, arguments)) & os.O_PATH:
        return "stat"
    return "write" if flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL) else "list" if flags & os.O_DIRECTORY else "read"


def _look_of(call: str, arguments: Sequence[int]) -> str:
    if call in ("newfstatat", "statx"):
        return "lstat" if arguments[3 if call == "newfstatat" else 2] & AT_SYMLINK_NOFOLLOW else "stat"
    if call.startswith(("lstat", "readlink")):
        return "lstat"
    if call.startswith(("stat", "access", "faccess", "chdir")):
        return "stat"
    return "read" if call.startswith("exec") else ""
