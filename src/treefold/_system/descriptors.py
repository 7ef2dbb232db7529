"""This process's descriptors. Any may be closed at any time, by another thread or by the user's code."""

import contextlib
import os


def open_paths() -> dict[int, str]:
    """What each leads to. A file that is removed or replaced gets " (deleted)"."""
    paths = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            paths[descriptor] = os.readlink(f"/proc/self/fd/{descriptor}")
    return paths


def is_open_as(descriptor: int, status: os.stat_result) -> bool:
    """False also if its number has gone to another file."""
    try:
        return os.path.samestat(os.fstat(descriptor), status)
    except OSError:
        return False
