"""In a tracer: notes what a worker learns of files while it builds live values, also in compiled code and programs."""

import contextlib
import hashlib
import mmap
import os
import stat
from collections.abc import Sequence

from treefold._guards.tracing.opened_to_write import HDF5_SIGNATURE
from treefold._guards.tracing.services import is_a_machines_socket
from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, path_of, peer_of, width_of_a_path

WRITTEN, REWRITTEN, UNSEEN = "written", "rewritten", "unseen"
"""The second is for a file that is written in place, and not as a log is."""
LOOKED_AT, LISTED = "stat ", "list "
"""Either comes before a path that was not opened for its content."""
PORTS, SOCKETS = SERVERS = "/dev/tcp/", "/dev/unix/"
"""With a port, as in bash, or with a socket's address, each stands for a connection. So `ignore_files=` can list it."""
_NAME_SERVICE = "port 53"
_OPENS, _MAKES = ("open", "creat", "exec"), ("mkdir", "rename")
_LOOKS = ("stat", "lstat", "newfstatat", "access", "faccessat", "readlink")


def what_shows(key: str) -> str:
    """What that look or listing would find now."""
    found, path = "", path_of_key(key)
    with contextlib.suppress(OSError):
        if key.startswith(LISTED):
            return hashlib.sha256(ascii(sorted({*os.listdir(path)} - {"__pycache__"})).encode()).hexdigest()
        found = f"{os.readlink(path)} -> " if os.path.islink(path) else ""
        status = os.stat(path)
        found += _times_of(status) if stat.S_ISREG(status.st_mode) else f"kind {stat.S_IFMT(status.st_mode)}"
    return found


def _times_of(status: os.stat_result) -> str:
    """As in `file_stamps`, which a tracer cannot import."""
    return f"{status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def path_of_key(key: str) -> str:
    return key[key.index("/") :]


def _is_for_datagrams(thread: int, descriptor: int) -> bool:
    """glibc connects such a socket to each address that it has looked up, only to sort them."""
    with contextlib.suppress(OSError):
        return os.getxattr(f"/proc/{thread}/fd/{descriptor}", "system.sockprotoname").startswith(b"UDP")
    return False


def _bytes_read_by(thread: int) -> int:
    """And by the rest of its process. 0 if the kernel does not tell."""
    with contextlib.suppress(OSError, LookupError), open(f"/proc/{thread}/io", "rb", buffering=0) as counts:
        return int(counts.read(64).split()[1])
    return 0


class OpenedFiles:
    def __init__(self, passed_over: tuple[str, ...], temp_folder: str) -> None:
        """Paths that begin so hold no data of the user's. But a link in the last may lead to some."""
        self._passed_over, self._temp_folder = (*passed_over, temp_folder), temp_folder
        self._added_to: set[str] = set()
        """Files that still have what they held before, though they were first opened to append."""
        self._last_opened = "", 0, 0
        """The last input, unless anything has been mapped since. With its thread, and what that had read by then."""
        self.changes: dict[str, str] = {}
        """By path: how it is written, or its size and times when it was first opened. For a look, `what_shows`."""

    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        if call == "mmap" and not arguments[3] & mmap.MAP_ANONYMOUS:
            self._last_opened = "", 0, 0
        if call.startswith("getdents"):
            return self._note(LISTED, path_of(thread, arguments[0]))
        if call == "connect" and not _is_for_datagrams(thread, arguments[0]):
            return self._note_a_peer(peer_of(thread, call, arguments))
        if not call.startswith((*_OPENS, *_MAKES, *_LOOKS)):
            return None
        width = width_of_a_path(call)
        path = path_in(thread, arguments[width * call.startswith("rename") :][:width])
        if path.startswith(self._temp_folder) and not call.startswith(_MAKES):
            path = os.path.realpath(path)
        if call.startswith(_LOOKS):
            return self._note(LOOKED_AT, path)
        flags = flags_of_an_open(thread, call, arguments) if call.startswith(("open", "creat")) else 0
        may_be_output = path in self._added_to or (flags & os.O_TRUNC and self._was_only_recognised(thread, path))
        if (path in self.changes and not may_be_output) or not self._counts(path):
            return None
        is_new = flags & os.O_CREAT and not os.path.exists(path)
        self._added_to.discard(path)
        if is_new or flags & (os.O_WRONLY | os.O_TRUNC) or call.startswith(_MAKES):
            self.changes[path] = REWRITTEN if flags and not flags & os.O_APPEND else WRITTEN
            self._added_to.update([path] * bool(flags & os.O_APPEND and not (is_new or flags & os.O_TRUNC)))
            return None
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.stat(path)).st_mode):
                self.changes[path], self._last_opened = _times_of(status), (path, thread, _bytes_read_by(thread))
                return None
        return self._note(LOOKED_AT, path)

    def _was_only_recognised(self, thread: int, path: str) -> bool:
        """HDF5 opens a file before it empties it, and netCDF reads its signature. Neither learns of its data."""
        last, its_thread, before = self._last_opened
        if (last, its_thread) == (path, thread) and 0 < before >= _bytes_read_by(thread) - len(HDF5_SIGNATURE):
            with contextlib.suppress(OSError), open(path, "rb") as file:
                return file.read(len(HDF5_SIGNATURE)) == HDF5_SIGNATURE
        return False

    def _note_a_peer(self, peer: str) -> None:
        if peer.startswith("port ") and peer != _NAME_SERVICE:
            self.changes[LOOKED_AT + PORTS + peer.split()[1]] = ""
        elif (peer.startswith("@") or self._counts(peer)) and not is_a_machines_socket(peer):
            self.changes[LOOKED_AT + SOCKETS + peer.lstrip("/")] = ""

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None:
        self.changes[UNSEEN] = why

    def _note(self, how: str, path: str) -> None:
        if how + path in self.changes or not self._counts(path):
            return
        # The folders on the way to a worker's own differ between nodes.
        is_above = how == LOOKED_AT and any(each.startswith(f"{path.rstrip('/')}/") for each in self._passed_over)
        if not is_above:
            self.changes[how + path] = what_shows(how + path)

    def _counts(self, path: str) -> bool:
        plain = f"{os.path.normpath(path)}/"
        is_a_device = plain.startswith("/dev/") and not plain.startswith("/dev/shm/")
        return path.startswith("/") and not (is_a_device or plain.startswith(self._passed_over))
