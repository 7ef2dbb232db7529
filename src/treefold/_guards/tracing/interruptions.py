"""In a tracer: goes on with a system call that was cut short only because its thread is traced.

The kernel drops a signal that has no effect, such as most `SIGCHLD`s, but it wakes a traced thread for it. Any call
that then fails with `EINTR` is made again, and one that was to move all its bytes moves the rest. Meanwhile such
signals are blocked, so that a time limit starts again only once.
"""

import contextlib
import ctypes
import errno
import os
import signal
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from treefold._guards.tracing.system_calls import WAIT_FOR_ALL, bytes_at, path_of, ptrace, put_bytes

_RESULT, _CALL, _PLACE, _ARGUMENTS = 10, 15, 16, (14, 13, 12, 7, 9, 8)  # Only x86-64 keeps the first argument.
_READ, _WRITE, _CLOSE, _READV, _WRITEV, _SENDFILE = 0, 1, 3, 19, 20, 40
_SENDTO, _RECVFROM, _SENDMSG, _RECVMSG, _GETRANDOM, _PWRITEV2 = 44, 45, 46, 47, 318, 328
_SPLICE, _RECVMMSG, _SENDMMSG = 275, 299, 307
_PIPE_NEVER_WAITS, _NEVER_WAITS, _WAITS_FOR_ONE, _TO_BE_RESTARTED = 0x2, 0x40, 0x10000, 512
_MESSAGE = struct.Struct("16x2Q24xI4x")
"""Of an `mmsghdr`: its buffers, their number, and how many bytes have been moved."""
_MOVED_AT, _MOST_MESSAGES = 56, 1024
_PEEK, _ANCILLARY_WAS_CUT, _STREAM = 0x2, 0x8, b"0001"
_GET_MASK, _SET_MASK, _INSTRUCTION_BYTES = 0x420A, 0x420B, 2
_IGNORED_BY_DEFAULT = sum(1 << each - 1 for each in (signal.SIGCHLD, signal.SIGCONT, signal.SIGURG, signal.SIGWINCH))
STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
_ENDLESS = ("/dev/zero", "/dev/full", "/dev/random", "/dev/urandom")
_HEADER = struct.Struct("16x4Qi")
"""Of a `msghdr`: its buffers, their number, its place for ancillary data, the length of that, and its flags."""
_ANCILLARY_LENGTH = slice(40, 48)


class _Call(NamedTuple):
    number: int
    arguments: list[int]
    size: int
    """Its result if it moves all that it is to: bytes, or messages. 0 if the first call had moved nothing."""
    lent: tuple[tuple[int, bytes], ...] = ()
    """What memory must hold as it begins."""
    given_back: tuple[tuple[int, bytes], ...] = ()
    counted_at: int = 0
    """The address of the number that its result adds to, if that is not the first call's result."""


class _Interrupted:
    def __init__(self, registers: list[int], calls: list[_Call], idle_signals: int) -> None:
        self.registers, self.calls, self.idle_signals = registers, calls, idle_signals
        self.mask: int | None = None
        """The thread's own, while it is in one of the calls."""


