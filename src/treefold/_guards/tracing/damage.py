"""In a tracer: tells which of an import's system calls would damage a file that was there before it."""

import contextlib
import ctypes
import mmap
import os
import re
import stat
import sys
from collections.abc import Sequence

from treefold._guards.tracing.system_calls import bytes_at, flags_of_an_open, path_in, path_of, width_of_a_path
from treefold._libraries.cache_folders import is_in_a_cache

WRITES: dict[str, tuple[int, int | None]] = dict.fromkeys(("write", "writev", "sendfile"), (0, None))
WRITES |= dict.fromkeys(("splice", "copy_file_range"), (2, 3))
WRITES |= dict.fromkeys(("pwrite", "pwritev", "pwritev2"), (0, 3))
"""Which arguments are the descriptor and the offset."""
_NO_REPLACING, _KEEP_SIZE = 1, 1
HOLDS_NO_DATA = re.compile(r"/__pycache__/|([./_-]lock|/lock\.mdb|-shm)$|^/dev/shm/sem\.", re.IGNORECASE)
CHANNEL = re.compile(
    r"/dev/shm/(sem\.|__KMP_REGISTERED_LIB_|mpich_sh|(sm|vader)_segment\.|osc_|open_mpi\.|ompi\.|pmix|Intel_MPI_|ib_shmem"
    r"|ucx_shm|psm[23]?_shm|fi_shm|(nccl|rccl)-|cuda\.shm\.|torch_\d)"
)
"""Libraries' processes talk through maps of these. Any other file in that folder may hold output."""


def is_precious(path: str, free_starts: tuple[str, ...]) -> bool:
    try:
        is_free = is_in_a_cache(path, free_starts)
        return not is_free and stat.S_IFMT(os.lstat(path).st_mode) in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)
    except (OSError, ValueError):
        return False


