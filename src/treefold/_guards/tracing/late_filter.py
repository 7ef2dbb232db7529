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

Installing = Generator[None, None, bool | None]
"""It goes a step further each time that the thread stops at a call, and gives whether a filter, if any, is in force."""

_PRCTL, INSTRUCTION = (157, 167), (b"\x0f\x05", b"\x01\x00\x00\xd4")
_PROGRAM_COUNTER, STACK_POINTER = (16, 32), (19, 31)
"""These four are by `Architecture.column`."""


class Borrowed:
    """A thread that runs the system call at that address for each of ours, and then goes on as it would have."""

    def __init__(self, thread: int, machine: Architecture, registers: Any, instruction: int) -> None:
        self._thread, self._machine, self._registers, self._instruction = thread, machine, registers, instruction
        self._saved, self._mask = [*registers], block(thread, (1 << 64) - 1)
        self._numbers = {name: number for number, name in names_of_calls(machine).items()}
        self._numbers |= {"prctl": _PRCTL[machine.column], "seccomp": machine.seccomp}

    def call(self, name: str, *arguments: int) -> Generator[None, None, int]:
        machine, registers, counter = self._machine, self._registers, _PROGRAM_COUNTER[self._machine.column]
        registers[:] = self._saved
        registers[counter] = self._instruction
        registers[machine.result] = number = self._numbers[name]  # x86 takes it from there.
        for each, value in zip(machine.registers, (number, *arguments) + (0,) * 6, strict=False):
            registers[each] = value
        yield
        yield
        return ctypes.c_long(registers[machine.result]).value

    def give_back(self) -> None:
        set_mask(self._thread, self._mask)
        self._registers[:] = self._saved


def _last_instruction(machine: Architecture, registers: Any) -> int:
    return int(registers[_PROGRAM_COUNTER[machine.column]]) - len(INSTRUCTION[machine.column])


def can_install(thread: int, machine: Architecture, registers: Any) -> bool:
    """For a thread that is leaving a call. One that has failed may be about to start again."""
    instruction, has_succeeded = INSTRUCTION[machine.column], ctypes.c_long(registers[machine.result]).value >= 0
    return has_succeeded and bytes_at(thread, _last_instruction(machine, registers), len(instruction)) == instruction


def install(thread: int, machine: Architecture, registers: Any) -> Installing:
    borrowed = Borrowed(thread, machine, registers, _last_instruction(machine, registers))
    flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    page = failure = yield from borrowed.call("mmap", 0, mmap.PAGESIZE, *flags, -1)
    if page > 0:
        code = narrow_filter(machine, FOLLOWED_CALLS)
        put_bytes(thread, page, code + struct.pack("HP", len(code) // 8, page))
        yield from borrowed.call("prctl", PR_SET_NO_NEW_PRIVS, 1)
        failure = yield from borrowed.call("seccomp", *FILTER_ALL_THREADS, page + len(code))
    borrowed.give_back()
    return not failure
