"""Runs exit handlers in a fork that is cut off from files, processes and servers, to see whether they have output."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import signal
import stat
import warnings
from collections.abc import Callable
from typing import NoReturn

from treefold._system.memory_maps import memory_maps
from treefold._tracing import tracing, write_guard
from treefold._tracing.new_output import NewOutput
from treefold._tracing.system_calls import cut_off
from treefold._worker.open_files.descriptors import descriptors

_LONGEST_S, _ANSWER_BYTES = 5, 4096


def output_of(handler: Callable[[], object]) -> str | None:
    """The first file that it would make or replace, or nothing. None if it cannot be tried, crashes or hangs."""
    with mmap.mmap(-1, _ANSWER_BYTES) as answer, contextlib.suppress(OSError), warnings.catch_warnings(action="ignore"):
        if not (child := os.fork()):
            _try(handler, answer)
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        with contextlib.suppress(OSError):
            os.killpg(child, signal.SIGKILL)
        return None if os.waitpid(child, 0)[1] else os.fsdecode(answer[:].rstrip(b"\0"))
    return None


def _try(handler: Callable[[], object], answer: mmap.mmap) -> NoReturn:
    try:
        os.setpgid(0, 0)
        tracing.ask("guard", (key := os.urandom(8), NewOutput, *write_guard.cache_places(), write_guard.logs()))
        _share_nothing()
        cut_off()
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(_LONGEST_S)
        with contextlib.suppress(BaseException):
            handler()
        for path, _ in tracing.ask("end_guard", key, [], None):
            answer.write(os.fsencode(path))
        os._exit(0)
    finally:
        os._exit(1)


def _share_nothing() -> None:
    """A fork has its parent's positions in files, its locks, its connections and its maps."""
    for fd, status in descriptors().items():
        is_input = stat.S_IFMT(status.st_mode) in (stat.S_IFREG, stat.S_IFDIR)
        is_input = is_input and fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        other = os.open(f"/proc/self/fd/{fd}", os.O_RDONLY) if is_input else os.open(os.devnull, os.O_RDWR)
        os.dup2(other, fd, os.get_inheritable(fd))
        os.close(other)
    for each in memory_maps(only_shared=True):
        if each.is_writable and not each.path.startswith("/dev/zero"):
            place = ctypes.c_void_p(each.addresses.start), ctypes.c_size_t(len(each.addresses))
            if ctypes.CDLL(None).mprotect(*place, mmap.PROT_READ):
                raise OSError(f"the map of {each.path} cannot be protected")
