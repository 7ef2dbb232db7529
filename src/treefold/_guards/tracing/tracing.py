"""A worker's side of its tracer: starts it, and asks it for things. `OSError` means that the system refuses."""

import contextlib
import ctypes
import errno
import functools
import os
import pickle
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any

from treefold._engine.supervision.orphans import unmark
from treefold._guards.tracing.system_calls import (
    MACHINES,
    install_filter,
    names_of_calls,
    stop_at_changes,
    stop_at_closes,
)
from treefold._guards.tracing.tracer import ANSWERED, MESSAGE_BYTES, REQUEST, Observer, become_the_tracer
from treefold._python.contexts import around_users_code
from treefold._system.descriptors import is_open_as
from treefold._system.environment import VARIABLES_AT_START

_PR_SET_PTRACER, _LEAKS, _NO_LEAK_CHECK = 0x59616D61, "LSAN_OPTIONS", "detect_leaks=0"
_PROGRAM = """
import posix, sys
if posix.fork():  # Before it grows, since a child counts as the worker's memory.
    posix._exit(0)
package = sys.modules["treefold"] = type(sys)("treefold")  # Its own text would import numpy.
package.__path__ = [sys.argv[1]]
from treefold._guards.tracing.tracer import become_the_tracer
become_the_tracer(0, 1)
"""
_COMMAND = (sys.executable, "-I", "-S", "-c", _PROGRAM, __file__.rsplit("/", 3)[0])
_machine = MACHINES.get(os.uname().machine)
_ASKING = next((code for code, call in names_of_calls(_machine).items() if call == "faccessat"), 0) if _machine else 0
_libc = ctypes.CDLL(None)
_libc.getenv.restype = ctypes.c_char_p
_long = ctypes.c_long


class _Link:
    """The pipes by which a thread that is not traced asks to be."""

    def __init__(self) -> None:
        self._lock, self._refusal = threading.RLock(), ""
        self._pipes: dict[int, os.stat_result] = {}
        self._was_asked = False

    def start(self, launch: Callable[[int, int], int]) -> None:
        self._close()
        (arrivals, to_tracer), (from_tracer, replies) = os.pipe(), os.pipe()
        self._pipes = {each: os.fstat(each) for each in (to_tracer, from_tracer)}
        try:
            child = launch(arrivals, replies)
        finally:
            os.close(arrivals)
            os.close(replies)
        with contextlib.suppress(ChildProcessError):
            os.waitpid(child, 0)
        _libc.prctl(_PR_SET_PTRACER, *map(_long, (int(os.read(from_tracer, 64) or 0), 0, 0, 0)))

    def ask(self, request: tuple[Any, ...]) -> Any:
        with self._lock:
            self._was_asked = True
            if not self._refusal:
                try:
                    if (code := self._arrive()) == errno.ECHILD:  # An idle tracer ends.
                        self.start(_spawn)
                        code = self._arrive()
                except BaseException:  # After Ctrl-C, a reply may be left in the pipe.
                    self._close()
                    raise
                if not code and (answer := _send(request)):
                    return answer[0]
                self._refusal = f"ptrace: {os.strerror(code)}" if code else "the kernel shows the tracer nothing"
                self._close()
        raise OSError(self._refusal)

    def dismiss(self) -> None:
        with self._lock, contextlib.suppress(OSError, ValueError):
            if self._was_asked:
                self._was_asked, (to_tracer, _) = False, self._own_pipes()
                os.write(to_tracer, b"0")

    def start_anew(self) -> None:
        """In a fork."""
        self._lock = threading.RLock()
        self._close()

    def _arrive(self) -> int:
        with contextlib.suppress(OSError, ValueError):
            to_tracer, from_tracer = self._own_pipes()
            os.write(to_tracer, b"%d" % threading.get_native_id())
            return int(os.read(from_tracer, 64))
        return errno.ECHILD

    def _own_pipes(self) -> list[int]:
        """User code may have closed them, and opened files under the same numbers."""
        return [descriptor for descriptor, status in self._pipes.items() if is_open_as(descriptor, status)]

    def _close(self) -> None:
        for descriptor in self._own_pipes():
            os.close(descriptor)
        self._pipes = {}


