"""In a tracer: makes a running process install a seccomp filter, so that it stops only at calls that change a path.

A filter cannot be taken off, and keeps setuid programs from gaining rights. So only a set-up that makes many calls gets
one. It may be deep in compiled code or in another program by then, where no code of ours can run.
"""

import ctypes
import mmap
import struct
from collections.abc import Generator
from typing import Any

from treefold._guards.tracing.interruptions import block, set_mask
from treefold._guards.tracing.set_up import FOLLOWED_CALLS
from treefold._guards.tracing.system_calls import (
    FILTER_ALL_THREADS,
    PR_SET_NO_NEW_PRIVS,
    Architecture,
    bytes_at,
    names_of_calls,
    narrow_filter,
    put_bytes,
)

Installing = Generator[None, None, bool]
"""It goes a step further each time that the thread stops at a call, and gives whether the filter is in force."""

_PRCTL, _INSTRUCTION = (157, 167), (b"\x0f\x05", b"\x01\x00\x00\xd4")
_PROGRAM_COUNTER = (16, 32)
"""These three are by `Architecture.column`."""


def can_install(thread: int, machine: Architecture, registers: Any) -> bool:
    """For a thread that is leaving a call. One that has failed may be about to start again."""
    instruction = _INSTRUCTION[machine.column]
    address = registers[_PROGRAM_COUNTER[machine.column]] - len(instruction)
    has_succeeded = ctypes.c_long(registers[machine.result]).value >= 0
    return has_succeeded and bytes_at(thread, address, len(instruction)) == instruction


def install(thread: int, machine: Architecture, registers: Any) -> Installing:
    """The thread runs the instruction of its last call again for each of ours, and then goes on as it would have."""
    saved, mask = [*registers], block(thread, (1 << 64) - 1)
    numbers = {name: number for number, name in names_of_calls(machine).items()}

    def call(*values: int) -> Generator[None, None, int]:
        registers[:] = saved
        registers[_PROGRAM_COUNTER[machine.column]] -= len(_INSTRUCTION[machine.column])
        registers[machine.result] = values[0]  # x86 takes the number from there.
        for each, value in zip(machine.registers, values + (0,) * 6, strict=False):
            registers[each] = value
        yield
        yield
        return ctypes.c_long(registers[machine.result]).value

    flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    page = failure = yield from call(numbers["mmap"], 0, mmap.PAGESIZE, *flags, -1)
    if page > 0:
        code = narrow_filter(machine, FOLLOWED_CALLS)
        put_bytes(thread, page, code + struct.pack("HP", len(code) // 8, page))
        yield from call(_PRCTL[machine.column], PR_SET_NO_NEW_PRIVS, 1)
        failure = yield from call(machine.seccomp, *FILTER_ALL_THREADS, page + len(code))
    set_mask(thread, mask)
    registers[:] = saved
    return not failure
