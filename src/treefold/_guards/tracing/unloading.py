"""In a tracer: stops a program before it unloads a library, as a debugger does. Only on x86-64.

glibc's loader calls the empty function `_dl_debug_state` around each change. A trap goes before its return.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import re
import struct

from treefold._guards.tracing.system_calls import bytes_at, ptrace

_AT_BASE, _POKE = 7, 4
_EMPTY_FUNCTION = re.compile(rb"(\xf3\x0f\x1e\xfa)?\xc3[\x90\x66\x0f]")
"""`endbr64`, `ret`, and the first byte of the padding."""
_TRAP_AND_RETURN = b"\xcc\xc3"


def set_a_trap(process: int) -> int:
    """As the program begins. Gives the address at which it will stop, or 0 if its loader is not ours."""
    with contextlib.suppress(OSError, AttributeError, KeyError):
        (head, offset), base = _our_loader(), _base_of(process)
        is_ours = base and os.uname().machine == "x86_64" and bytes_at(process, base, len(head)) == head
        if is_ours and (function := _EMPTY_FUNCTION.match(bytes_at(process, base + offset, 6))):
            address = base + offset + len(function[1] or b"")
            word = int.from_bytes(_TRAP_AND_RETURN + bytes_at(process, address + 2, 6), "little")
            return 0 if ptrace(_POKE, process, word, address) else address + 1
    return 0


def is_at(thread: int, address: int) -> bool:
    with contextlib.suppress(OSError, ValueError), open(f"/proc/{thread}/syscall") as file:
        return int(file.read().split()[-1], 16) == address
    return False


@functools.cache
def _our_loader() -> tuple[bytes, int]:
    """Its first page, which has its build id, and the function's offset."""
    base, function = _base_of(os.getpid()), ctypes.cast(ctypes.CDLL(None)["_dl_debug_state"], ctypes.c_void_p)
    return bytes_at(os.getpid(), base, mmap.PAGESIZE), (function.value or 0) - base


def _base_of(process: int) -> int:
    with open(f"/proc/{process}/auxv", "rb") as file:
        return int(dict(struct.iter_unpack("QQ", file.read()))[_AT_BASE])
