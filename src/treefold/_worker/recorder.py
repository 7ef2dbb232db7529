"""In a worker's tracer: turns system calls into a log of what was done to which file, and of its state just before."""

import contextlib
import ctypes
import functools
import os
import re
import struct
import sys
import sysconfig
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from pathlib import PurePath

from treefold._evidence import (
    LISTINGS,
    MISSING,
    SPECIAL,
    Event,
    contents_before_a_link,
    is_beside_a_database,
    is_of_a_file,
    look_at,
    state_of,
)
from treefold._file_stamps import with_any_ctime
from treefold._pack.packages import is_user_spec, top_of
from treefold._worker.child_pythons import ChildPythons
from treefold._worker.tracer import bytes_at, text_at

SIGNS = "/proc/treefold/"
"""A worker looks for names here to tell its tracer something, in order with its other calls."""
TASK_ENDED, IMPORT_LISTS, VARIABLE = "task ended", "import lists", "variable "

_HOWS = {
    "looked": "stat lstat access readlink chdir newfstatat statx faccessat faccessat2 readlinkat",
    "read": "execve execveat",
    "linked": "link linkat",
    "opened": "open openat openat2",
    "emptied": "creat unlink rmdir unlinkat",
    "wrote": "truncate mkdir mkdirat",
    "moved": "rename renameat renameat2",
}
_HOW = {call: how for how, calls in _HOWS.items() for call in calls.split()}
_HAVE_A_FOLDER = {call for call in _HOW if re.search("at2?$|statx", call)} - {"stat", "lstat", "creat"}
_WORKING_FOLDER, _WAS_READ, _ONCE, _OVERFLOWED = -100, 0x1, 0x80000000, 0x4000
_NOTICE = struct.Struct("iIII")
_IN_A_SITE = re.compile(r"(.*/(?:site|dist)-packages)/([^/]+)(/?)")
_NO_DATA = re.compile(r"(/__pycache__|\.(dist|egg)-info)(/|$)|^/dev/(?!shm/(?!sem\.)|std)|^[^/]")
_libc = ctypes.CDLL(None, use_errno=True)


