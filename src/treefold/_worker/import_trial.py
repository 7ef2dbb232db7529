"""Where `ptrace` is forbidden, an import is first tried in a fork, whose calls go to a seccomp listener.

A listener cannot be removed, and lets a signal fail a call, so the worker itself must have none. To the user the fork
is one more worker that imports the module.
"""

import contextlib
import errno
import fcntl
import logging
import os
import pickle
import select
import signal
import socket
import struct
import threading
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from treefold._libc import die_with_parent
from treefold._pack.packet import copy_memory
from treefold._python import collector
from treefold._worker.damage import Damage
from treefold._worker.system_calls import MACHINES, bytes_at, install_listener, names_of_calls, put_bytes
from treefold._worker.tracer import ANSWERED, REQUEST

_RECEIVE, _REPLY, _GO_ON = 0xC0502100, 0xC0182101, 1
_CALL, _VERDICT = struct.Struct("=QIIiIQ6Q"), struct.Struct("=QqiI")
_asking = threading.Lock()
_RELAY_S = 60.0
_STUCK_S = 5.0  # A fork may wait for ever for a thread that only the worker has.
_machine = MACHINES.get(os.uname().machine)
_names = names_of_calls(_machine) if _machine else {}


class Outcome(NamedTuple):
    damage: Damage
    is_whole: bool = False
    """Whether the import ran to its end."""


class _Questions:
    """The fork puts them to the worker, which asks the driver."""

    ask: Callable[..., tuple[Any, list[memoryview]]]
    line: socket.socket
    trial = 0
    """The id of the fork, in it."""


def is_this_process() -> bool:
    return _Questions.trial == os.getpid()


def relayed(ask: Callable[..., tuple[Any, list[memoryview]]]) -> Callable[..., tuple[Any, list[memoryview]]]:
    """A way to ask the driver that works in the fork too."""

    def ask_anywhere(*question: Any) -> tuple[Any, list[memoryview]]:
        if not is_this_process():
            return ask(*question)
        with _asking:
            _send(_Questions.line, question)
            if (answer := _receive(_Questions.line)) is None:
                raise LookupError("no task is running")
        return answer[0], [*map(copy_memory, answer[1])]

    _Questions.ask = ask
    return ask_anywhere


def _relay(line: socket.socket) -> None:
    try:
        value, beside = _Questions.ask(*_receive(line))
    except LookupError:
        _send(line, None)
    else:
        _send(line, (value, [*map(bytes, beside)]))


def _send(line: socket.socket, message: object) -> None:
    """Unlike `write`, this call does not wait for the listener."""
    line.sendall(pickle.dumps(message))


def _receive(line: socket.socket) -> Any:
    with line.makefile("rb") as stream:  # Nothing follows a message, so none is left in its buffer.
        return pickle.load(stream)


def fork(free_starts: tuple[str, ...]) -> Outcome | None:
    """None in the fork, which is to import and then `end`. In the worker, what that did, as far as it got."""
    has_threads = len(os.listdir("/proc/self/task")) > 1
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        ours, theirs = map(stack.enter_context, socket.socketpair())
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        if not child:
            _begin(theirs)
            return None
        stack.callback(_kill, child)
        theirs.close()
        ours.settimeout(_RELAY_S)
        damage = Damage(child, free_starts)
        with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
            for listener in socket.recv_fds(ours, 1, 1)[1]:
                try:
                    return Outcome(damage, _listen(listener, ours, child, damage, may_stick=has_threads))
                finally:
                    os.close(listener)
        return Outcome(damage)
    return Outcome(Damage(0, free_starts))


def end(flush: Callable[[], None], *, has_failed: bool) -> NoReturn:
    try:
        flush()
    finally:
        os._exit(has_failed)


def _begin(to_worker: socket.socket) -> None:
    try:
        assert _machine
        os.setpgid(0, 0)
        die_with_parent()
        collector.exempt_all_objects()  # The worker's garbage may hold a file with a buffer.
        logging.disable()
        for stream in (1, 2):
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream)
        socket.send_fds(to_worker, [b"."], [listener := install_listener(_machine)])
        os.close(listener)
        _Questions.line, _Questions.trial = to_worker.dup(), os.getpid()
    except BaseException:
        os._exit(1)


def _kill(child: int) -> None:
    """With all that it has started."""
    for kill in (os.killpg, os.kill):
        with contextlib.suppress(OSError):
            kill(child, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        os.waitpid(child, 0)


def _listen(listener: int, line: socket.socket, child: int, damage: Damage, *, may_stick: bool) -> bool:
    """Whether the import has run to its end."""
    in_a_library, poll = set[int](), select.poll()
    poll.register(listener, select.POLLIN)
    poll.register(line, select.POLLIN)
    ticks, moved_at = [""], time.monotonic()
    while not (ended := os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
        events = dict(poll.poll(20))
        if events.get(line.fileno()) == select.POLLIN:
            _relay(line)
            moved_at = time.monotonic()
        elif events.get(listener, 0) & select.POLLIN:
            with contextlib.suppress(FileNotFoundError):  # A signal has ended the call.
                _judge_a_call(listener, damage, in_a_library)
            moved_at = time.monotonic()
        elif (now := _cpu_ticks(child)) != ticks:
            ticks, moved_at = now, time.monotonic()
        elif may_stick and time.monotonic() > moved_at + _STUCK_S:
            return False
    return not ended.si_status


def _cpu_ticks(process: int) -> list[str]:
    return Path(f"/proc/{process}/stat").read_text(errors="replace").rpartition(")")[2].split()[11:13]


def _judge_a_call(listener: int, damage: Damage, in_a_library: set[int]) -> None:
    token, thread, _, code, _, _, *arguments = _CALL.unpack(fcntl.ioctl(listener, _RECEIVE, bytes(_CALL.size)))
    if _names[code] == "faccessat" and arguments[0] == REQUEST:
        _answer(thread, arguments[1], arguments[2], damage, in_a_library)
    is_refused = thread not in in_a_library and damage.refuses(thread, _names[code], arguments)
    fcntl.ioctl(listener, _REPLY, _VERDICT.pack(token, 0, -errno.EACCES * is_refused, _GO_ON * (not is_refused)))


def _answer(thread: int, address: int, nbytes: int, damage: Damage, in_a_library: set[int]) -> None:
    """As a tracer would."""
    if (request := bytes_at(thread, address, nbytes)).startswith(ANSWERED):
        return
    match pickle.loads(request):
        case ("guard", _, free_starts):
            (in_a_library.discard if free_starts else in_a_library.add)(thread)
        case ("spare", *paths):
            damage.spare(*paths)
    put_bytes(thread, address, ANSWERED + pickle.dumps(None))