class Interruptions:
    """Each method is given the registers of a stopped thread, and may change them."""

    def __init__(self) -> None:
        self.going_on: dict[int, _Interrupted] = {}
        self._ended: dict[int, bytes] = {}
        """The registers with which a call has ended short all the same."""
        self._headers: dict[int, bytes] = {}

    def keep_header(self, thread: int, address: int) -> None:
        """As a `recvmsg` begins. The kernel will overwrite how much room there is for ancillary data."""
        with contextlib.suppress(OSError):
            self._headers[thread] = bytes_at(thread, address, _HEADER.size)

    def woken(self, thread: int, number: int, registers: Any, withheld: int) -> None:
        """`withheld` is the mask of the signals that the tracer itself drops."""
        if earlier := self.going_on.pop(thread, None):
            registers[:] = earlier.registers
        if number in STOP_SIGNALS:
            self._ended[thread] = bytes(registers)
        goes_on_anyway = number == signal.SIGCONT and ctypes.c_long(registers[_RESULT]).value > 0  # No mask holds it.
        if self._ended.get(thread) == bytes(registers) and not goes_on_anyway:
            return
        with contextlib.suppress(OSError, struct.error):
            calls = [*_calls_to_go(thread, registers)]
            calls += _rest_of_a_message(thread, registers, self._headers.get(thread))
            if calls and (idle := _idle_signals(thread) | withheld) >> number - 1 & 1:
                self.going_on[thread] = _Interrupted([*registers], calls, idle)
                self._ended.pop(thread, None)  # Or a signal that has waited behind the mask would end it after all.
                _send_back(registers, calls[0])

    def at_the_call(self, thread: int, registers: Any) -> None:
        """It stops on its way in, and on its way out. As in any transfer, an error after some bytes is not told."""
        state = self.going_on[thread]
        if state.mask is None:
            state.mask = block(thread, state.idle_signals)
            for place in state.calls[0].lent:
                put_bytes(thread, *place)
            return
        set_mask(thread, state.mask)
        state.mask, call, result = None, state.calls.pop(0), ctypes.c_long(registers[_RESULT]).value
        for place in call.given_back[: 1 if result >= 0 else None]:  # A success has written the second.
            put_bytes(thread, *place)
        if call.counted_at:
            (moved,) = struct.unpack("I", bytes_at(thread, call.counted_at, 4))
            put_bytes(thread, call.counted_at, struct.pack("I", moved + max(result, 0)))
        else:
            state.registers[_RESULT] = state.registers[_RESULT] + max(result, 0) if call.size else registers[_RESULT]
        registers[:] = state.registers
        # A `recvmmsg` that was cut short leaves that error on its socket, for the next call.
        has_cleared_it = call.number == _RECVMMSG and -result in (errno.EINTR, _TO_BE_RESTARTED)
        if state.calls and (has_cleared_it if call.number == _RECVMMSG else result == call.size):
            _send_back(registers, state.calls[0])
        else:
            del self.going_on[thread]
            self._ended.pop(thread, None)
            if call.size and result != call.size:
                self._ended[thread] = bytes(registers)

    def forget(self, thread: int) -> None:
        self.going_on.pop(thread, None)
        self._ended.pop(thread, None)
        self._headers.pop(thread, None)


def shield(thread: int, withheld: int) -> Callable[[int], None]:
    """Keeps such signals from a thread that is entering a call. What it gives ends that."""
    with contextlib.suppress(OSError):  # It has been killed.
        mask = block(thread, _idle_signals(thread) | withheld)
        return lambda _: set_mask(thread, mask)
    return lambda _: None


def block(thread: int, signals: int) -> int:
    """It gives the mask that the thread had."""
    ptrace(_GET_MASK, thread, ctypes.addressof(mask := ctypes.c_uint64()), 8)
    set_mask(thread, mask.value | signals)
    return mask.value


def _send_back(registers: Any, call: _Call) -> None:
    registers[_RESULT] = call.number
    registers[_PLACE] -= _INSTRUCTION_BYTES
    for each, value in zip(_ARGUMENTS, call.arguments, strict=False):
        registers[each] = value


def set_mask(thread: int, signals: int) -> None:
    mask = ctypes.c_uint64(signals)
    ptrace(_SET_MASK, thread, ctypes.addressof(mask), 8)


def _idle_signals(thread: int) -> int:
    with open(f"/proc/{thread}/status", "rb") as status:
        ignored, caught = (int(line[7:], 16) for line in status if line.startswith((b"SigIgn:", b"SigCgt:")))
    return ignored | _IGNORED_BY_DEFAULT & ~caught


def _calls_to_go(thread: int, registers: Any) -> Iterator[_Call]:
    number, done = ctypes.c_long(registers[_CALL]).value, ctypes.c_long(registers[_RESULT]).value
    arguments = [registers[each] for each in _ARGUMENTS]
    if number >= 0 and number != _CLOSE and done == -errno.EINTR:
        yield _Call(number, arguments, 0)
    elif done <= 0:
        return
    elif number == _GETRANDOM and done < arguments[1]:
        yield _Call(number, [arguments[0] + done, arguments[1] - done], arguments[1] - done)
    elif number == _SENDFILE and done < arguments[3] and not path_of(thread, arguments[0]).startswith("pipe:"):
        yield _Call(number, [*arguments[:3], arguments[3] - done], arguments[3] - done)
    elif number == _SPLICE and done < arguments[4] and path_of(thread, arguments[0]).startswith("pipe:"):
        yield _Call(number, [*arguments[:4], left := arguments[4] - done, arguments[5] | _PIPE_NEVER_WAITS], left)
    elif number in (_SENDMMSG, _RECVMMSG):
        yield from _rest_of_the_messages(thread, number, arguments, done)
    elif transfer := _transfer(thread, number, arguments):
        yield from _rest_of_the_buffers(arguments[0], *transfer, done)


