"""Lets memory grow at full speed, except while a `punctual_node` lacks a core for a measurement that is due.

An item can fill the headroom in 4 ms, and no system promises the node a core so soon.
As a program, it holds so many bytes for a moment. It needs only the standard library.
"""

import contextlib
import os
import struct
import sys
import time
from pathlib import Path

STEP_BYTES = 2 << 20


def _waits_for_a_core(due_at, pid):
    """Even an idle core takes a while to wake. A node that sleeps for longer is late by its own fault."""
    late_s = time.monotonic() - due_at
    return late_s > 0 and (late_s < 0.03 or any(map(_is_runnable, Path(f"/proc/{pid}/task").iterdir())))


def _is_runnable(thread):
    with contextlib.suppress(OSError):
        return (thread / "stat").read_bytes().rpartition(b") ")[2].startswith((b"R", b"T"))


def paced(steps, due):
    with open(due, "rb") as file:
        for step in steps:
            while _waits_for_a_core(*struct.unpack("dq", os.pread(file.fileno(), 16, 0))):
                time.sleep(0.0002)
            yield step


if __name__ == "__main__":
    held = [b"1" * STEP_BYTES for _ in paced(range(0, int(sys.argv[1]), STEP_BYTES), sys.argv[2])]
    time.sleep(0.2)
