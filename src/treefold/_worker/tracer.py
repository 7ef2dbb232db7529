"""Shows a process the system calls with which a worker and its descendants name files.

A seccomp filter picks the calls, and ptrace stops at them. A seccomp listener would be simpler, but a signal can then
make `stat` fail, and so change an answer.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import signal
import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple, NoReturn, Protocol

from treefold._worker.short_writes import ShortWrites


class _Machine(NamedTuple):
    column: int
    """In `_CALLS`."""
    audit_code: int
    seccomp: int
    register_count: int
    registers: tuple[int, ...]
    """Those of the call's number, and of its arguments."""


_MACHINES = {
    "x86_64": _Machine(0, 0xC000003E, 317, 27, (15, 14, 13, 12, 7, 9)),
    "aarch64": _Machine(1, 0xC00000B7, 277, 34, (8, 0, 1, 2, 3, 4)),
}
_CALLS: dict[str, tuple[int | None, int | None]] = {
    "open": (2, None),
    "creat": (85, None),
    "openat": (257, 56),
    "openat2": (437, 437),
    "stat": (4, None),
    "lstat": (6, None),
    "access": (21, None),
    "readlink": (89, None),
    "chdir": (80, 49),
    "newfstatat": (262, 79),
    "statx": (332, 291),
    "faccessat": (269, 48),
    "faccessat2": (439, 439),
    "readlinkat": (267, 78),
    "execve": (59, 221),
    "execveat": (322, 281),
    "link": (86, None),
    "linkat": (265, 37),
    "symlink": (88, None),
    "symlinkat": (266, 36),
    "getdents": (78, None),
    "getdents64": (217, 61),
    "mmap": (9, 222),
    "truncate": (76, 45),
    "unlink": (87, None),
    "rmdir": (84, None),
    "unlinkat": (263, 35),
    "mkdir": (83, None),
    "mkdirat": (258, 34),
    "rename": (82, None),
    "renameat": (264, 38),
    "renameat2": (316, 276),
    "io_uring_setup": (425, 425),
    "chroot": (161, 51),
    "pivot_root": (155, 41),
    "setns": (308, 268),
}
_AT_EMPTY_PATH = 0x1000
_NAMES_NO_FILE = {"newfstatat": (3, _AT_EMPTY_PATH), "statx": (2, _AT_EMPTY_PATH), "mmap": (3, 0x20)}
"""An argument, and the flag in it with which the call is `fstat`, or maps plain memory."""

_CONTINUE, _TO_THE_CALL, _GET_REGISTERS, _SET_REGISTERS, _SEIZE, _LISTEN = 7, 24, 0x4204, 0x4205, 0x4206, 0x4208
_MARK_CALLS, _AT_A_CALL = 1, signal.SIGTRAP | 0x80
_FOLLOW_ALL, _STOP_FOR_SECCOMP, _KILL_AT_EXIT = 0x1E, 0x80, 1 << 20
_EXECUTED, _FILTERED, _STOPPED, _ANY_CHILD = 4, 7, 128, 0x40000000
_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
_PR_SET_NO_NEW_PRIVS, _PR_SET_PTRACER = 38, 0x59616D61
_SET_FILTER, _KEEP_SPECULATING = 1, 4  # Before Linux 5.16, a filter would otherwise slow all arithmetic.
_LONGEST_PATH = 4096

_libc = ctypes.CDLL(None, use_errno=True)
_long = ctypes.c_long


class Observer(Protocol):
    def called(self, thread: int, call: str, arguments: Sequence[int]) -> None:
        """The call has yet to take effect."""

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None: ...


def trace_this_process(make_observer: Callable[[], Observer], kept_descriptor: int) -> None:
    """For good. The observer is made in the tracer. It raises `OSError` if the system refuses."""
    if not (machine := _MACHINES.get(platform.machine())):
        raise OSError(errno.ENOSYS, f"treefold does not know the system calls of {platform.machine()}")
    worker, (from_tracer, to_worker), (from_worker, to_tracer) = os.getpid(), os.pipe(), os.pipe()
    with open(from_tracer, "rb", 0) as replies, open(to_tracer, "wb", 0) as requests:
        try:
            if not (child := os.fork()):
                _become_the_tracer(worker, machine, make_observer, (from_worker, to_worker, kept_descriptor))
        finally:
            os.close(to_worker)
            os.close(from_worker)
        os.waitpid(child, 0)
        _libc.prctl(_PR_SET_PTRACER, _long(int(replies.readline() or 0)), _long(0), _long(0), _long(0))
        requests.write(b"!")
        if code := int(replies.readline() or errno.ECHILD):
            raise OSError(code, f"ptrace: {os.strerror(code)}")
    _install_filter(machine)


def text_at(thread: int, address: int) -> bytes:
    return bytes_at(thread, address, _LONGEST_PATH).partition(b"\0")[0]