class Recorder:
    def __init__(self, log: int, worker: int, temporary: tuple[str, ...]) -> None:
        """Paths that begin with one of `temporary` are the workers' own."""
        self._log, self._worker, self._passing = log, worker, ("/proc/", "/dev/std", *temporary)
        self._sites = {*sys.path, *map(os.path.realpath, sys.path)}
        tops = ("", "/usr", sys.prefix, sys.base_prefix)
        folders = [f"{top}/{each}" for top in tops for each in ("bin", "sbin", "lib", "lib32", "lib64", "libexec")]
        folders += [f"{top}/{each}" for top in tops for each in ("include", "share", "etc", "pyvenv.cfg")]
        folders += ["/sys", sysconfig.get_path("stdlib"), os.path.dirname(os.path.dirname(__file__))]
        self._system = tuple({f"{path}/" for each in folders for path in (each, os.path.realpath(each))})
        """These differ from one cluster to the next, and the versions of Python and treefold stand for them."""
        self._above = {str(each) for folder in (*self._system, *temporary) for each in PurePath(folder).parents}
        self._seen: set[tuple[str, str]] = set()
        self._importing: dict[int, int] = {}
        """By thread, for how many more paths a listing is the import system's."""
        self._pythons = ChildPythons()
        self._own_links: dict[str, str] = {}
        """The targets of those that this task has made."""
        self._inotify: int | None = None
        self._updating: dict[int, Event] = {}
        """By their inotify watch, the files that are open for updating and have not been read."""

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        if call in _HOW:
            if self._importing and (left := self._importing.pop(thread, 0)) > 1:
                self._importing[thread] = left - 1
            self._named(thread, call, arguments)
        elif call == "mmap":
            real = self._updating and _path_of(thread, arguments[4])
            for watch in [watch for watch, each in self._updating.items() if each.real == real]:
                self._was_read(watch)
        elif call.startswith("getdents"):
            if thread not in self._importing:
                folder = _path_of(thread, arguments[0])
                self._note("searched" if self._pythons.is_importing(thread, folder) else "listed", folder)
        elif call.startswith("symlink"):
            self._linked(_path_in(thread, arguments[1 : 2 + (call == "symlinkat")]), text_at(thread, arguments[0]))
        else:
            self.lose_sight(f"fn used {call}")

    def executed(self, thread: int) -> None:
        """The kernel opens a script's interpreter by itself."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            self._note("read", program := os.readlink(f"/proc/{thread}/exe"))
            self._pythons.executed(thread, program)

    def lose_sight(self, why: str) -> None:
        if ("unwatched", why) not in self._seen:
            self._seen.add(("unwatched", why))
            self._write(Event("unwatched", why, SPECIAL))

    def _named(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        how, width = _HOW[call], 1 + (call in _HAVE_A_FOLDER)
        path, rest = _path_in(thread, arguments[:width]), arguments[width:]
        self._pythons.named(thread, path)
        if path.startswith(SIGNS):
            self._heed(thread, path.removeprefix(SIGNS))
        elif how == "moved":
            self._note("read", path)
            self._removed(path)
            self._removed(_path_in(thread, rest[:width]))
        elif how == "linked":
            self._note(how, path)
            self._note("wrote", _path_in(thread, rest[:width]), may_create=True)
        elif call.startswith("unlink"):
            self._removed(path)
        else:
            if how == "opened":
                flags = int.from_bytes(bytes_at(thread, rest[0], 8), sys.byteorder) if call == "openat2" else rest[0]
                how, may_create = _how_opened(flags), bool(flags & os.O_CREAT)
            else:
                may_create = call.startswith("mkdir")
            is_source = path.endswith(".py") and how in ("looked", "read")
            if is_source or how == "looked":
                if os.path.exists(f"/proc/{self._worker}/task/{thread}"):
                    how = "source" if is_source else how
                elif how == "looked":
                    how = "dated"  # As `make` does, it may go by the time of a file that it reads.
            self._note(how, path, may_create)

    def _linked(self, path: str, target: bytes) -> None:
        if not os.path.lexists(path):
            for name in _names_of(path):
                self._own_links[name] = os.path.join(os.path.dirname(path), os.fsdecode(target))

    def _removed(self, path: str) -> None:
        """What a link leads to stays as it is."""
        if not os.path.islink(path):
            self._note("emptied", path)
        for name in _names_of(path) if self._own_links else ():
            self._own_links.pop(name, None)

    def _behind_own_link(self, path: str) -> str:
        """The link may be gone by the next run. Any of the user's beyond it stays in the path."""
        head = path
        while self._own_links and head and head not in self._own_links:
            head = head.rpartition("/")[0]
        return self._own_links.get(head, head) + path[len(head) :]

    def _heed(self, thread: int, sign: str) -> None:
        if sign == IMPORT_LISTS:
            self._importing[thread] = 2
        elif sign.startswith(VARIABLE):
            self._write(Event("variable", name := sign.removeprefix(VARIABLE), state_of("variable", name)))
        else:
            self._take_reads()
            self._seen.clear()
            self._own_links.clear()
            self._write(Event("wrote", sign))

    def _note(self, how: str, path: str, may_create: bool = False) -> None:
        path = self._behind_own_link(path)
        if (how, path) in self._seen or not path.startswith("/") or ("/.." not in path and self._is_covered(how, path)):
            return
        self._seen.add((how, path))
        state, real = look_at(path)
        if path.startswith(self._passing) and real != path:  # Such a name is gone by the next run.
            state, path = state.partition(" -> ")[0], real
        if f"{real}/".startswith(self._passing):
            return
        if state.startswith(SPECIAL) or self._is_covered(how, real):
            is_a_link = real.startswith("/") and real != (plain := os.path.normpath(path))
            if is_a_link and how not in ("emptied", "wrote") and not self._is_covered(how, plain):
                self._write(Event("link", path, state_of("link", path), path))
            return
        if state == MISSING and may_create:
            how = "emptied"
        if how == "linked":
            how = "read"
            for kind, content in contents_before_a_link(path, with_any_ctime(state)) if is_of_a_file(state) else ():
                self._write(Event(kind, path, content, real))
        event = Event(how, path, state_of(how, path) if how in LISTINGS else state, real)
        if how == "emptied":
            self._take_reads()
            self._updating = {watch: each for watch, each in self._updating.items() if each.real != real}
        self._write(event._replace(how="read") if how == "updating" and not self._awaits_a_read(event) else event)

    def _is_covered(self, how: str, path: str) -> bool:
        """By another fact: a library's version, or the source of a cached module."""
        if _NO_DATA.search(path) or (path in self._above and how not in LISTINGS) or is_beside_a_database(path, "-shm"):
            return True
        if not (found := _IN_A_SITE.match(path)):
            return f"{path}/".startswith(self._system)
        site, name, is_deeper = found.groups()
        is_there = bool(is_deeper) or os.path.lexists(path)
        return is_there and site in self._sites and not _is_the_users(site, top_of(name))

    # To stop at every `read` would be slow, so inotify tells which of the files that are open for updating are inputs.

    def _awaits_a_read(self, event: Event) -> bool:
        if self._inotify is None:
            self._inotify = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self._take_reads()
        watch = _libc.inotify_add_watch(self._inotify, os.fsencode(event.real), ctypes.c_uint(_WAS_READ | _ONCE))
        if watch >= 0:
            self._updating.setdefault(watch, event)
        return bool(watch >= 0)

    def _take_reads(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while self._updating and self._inotify is not None:
                data, at = os.read(self._inotify, 1 << 16), 0
                while at < len(data):
                    watch, mask, _, name_bytes = _NOTICE.unpack_from(data, at)
                    at += _NOTICE.size + name_bytes
                    for each in [*self._updating] if mask & _OVERFLOWED else [watch] * (mask & _WAS_READ):
                        self._was_read(each)

    def _was_read(self, watch: int) -> None:
        if event := self._updating.pop(watch, None):
            self._write(event._replace(how="read"))

    def _write(self, event: Event) -> None:
        os.write(self._log, event.line())


def _how_opened(flags: int) -> str:
    if flags & (os.O_PATH | os.O_DIRECTORY):
        return "looked"
    if flags & os.O_TRUNC:
        return "emptied"
    return {os.O_RDONLY: "read", os.O_WRONLY: "wrote"}.get(flags & os.O_ACCMODE, "updating")


def _names_of(link: str) -> tuple[str, str]:
    folder, name = os.path.split(link)
    return link, os.path.join(os.path.realpath(folder), name)


def _path_in(thread: int, arguments: Sequence[int]) -> str:
    """They are a path's address, after a folder's descriptor if the call takes one. Links and ".." stay in it."""
    name = os.fsdecode(text_at(thread, arguments[-1]))
    if name.startswith("/") or not name:
        return re.sub(r"^/(proc/(thread-)?self|dev(?=/fd))/", f"/proc/{thread}/", name)
    folder = _path_of(thread, arguments[0] if len(arguments) > 1 else _WORKING_FOLDER)
    return folder and f"{folder.rstrip('/')}/{name.removeprefix('./')}"


def _path_of(thread: int, descriptor: int) -> str:
    descriptor = ctypes.c_int(descriptor).value
    try:
        return os.readlink(f"/proc/{thread}/" + ("cwd" if descriptor == _WORKING_FOLDER else f"fd/{descriptor}"))
    except (FileNotFoundError, ProcessLookupError):  # The call will fail too.
        return ""


@functools.cache
def _is_the_users(site: str, top: str) -> bool:
    spec = ModuleSpec(top, None, origin=f"{site}/{top}")
    spec.has_location = True
    return is_user_spec(spec)
