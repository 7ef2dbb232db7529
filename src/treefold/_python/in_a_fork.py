"""Runs the user's code on a copy of this process, which has all of its state and can change none of it."""

import contextlib
import fcntl
import gc
import os
import pickle
import re
import select
import signal
import stat
import threading
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

from treefold._system.descriptors import open_paths

Result = TypeVar("Result")
_LOOK_MS, _STUCK_LOOKS = 100, 20
_LENGTH_BYTES = 8
_ABOUT_THREADS = ("ignore", re.compile(r".*fork\(\)"), Warning, None, 0)
"""Python and JAX warn of the deadlock that is looked for here."""


def in_a_fork(work: Callable[[], Result], meanwhile: Callable[[], None]) -> Result | None:
    """None if the copy fails, dies, or waits for a thread that it lacks. `meanwhile` may end the wait by raising."""
    read_end, write_end = os.pipe()
    child, filters = 0, warnings.filters
    assert isinstance(filters, list)
    try:
        filters.insert(0, _ABOUT_THREADS)  # `catch_warnings` would undo what other threads do meanwhile.
        try:
            if not (child := os.fork()):
                _be_the_copy(work, write_end)
        finally:
            os.close(write_end)
            with contextlib.suppress(ValueError):
                filters.remove(_ABOUT_THREADS)
        message = _await_message(child, read_end, meanwhile)
        return pickle.loads(message) if message else None
    finally:
        os.close(read_end)
        with contextlib.suppress(ChildProcessError, ProcessLookupError):  # The program may reap all its children.
            if child and not os.waitpid(child, os.WNOHANG)[0]:
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)


def _be_the_copy(work: Callable[[], object], pipe: int) -> NoReturn:
    try:
        gc.freeze()  # The finalizers of the program's garbage are not this process's to run.
        _part_descriptors(but=pipe)
        threading.Thread(target=_end_with_the_reader, args=[pipe], daemon=True).start()
        message = pickle.dumps(work())
        with open(pipe, "wb", closefd=False) as file:
            file.write(len(message).to_bytes(_LENGTH_BYTES) + message)
    finally:
        os._exit(0)


def _end_with_the_reader(pipe: int) -> None:
    (poller := select.poll()).register(pipe, 0)
    poller.poll()
    os._exit(0)


def _part_descriptors(but: int) -> None:
    """Otherwise it would move the program's places in its files, write its buffers again, and talk on its sockets."""
    nowhere = os.open(os.devnull, os.O_WRONLY)
    for descriptor in open_paths().keys() - {but, nowhere}:
        own, flags = nowhere, fcntl.fcntl(descriptor, fcntl.F_GETFL)
        if stat.S_ISDIR(mode := os.fstat(descriptor).st_mode):
            continue
        if stat.S_ISREG(mode) and flags & os.O_ACCMODE != os.O_WRONLY and descriptor not in (1, 2):
            with contextlib.suppress(OSError):
                own = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(own, descriptor, os.get_inheritable(descriptor))
        if own != nowhere:
            os.close(own)


def _await_message(child: int, pipe: int, meanwhile: Callable[[], None]) -> bytes:
    (poller := select.poll()).register(pipe, select.POLLIN)
    received, stuck_looks = bytearray(), 0
    while len(received) < _LENGTH_BYTES + int.from_bytes(received[:_LENGTH_BYTES]):
        meanwhile()
        if not poller.poll(_LOOK_MS):
            if (stuck_looks := 0 if _may_go_on(child) else stuck_looks + 1) == _STUCK_LOOKS:
                return b""
        elif more := os.read(pipe, 1 << 16):
            received += more
        else:
            return b""
    return bytes(received[_LENGTH_BYTES:])


def _may_go_on(child: int) -> bool:
    """Whether any thread runs, or is known to wait for something else than a lock, besides `_end_with_the_reader`."""
    others = 0
    for thread in Path(f"/proc/{child}/task").glob("*"):
        with contextlib.suppress(OSError):
            if (thread / "stat").read_bytes().rpartition(b")")[2].split()[0] in (b"R", b"D", b"T"):
                return True
            others += not re.search("futex|^0$", (thread / "wchan").read_text())
    return others > 1