def bytes_at(thread: int, address: int, nbytes: int) -> bytes:
    """Fewer where the next page is not mapped, and none at a bad address."""
    buffer, first = ctypes.create_string_buffer(nbytes), min(-address % mmap.PAGESIZE or nbytes, nbytes)
    local = struct.pack("QQ", ctypes.addressof(buffer), nbytes)
    remote = struct.pack("QQQQ", address, first, (address + first) % (1 << 64), nbytes - first)
    count = _libc.process_vm_readv(thread, local, _long(1), remote, _long(2), _long(0))
    if count < 0 and (code := ctypes.get_errno()) not in (errno.EFAULT, errno.ESRCH):
        raise OSError(code, f"process_vm_readv: {os.strerror(code)}")
    return buffer.raw[: max(count, 0)]


def _numbers(machine: _Machine) -> dict[int, str]:
    return {number: name for name, numbers in _CALLS.items() if (number := numbers[machine.column]) is not None}


def _install_filter(machine: _Machine) -> None:
    load, equals, has_bits, give, allow, trace = 0x20, 0x15, 0x45, 0x06, 0x7FFF0000, 0x7FF00000
    steps = [(load, 0, 0, 4), (equals, 1, 0, machine.audit_code), (give, 0, 0, allow), (load, 0, 0, 0)]
    for number, name in _numbers(machine).items():
        then = [(give, 0, 0, trace)]
        if name in _NAMES_NO_FILE:
            argument, flag = _NAMES_NO_FILE[name]
            then = [(load, 0, 0, 16 + 8 * argument), (has_bits, 0, 1, flag), (give, 0, 0, allow), *then]
        steps += [(equals, 0, len(then), number), *then]
    steps.append((give, 0, 0, allow))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, _long(1), _long(0), _long(0), _long(0))
    if _libc.syscall(_long(machine.seccomp), _long(_SET_FILTER), _long(_KEEP_SPECULATING), program):
        raise OSError(ctypes.get_errno(), f"seccomp: {os.strerror(ctypes.get_errno())}")


def _become_the_tracer(
    worker: int, machine: _Machine, make_observer: Callable[[], Observer], descriptors: tuple[int, int, int]
) -> NoReturn:
    """It is no child of the worker's, whose code may wait for all of those. It ends with the last that it traces."""
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        if os.fork():
            os._exit(0)
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, *descriptors}:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        observer = make_observer()
        os.write(descriptors[1], b"%d\n" % os.getpid())
        os.read(descriptors[0], 1)
        # Without a tracer the filtered calls would fail, and `fn` might take that for an answer.
        is_refused = _ptrace(_SEIZE, worker, _FOLLOW_ALL | _MARK_CALLS | _STOP_FOR_SECCOMP | _KILL_AT_EXIT)
        os.write(descriptors[1], b"%d\n" % (ctypes.get_errno() if is_refused else 0))
        _serve(machine, observer)
    finally:
        os._exit(0)


def _ptrace(request: int, thread: int, data: int, address: int = 0) -> int:
    return int(_libc.ptrace(_long(request), _long(thread), _long(address), _long(data)))


def _serve(machine: _Machine, observer: Observer) -> NoReturn:
    names, registers = _numbers(machine), (ctypes.c_uint64 * machine.register_count)()
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(registers), 0)
    writes = ShortWrites()
    while True:
        thread, status = os.waitpid(-1, _ANY_CHILD)
        if not os.WIFSTOPPED(status) or status >> 16 == _EXECUTED:
            writes.forget(thread)
        if not os.WIFSTOPPED(status):
            continue
        event, number, vector[1] = status >> 16, os.WSTOPSIG(status), ctypes.sizeof(registers)
        if event in (_FILTERED, _EXECUTED) and not _ptrace(_GET_REGISTERS, thread, ctypes.addressof(vector), 1):
            try:
                if vector[1] != ctypes.sizeof(registers):
                    observer.lose_sight("fn ran a 32-bit program")
                elif event == _EXECUTED:
                    observer.executed(thread)
                else:
                    call, *arguments = (registers[each] for each in machine.registers)
                    observer.called(thread, names[call], arguments)
            except Exception as error:
                observer.lose_sight(str(error))
        has_registers = not event and not _ptrace(_GET_REGISTERS, thread, ctypes.addressof(vector), 1)
        if has_registers and machine is _MACHINES["x86_64"] and vector[1] == ctypes.sizeof(registers):
            before = [*registers]
            if number == _AT_A_CALL:
                writes.at_the_call(thread, registers)
            else:
                writes.signalled(thread, number, registers)
            if before != [*registers]:
                _ptrace(_SET_REGISTERS, thread, ctypes.addressof(vector), 1)
        if event == _STOPPED and number in _STOP_SIGNALS:
            _ptrace(_LISTEN, thread, 0)
        else:
            request = _TO_THE_CALL if thread in writes.interrupted else _CONTINUE
            _ptrace(request, thread, 0 if event or number == _AT_A_CALL else number)