class Damage:
    def __init__(self, thread: int, free_starts: tuple[str, ...]) -> None:
        self._importer, self._free_starts = thread, free_starts
        self._settings = os.path.realpath(os.path.expanduser("~")) + "/."
        self.own: set[str] = set()
        """What the import has made."""
        self._sizes: dict[str, int] = {}
        """Of the files that it has opened for writing. It may add to them, and change what it has added."""
        self._refusals: dict[str, bool] = {}
        """Whether each is to fail the job. A program tells of its own failures, and a library needs no cache."""

    def refuses(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The call will fail too.
            if path := self._victim(thread, call, arguments):
                is_grave = self._is_ours(thread) and not path.startswith(self._settings) and os.lstat(path).st_size > 0
                self._refusals[path] = self._refusals.get(path) or is_grave
                return True
        return False

    def refusals(self) -> list[tuple[str, bool]]:
        return sorted(self._refusals.items(), key=lambda each: not each[1])[:8]

    def _victim(self, thread: int, call: str, arguments: Sequence[int]) -> str:
        width = width_of_a_path(call)
        if call.startswith(("open", "creat")):
            flags = flags_of_an_open(thread, call, arguments)
            if flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT) and not flags & (os.O_PATH | os.O_DIRECTORY):
                return self._opened(thread, os.path.realpath(path_in(thread, arguments[:width]) or "/"), flags)
        elif call == "truncate":
            path = os.path.realpath(path_in(thread, arguments[:1]) or "/")
            return self._opened(thread, path, os.O_WRONLY) or (path if arguments[1] < self._sizes.get(path, 0) else "")
        elif call.startswith(("unlink", "rmdir")):
            return path if self._must_stay(thread, path := entry_in(thread, arguments[:width])) else ""
        elif call.startswith("rename"):
            old, new = entry_in(thread, arguments[:width]), entry_in(thread, arguments[width : 2 * width])
            may_replace = not (call == "renameat2" and arguments[4] & _NO_REPLACING)
            return self._renamed(thread, old, new, may_replace=may_replace)
        elif call.startswith(("mkdir", "link", "symlink")):
            self._note_made(made_by(thread, call, arguments))
        elif self._sizes:
            return self._written(thread, call, arguments)
        return ""

    def _must_stay(self, thread: int, path: str) -> bool:
        """A program may not remove or empty a lock file either, since one such as `uv.lock` holds data."""
        if path in self.own or not is_precious(path, self._free_starts):
            return False
        return not (HOLDS_NO_DATA.search(path) and self._is_ours(thread))

    def _is_ours(self, thread: int) -> bool:
        return os.path.exists(f"/proc/{self._importer}/task/{thread}")

    def _note_made(self, path: str) -> None:
        if not os.path.lexists(path):
            self.own.add(path)

    def _opened(self, thread: int, path: str, flags: int) -> str:
        if flags & os.O_CREAT:
            self._note_made(path)
        if HOLDS_NO_DATA.search(path):
            if flags & os.O_EXCL:  # Another worker may give the lock up before the call.
                self.own.add(path)
            return path if flags & os.O_TRUNC and self._must_stay(thread, path) and os.path.getsize(path) else ""
        if flags & os.O_EXCL or not (os.path.isfile(path) and self._must_stay(thread, path)):
            return ""
        return path if self._sizes.setdefault(path, os.path.getsize(path)) and flags & os.O_TRUNC else ""

    def _renamed(self, thread: int, old: str, new: str, *, may_replace: bool) -> str:
        victim = next((each for each in (old, new)[: 1 + may_replace] if self._must_stay(thread, each)), "")
        if not victim and not os.path.lexists(new):
            self.own |= {new, *(new + each.removeprefix(old) for each in self.own if each.startswith(f"{old}/"))}
        return victim

    def _written(self, thread: int, call: str, arguments: Sequence[int]) -> str:
        path = path_of(thread, descriptor := descriptor_in(call, arguments))
        if path.endswith("-wal") and call in WRITES and self._sizes.get(database := path.removesuffix("-wal")):
            return database  # What is added to SQLite's log changes the database.
        if not (size := self._sizes.get(path)) or path in self.own:
            return ""
        if call == "mmap":
            is_harmful = arguments[2] & mmap.PROT_WRITE and arguments[3] & mmap.MAP_SHARED and not CHANNEL.match(path)
        elif call == "ftruncate":
            is_harmful = arguments[1] < size
        elif call == "fallocate":
            is_harmful = arguments[1] & ~_KEEP_SIZE and arguments[2] < size
        else:
            is_harmful = call in WRITES and place_of_a_write(thread, descriptor, call, arguments) < size
        return path if is_harmful else ""


def entry_in(thread: int, arguments: Sequence[int]) -> str:
    """Its last part may be a link."""
    folder, name = os.path.split(path_in(thread, arguments).rstrip("/"))
    return name and os.path.join(os.path.realpath(folder), name)


def made_by(thread: int, call: str, arguments: Sequence[int]) -> str:
    """The new folder or link."""
    width = width_of_a_path(call)
    first = {"link": width, "symlink": 1}.get(call.removesuffix("at"), 0)
    return entry_in(thread, arguments[first : first + width])


def descriptor_in(call: str, arguments: Sequence[int]) -> int:
    """The one that the call writes to."""
    return ctypes.c_int(arguments[4 if call == "mmap" else WRITES.get(call, (0,))[0]]).value


def place_of_a_write(thread: int, descriptor: int, call: str, arguments: Sequence[int]) -> int:
    with open(f"/proc/{thread}/fdinfo/{descriptor}") as file:
        _, position, _, flags, *_ = file.read().split()
    if int(flags, 8) & os.O_APPEND:
        return sys.maxsize
    offset = -1 if (at := WRITES[call][1]) is None else ctypes.c_long(arguments[at]).value
    if call in ("splice", "copy_file_range"):  # It is an address.
        offset = int.from_bytes(bytes_at(thread, offset, 8), sys.byteorder) if offset else -1
    return int(position) if offset < 0 else offset
