"""Runs a command with `ptrace` forbidden, as some containers do."""

import ctypes
import os
import platform
import struct
import sys

NOT_VOUCHED_FOR = [sys.executable, "-P", __file__]
NO_PTRACE = [*NOT_VOUCHED_FOR, "env", "TREEFOLD_NO_GUARD=1"]


def forbid():
    """For this process and all that it starts."""
    number = {"x86_64": 101, "aarch64": 117}[platform.machine()]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    code, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in steps)), ctypes.CDLL(None)
    assert not libc.prctl(38, 1, 0, 0, 0)
    assert not libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0)


if __name__ == "__main__":
    forbid()
    os.execvp(sys.argv[1], sys.argv[1:])
