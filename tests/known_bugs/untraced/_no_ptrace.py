"""Forbids `ptrace` to this process and all that it starts, as some containers do. With --control it does not."""

import ctypes
import platform
import struct
import sys

if "--control" not in sys.argv:
    number = {"x86_64": 101, "aarch64": 117}[platform.machine()]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    code, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps)), ctypes.CDLL(None)
    assert not libc.prctl(38, 1, 0, 0, 0)
    assert not libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0)