def _rest_of_the_buffers(
    descriptor: int, plain_call: int, flags: int, buffers: Iterable[tuple[int, int]], done: int
) -> Iterator[_Call]:
    for address, nbytes in buffers:
        if done < nbytes:
            yield _Call(plain_call, [descriptor, address + done, nbytes - done, flags, 0, 0], nbytes - done)
        done = max(done - nbytes, 0)


def _rest_of_the_messages(thread: int, number: int, arguments: list[int], done: int) -> Iterator[_Call]:
    descriptor, messages, count, flags, time_left, _ = arguments
    following, left = messages + done * _MESSAGE.size, ctypes.c_uint(count).value - done
    if number == _SENDMMSG:  # On a stream, the last one may have been sent in part.
        table, length, moved = _MESSAGE.unpack(bytes_at(thread, last := following - _MESSAGE.size, _MESSAGE.size))
        for call in _rest_of_the_buffers(descriptor, _SENDTO, flags, _buffers_at(thread, table, length), moved):
            yield call._replace(counted_at=last + _MOVED_AT)
        left = min(left, _MOST_MESSAGES - done)
    elif flags & (_NEVER_WAITS | _WAITS_FOR_ONE) or (time_left and not any(bytes_at(thread, time_left, 16))):
        return
    if left:
        yield from [_Call(number, [descriptor, following, left, flags, time_left], left)] * (1 + (number == _RECVMMSG))


def _buffers_at(thread: int, table: int, count: int) -> list[tuple[int, int]]:
    return [*struct.iter_unpack("QQ", bytes_at(thread, table, 16 * count))]


def _rest_of_a_message(thread: int, registers: Any, header: bytes | None) -> Iterator[_Call]:
    """For a `recvmsg` that may yet get ancillary data. It is made again, with what is left of its buffers."""
    descriptor, address, flags = arguments = [registers[each] for each in _ARGUMENTS[:3]]
    done = ctypes.c_long(registers[_RESULT]).value
    if not header or registers[_CALL] != _RECVMSG or done <= 0 or not _waits_for_all(thread, descriptor, flags):
        return
    table, count, control, received, marks = _HEADER.unpack(now := bytes_at(thread, address, _HEADER.size))
    buffers, rest, left = bytes_at(thread, table, 16 * count), b"", 0
    for start, nbytes in struct.iter_unpack("QQ", buffers):
        filled = min(done, nbytes)
        rest += struct.pack("QQ", start + filled, nbytes - filled)
        done, left = done - filled, left + nbytes - filled
    if left and control and not (received or marks & _ANCILLARY_WAS_CUT):
        length_at = address + _ANCILLARY_LENGTH.start
        lent = (table, rest), (length_at, header[_ANCILLARY_LENGTH])
        yield _Call(_RECVMSG, arguments, left, lent, ((table, buffers), (length_at, now[_ANCILLARY_LENGTH])))


def _transfer(thread: int, number: int, arguments: list[int]) -> tuple[int, int, list[tuple[int, int]]] | None:
    """If the call waits until it has moved all of its buffers: one that does so for a single one, and its flags."""
    descriptor, address, count, flags, *_ = arguments
    control = 0
    if number in (_SENDMSG, _RECVMSG):
        flags, (address, count, control) = count, struct.unpack("16x3Q", bytes_at(thread, address, 40))
    if number in (_WRITE, _WRITEV) or (number == _PWRITEV2 and ctypes.c_long(flags).value == -1 and not arguments[5]):
        plain_call = _WRITE
    elif number in (_SENDTO, _SENDMSG):
        plain_call = _SENDTO
    elif number in (_READ, _READV) and path_of(thread, descriptor) in _ENDLESS:
        plain_call = _READ
    elif number in (_RECVFROM, _RECVMSG) and not control and _waits_for_all(thread, descriptor, flags):
        plain_call = _RECVFROM
    else:
        return None
    if number == plain_call:
        return plain_call, flags, [(address, count)]
    return plain_call, flags, _buffers_at(thread, address, count)


def _waits_for_all(thread: int, descriptor: int, flags: int) -> bool:
    """Only a stream does."""
    if flags & (WAIT_FOR_ALL | _PEEK) != WAIT_FOR_ALL:
        return False
    path = f"/proc/{thread}/fd/{ctypes.c_int(descriptor).value}"
    if b"TCP" in os.getxattr(path, "system.sockprotoname"):
        return True
    inode = b"%d" % os.stat(path).st_ino
    with open(f"/proc/{thread}/net/unix", "rb") as table:
        return any(row[6:7] == [inode] and row[4] == _STREAM for row in map(bytes.split, table))
