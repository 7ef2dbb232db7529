"""gfortran's runtime keeps a buffer for each unit, which C's `fflush` does not reach."""

import contextlib
import ctypes
import os
import re
import struct

from treefold._system.memory_maps import memory_maps

_RUNTIME = re.compile(r".*/libgfortran[^/]*\.so\.5(\.\d+)*")
"""The layouts below are those of this version, which GCC has had since 8. A wheel may bring its own copy."""
_INQUIRE, _FLUSH = struct.Struct("=i60xQ32xQQ512x"), struct.Struct("=4xi512x")
_HAS_NUMBER, _HAS_FILE = 1 << 9, 1 << 14


def runtimes() -> list[ctypes.CDLL]:
    """Those that are loaded."""
    found = []
    for path in filter(_RUNTIME.fullmatch, {each.path for each in memory_maps()}):
        with contextlib.suppress(OSError):
            runtime = ctypes.CDLL(path, os.RTLD_NOLOAD)
            found += [runtime] * (hasattr(runtime, "_gfortran_st_inquire") and hasattr(runtime, "_gfortran_st_flush"))
    return found


def flush(runtime: ctypes.CDLL, fd: int) -> bool:
    """False if the runtime has no unit for that file. `call flush()` would pass over those of `newunit=`."""
    unit, path = ctypes.c_int(-1), ctypes.create_string_buffer(b"/proc/self/fd/%d" % fd)
    question = _INQUIRE.pack(_HAS_NUMBER | _HAS_FILE, ctypes.addressof(unit), ctypes.addressof(path), len(path.value))
    runtime._gfortran_st_inquire(ctypes.create_string_buffer(question))
    if unit.value != -1:
        runtime._gfortran_st_flush(ctypes.create_string_buffer(_FLUSH.pack(unit.value)))
    return unit.value != -1
