"""A worker's side of its tracer: starts it, and asks it for things. `OSError` means that the system refuses."""

import contextlib
import ctypes
import errno
import functools
import os
import pickle
import select
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any

from treefold._engine.core.position import HAS_PROGRAMS, TRACE_FROM, TRACED_UNTIL, TRACER, new_position
from treefold._engine.supervision.orphans import FORKED_TRACER, unmark
from treefold._guards.tracing.fence import Fence
from treefold._guards.tracing.system_calls import MACHINES, install_filter, names_of_calls, stop_at_closes
from treefold._guards.tracing.tracer import ANSWERED, MESSAGE_BYTES, REQUEST, Observer, become_the_tracer
from treefold._python.contexts import around_users_code
from treefold._system.descriptors import is_open_as
from treefold._system.environment import VARIABLES_AT_START
from treefold._system.lifetimes import Lifetime, State

_PR_SET_NAME, _PR_SET_PTRACER = 15, 0x59616D61
_LEAKS, _NO_LEAK_CHECK = "LSAN_OPTIONS", "detect_leaks=0"
_PROGRAM = """
import posix, sys
_, path, dormant, worker, folder = sys.argv
try:
    if not dormant and posix.fork():  # Before it grows, since a child counts as the worker's memory.
        posix._exit(0)
except BlockingIOError:
    posix._exit(11)
package = sys.modules["treefold"] = type(sys)("treefold")  # Its own text would import numpy.
package.__path__ = [path]
if dormant:
    from treefold._guards.tracing.dormant import is_woken
    if not is_woken(0, 3):
        posix._exit(0)
from treefold._guards.tracing.tracer import Fence, become_the_tracer
become_the_tracer(0, 1, lambda: Fence(int(worker), 3, folder) if folder else None, [3], was_dormant=bool(dormant))
"""
_COMMAND = (sys.executable, "-I", "-S", "-c", _PROGRAM, __file__.rsplit("/", 3)[0])
_IN_THE_BACKGROUND = ("/bin/sh", "-c", 'exec 4<&0; "$@" <&4 4<&- & echo $!', "sh")
"""The worker need not wait for a Python to start."""
_machine = MACHINES.get(os.uname().machine)
_ASKING = next((code for code, call in names_of_calls(_machine).items() if call == "faccessat"), 0) if _machine else 0
_libc = ctypes.CDLL(None)
_libc.getenv.restype = ctypes.c_char_p
_long = ctypes.c_long


class _Link(State):
    """The pipes by which a thread that is not traced asks to be."""

    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._lock, self._refusal = threading.RLock(), ""
        self._pipes: dict[int, os.stat_result] = {}
        self.position, self.leader = new_position(), 0
        self._was_asked = self._is_a_followed_fork = self.lacks_room = False
        self.fence: tuple[int, os.stat_result, str] | None = None
        """A descriptor of the worker's position, its status, and the worker's temporary folder."""

    def start(self, launch: Callable[[int, int], int]) -> int:
        self._close()
        (arrivals, to_tracer), (from_tracer, replies) = os.pipe(), os.pipe()
        self._pipes = {each: os.fstat(each) for each in (to_tracer, from_tracer)}
        try:
            child = launch(arrivals, replies)
        finally:
            os.close(arrivals)
            os.close(replies)
        with contextlib.suppress(ChildProcessError):
            if os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == errno.EAGAIN:
                raise BlockingIOError(errno.EAGAIN, "no process is left for a tracer: see `ulimit -u`")
        tracer = self.position[TRACER] = int(os.read(from_tracer, 64) or 0)
        _libc.prctl(_PR_SET_PTRACER, *map(_long, (self.leader or tracer, 0, 0, 0)))
        return tracer

    def start_a_needed_one(self, launch: Callable[[int, int], int]) -> None:
        try:
            self.start(launch)
        except BlockingIOError:
            self.lacks_room = True
            raise

    def keep_one_ready(self) -> None:
        with self._lock:
            poll = select.poll()
            for descriptor in (pipes := self._own_pipes()):
                poll.register(descriptor, 0)
            is_needed = not self._refusal and (len(pipes) < 2 or poll.poll(0))
            if is_needed and (tracer := self.start(functools.partial(_spawn, is_dormant=True))):
                unmark(tracer)

    def ask(self, request: tuple[Any, ...]) -> Any:
        with self._lock:
            if self._is_a_followed_fork:
                signal.pthread_kill(threading.get_ident(), signal.SIGURG)
                if answer := _send(request):
                    return answer[0]
            self._was_asked = True
            if not self._refusal:
                try:
                    if (code := self._arrive()) == errno.ECHILD:  # An idle tracer ends.
                        self.start_a_needed_one(_spawn)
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
        self._is_a_followed_fork |= bool(self.position[TRACED_UNTIL])
        self._lock, self.position, self.fence = threading.RLock(), new_position(), None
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