_link = _Link()
os.register_at_fork(after_in_child=_link.start_anew)


def ask(*request: Any) -> Any:
    """Calls a method of `Tracer`, which is given its name and its arguments."""
    _check_the_machine()
    return answer[0] if (answer := _send(request)) else _link.ask(request)


def end_an_idle_tracer() -> None:
    """So that its memory is free before `fn` needs any."""
    _link.dismiss()


def tell_if_traced(*request: Any) -> Any:
    return answer[0] if _machine and (answer := _send(request)) else None


def is_guarded() -> bool:
    return bool(tell_if_traced("is_guarded"))


@around_users_code
def in_a_librarys_import() -> Iterator[None]:
    """It manages its own files, and makes many calls."""
    orders = tell_if_traced("guard", None)
    try:
        yield
    finally:
        if orders:
            ask("resume", orders)


def watch_from_birth(make_observer: Callable[[], Observer], kept: int) -> None:
    """The observer is made in the tracer, a fork of this process in which that descriptor is kept."""
    _check_the_machine()
    _link.start(lambda arrivals, replies: os.fork() or become_the_tracer(arrivals, replies, [kept], make_observer))
    watch()
    stop_at_closes()


@functools.cache
def watch() -> None:
    """For good, with every thread."""
    if not (ask("watch") and _machine):
        raise OSError("a thread has another tracer")
    install_filter(_machine)
    ask("watch")  # A thread may have been starting another.
    os.environ[_LEAKS] = _without_a_leak_check()


def watch_changes() -> None:
    _check_the_machine()
    if not ask("watch"):
        raise OSError("a thread has another tracer")
    stop_at_changes(REQUEST)
    os.environ[_LEAKS] = _without_a_leak_check()


@contextlib.contextmanager
def starting_a_traced_program() -> Iterator[None]:
    before = variable(_LEAKS)
    os.putenv(_LEAKS, _without_a_leak_check())
    try:
        yield
    finally:
        os.putenv(_LEAKS, before) if before else os.unsetenv(_LEAKS)
        if not before.endswith(_NO_LEAK_CHECK) and tell_if_traced("is_filtered"):  # Later programs are traced too.
            os.environ[_LEAKS] = _without_a_leak_check()


def _without_a_leak_check() -> str:
    """A program that was built with a sanitizer would trace itself as it ends, and fail."""
    return f"{variable(_LEAKS)}:{_NO_LEAK_CHECK}".lstrip(":")


def variable(name: str) -> str:
    return os.fsdecode(_libc.getenv(name.encode()) or b"")  # To ask `os.environ` would count as a use.


def _check_the_machine() -> None:
    if not _machine:
        raise OSError(errno.ENOSYS, f"treefold does not know the system calls of {os.uname().machine}")


def _spawn(arrivals: int, replies: int) -> int:
    """A fork would run the libraries' hooks, and keep the job's memory in use."""
    actions = [(os.POSIX_SPAWN_DUP2, arrivals, 0), (os.POSIX_SPAWN_DUP2, replies, 1)]
    child = os.posix_spawn(_COMMAND[0], _COMMAND, VARIABLES_AT_START, file_actions=actions)
    unmark(child)  # It is small and mostly brief, and no job is to fail for its memory.
    return child


def _send(request: tuple[Any, ...]) -> list[Any]:
    """The answer, or nothing if this thread is not traced."""
    pickled = pickle.dumps(request)
    buffer = ctypes.create_string_buffer(pickled, max(len(pickled), MESSAGE_BYTES))
    _libc.syscall(_long(_ASKING), _long(REQUEST), buffer, _long(len(pickled)))
    return [pickle.loads(memoryview(buffer)[1:])] if buffer[0] == ANSWERED else []
