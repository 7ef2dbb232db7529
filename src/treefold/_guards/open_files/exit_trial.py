"""Runs exit handlers in a fork that is cut off from files, processes and servers, to see whether they have output."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import socket
import stat
import warnings
from collections.abc import Callable, Collection
from typing import NoReturn

from treefold._guards.open_files import files
from treefold._guards.open_files.descriptors import descriptors
from treefold._guards.tracing import tracing, write_guard
from treefold._guards.tracing.damage import HOLDS_NO_DATA
from treefold._guards.tracing.new_output import CONNECTED, NewOutput
from treefold._guards.tracing.services import is_a_machines_socket
from treefold._guards.tracing.system_calls import cut_off
from treefold._system.memory_maps import memory_maps

_LONGEST_S, _ANSWER_BYTES = 5, 4096
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
A_SERVER = "a server"


def output_of(handler: Callable[[], object], is_ignored: Callable[[str], bool]) -> str | None:
    """A file that it would write, `A_SERVER`, or nothing. None if it cannot be tried, crashes or hangs."""
    status, path = _in_a_fork(handler, ())
    if status == -signal.SIGSEGV:  # It has stored to a map, if it goes through once those are private.
        mapped = {each.path for each in memory_maps(only_shared=True) if each.is_writable and os.path.isfile(each.path)}
        spare = {each for each in mapped if is_ignored(each) or HOLDS_NO_DATA.search(each)}
        if mapped - spare and _in_a_fork(handler, mapped)[0] == 0 and (not spare or _in_a_fork(handler, spare)[0]):
            return min(mapped - spare)
    return None if status else path


def _in_a_fork(handler: Callable[[], object], private: Collection[str]) -> tuple[int, str]:
    with mmap.mmap(-1, _ANSWER_BYTES) as answer, contextlib.suppress(OSError), warnings.catch_warnings(action="ignore"):
        if not (child := os.fork()):
            _try(handler, answer, private)
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        with contextlib.suppress(OSError):
            os.killpg(child, signal.SIGKILL)
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), os.fsdecode(answer[:].rstrip(b"\0"))
    return 1, ""


def _try(handler: Callable[[], object], answer: mmap.mmap, private: Collection[str]) -> NoReturn:
    try:
        os.setpgid(0, 0)
        tracing.ask("guard", (key := os.urandom(8), NewOutput, *write_guard.cache_places(), write_guard.logs()))
        files.guard.lift_the_lease()
        _share_nothing(private)
        cut_off()
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(_LONGEST_S)
        with contextlib.suppress(BaseException):
            handler()
        for name, is_a_file in tracing.ask("end_guard", key, [], None):
            if is_a_file or not is_a_machines_socket(name):
                answer.write(os.fsencode(name if is_a_file else A_SERVER))
                break
        os._exit(0)
    finally:
        os._exit(1)


def _share_nothing(private: Collection[str]) -> None:
    """A fork has its parent's positions in files, its locks, its connections and its maps."""
    for fd, status in descriptors().items():
        is_input = stat.S_IFMT(status.st_mode) in (stat.S_IFREG, stat.S_IFDIR)
        is_input = is_input and fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        stand_in = CONNECTED if stat.S_ISSOCK(status.st_mode) and _leads_to_a_server(fd) else os.devnull
        other = os.open(f"/proc/self/fd/{fd}", os.O_RDONLY) if is_input else os.open(stand_in, os.O_RDWR)
        os.dup2(other, fd, os.get_inheritable(fd))
        os.close(other)
    for each in memory_maps(only_shared=True):
        if each.is_writable and not each.path.startswith("/dev/zero"):
            place = ctypes.c_void_p(each.addresses.start), ctypes.c_size_t(len(each.addresses))
            if ctypes.CDLL(None).mprotect(*place, mmap.PROT_READ):
                raise OSError(f"the map of {each.path} cannot be protected")
            if each.path in private:
                how = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED | _MAP_NORESERVE
                ctypes.CDLL(None).mmap(*place, *how, os.open(each.path, os.O_RDONLY), ctypes.c_int64(each.offset))


def _leads_to_a_server(fd: int) -> bool:
    """The ends of a pair have no names."""
    with contextlib.suppress(OSError), socket.socket(fileno=os.dup(fd)) as connection:
        peer = connection.getpeername()
        return bool(peer) and not (isinstance(peer, str) and is_a_machines_socket(peer))
    return False
