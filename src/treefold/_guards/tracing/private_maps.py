"""In a tracer: makes the maps of an attempt that has lost its item private. It may be deep in a compiled kernel."""

import ctypes
import mmap
import os
from typing import Any

from treefold._guards.tracing.late_filter import INSTRUCTION, STACK_POINTER, Borrowed, Installing
from treefold._guards.tracing.system_calls import Architecture, bytes_at, put_bytes
from treefold._system.memory_maps import MemoryMap, memory_maps

_PRIVATE_IN_PLACE = mmap.MAP_PRIVATE | 0x10 | 0x4000  # fixed, and with no reserve
_RED_ZONE_BYTES, _RESTARTS = 256, range(-516, -511)


def is_to_restart(machine: Architecture, registers: Any) -> bool:
    """Its call, so that it will stop again before it stores anything."""
    number, result = (ctypes.c_long(registers[each]).value for each in (machine.registers[0], machine.result))
    return number >= 0 and result in _RESTARTS


def make_private(thread: int, machine: Architecture, registers: Any, maps: list[MemoryMap]) -> Installing:
    """For a thread that has stopped anywhere but on its way into a call."""
    (kernels,) = (each.addresses for each in memory_maps(process=thread) if each.path == "[vdso]")
    instruction = kernels.start + bytes_at(thread, kernels.start, len(kernels)).index(INSTRUCTION[machine.column])
    below = registers[STACK_POINTER[machine.column]] - _RED_ZONE_BYTES
    borrowed = Borrowed(thread, machine, registers, instruction)
    for each in maps:
        put_bytes(thread, address := below - len(name := os.fsencode(each.path) + b"\0"), name)
        file = yield from borrowed.call("openat", -1, address, os.O_RDONLY)
        flags = mmap.PROT_READ | mmap.PROT_WRITE, _PRIVATE_IN_PLACE | mmap.MAP_ANONYMOUS * (file < 0)
        yield from borrowed.call("mmap", each.addresses.start, len(each.addresses), *flags, file, each.offset)
        yield from borrowed.call("close", file)
    borrowed.give_back()
    return None
