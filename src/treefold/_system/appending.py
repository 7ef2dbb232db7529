"""A file that a module has opened with "w", and that a library keeps. Workers append to it, so the caller must too."""

import contextlib
import fcntl
import os

_positions: dict[int, tuple[str, int]] = {}
"""In a worker, by descriptor."""


def note(descriptor: int, path: str) -> None:
    _positions[descriptor] = path, os.lseek(descriptor, 0, os.SEEK_CUR)


def newly_written() -> list[str]:
    """Only for these is the caller's way of writing changed, since it may seek in another."""
    paths = []
    for descriptor, (path, position) in [*_positions.items()]:
        with contextlib.suppress(OSError):
            if os.lseek(descriptor, 0, os.SEEK_CUR) != position and _leads_to(descriptor, path):
                note(descriptor, path)
                paths.append(path)
    return paths


def append_to(path: str) -> None:
    """In the caller."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if _leads_to(descriptor, path):
                append_with(descriptor)


def append_with(descriptor: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_SETFL, fcntl.fcntl(descriptor, fcntl.F_GETFL) | os.O_APPEND)


def _leads_to(descriptor: int, path: str) -> bool:
    return os.readlink(f"/proc/self/fd/{descriptor}") == path