def lacks_room() -> bool:
    """Whether the system has refused a process for a tracer. That is no ban, so no task may count without it."""
    return _link.lacks_room


def end_an_idle_tracer() -> None:
    """So that its memory is free before `fn` needs any."""
    _link.dismiss()


def use_a_fence(position: memoryview, descriptor: int, folder: str) -> None:
    """Every tracer of this worker's will have one."""
    _link.position, _link.fence = position, (descriptor, os.fstat(descriptor), folder)


def open_to_the_group(leader: int) -> None:
    """Yama lets one process and its descendants in. MPI copies between ranks by that right, which has to stay."""
    _link.leader = leader


def keep_one_ready() -> None:
    """A tracer that follows the worker once `TRACE_FROM` has come."""
    _check_the_machine()
    _link.keep_one_ready()


def follow_the_worker_now() -> None:
    """If it was to be followed soon."""
    if (position := _link.position)[TRACE_FROM] and not position[TRACED_UNTIL]:
        position[TRACE_FROM] = 1
        with contextlib.suppress(OSError):
            ask("review_the_fence")


def has_seen_programs() -> bool:
    """Since the last call."""
    if has_seen := bool(_link.position[HAS_PROGRAMS]):
        _link.position[HAS_PROGRAMS] = False
    return has_seen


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
    worker, fence = os.getpid(), _link.fence

    def make_fence() -> Fence | None:
        return fence and Fence(worker, kept, fence[2], is_for_good=True)

    def become_it(arrivals: int, replies: int) -> int:
        _libc.prctl(_PR_SET_NAME, FORKED_TRACER)
        become_the_tracer(arrivals, replies, make_fence, [kept], make_observer)

    _link.start_a_needed_one(lambda arrivals, replies: os.fork() or become_it(arrivals, replies))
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


def _spawn(arrivals: int, replies: int, *, is_dormant: bool = False) -> int:
    """A fork would run the libraries' hooks, and keep the job's memory in use."""
    actions = [(os.POSIX_SPAWN_DUP2, arrivals, 0), (os.POSIX_SPAWN_DUP2, replies, 1)]
    folder = ""
    if _link.fence and is_open_as(*_link.fence[:2]):
        position, _, folder = _link.fence
        actions.append((os.POSIX_SPAWN_DUP2, position, 3))
    command = (*_IN_THE_BACKGROUND * is_dormant, *_COMMAND, "dormant" * is_dormant, str(os.getpid()), folder)
    child = os.posix_spawn(command[0], command, VARIABLES_AT_START, file_actions=actions)
    unmark(child)  # It is small and mostly brief, and no job is to fail for its memory.
    return child


def _send(request: tuple[Any, ...]) -> list[Any]:
    """The answer, or nothing if this thread is not traced."""
    pickled = pickle.dumps(request)
    buffer = ctypes.create_string_buffer(pickled, max(len(pickled), MESSAGE_BYTES))
    _libc.syscall(_long(_ASKING), _long(REQUEST), buffer, _long(len(pickled)))
    return [pickle.loads(memoryview(buffer)[1:])] if buffer[0] == ANSWERED else []
