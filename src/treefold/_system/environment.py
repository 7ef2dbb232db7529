"""The environment that this process began with, which tells what the program has set since."""

import contextlib
import os
import time
from pathlib import Path

LOCAL_NODE = "TREEFOLD_LOCAL_NODE"
"""It is set for a node that has its caller's machine and variables, as have all others of its cluster."""
LONE_NODE = "TREEFOLD_LONE_NODE"
"""It is set for a local node that has no other, and so cannot lose an item to one."""


def private_to(pid: int) -> str:
    """Its value for a node whose key only that process has."""
    return f"for {pid} alone"


def state_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")).absolute() / "treefold"


def _read() -> dict[bytes, bytes]:
    """`setproctitle` writes over the kernel's copy. Then the environment at treefold's import has to stand for it."""
    with contextlib.suppress(OSError):
        entries = [entry.partition(b"=") for entry in Path("/proc/self/environ").read_bytes().split(b"\0")[:-1]]
        if entries and all(equals for _, equals, _ in entries):
            return {name: value for name, _, value in entries}
    return {os.fsencode(name): os.fsencode(value) for name, value in os.environ.items()}


def _started_at_ns() -> int:
    with contextlib.suppress(OSError, AttributeError):  # off Linux
        ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
        return time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME) + ticks * 10**9 // os.sysconf("SC_CLK_TCK")
    return time.time_ns()


VARIABLES_AT_START, STARTED_AT_NS = _read(), _started_at_ns()
