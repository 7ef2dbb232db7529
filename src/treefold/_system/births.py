"""What tells a job's own files from those that a node had before. Touching, moving and linking change none of it."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable
from pathlib import PurePath

_WORKING_FOLDER, AT_SYMLINK_NOFOLLOW, _STATX_BTIME, _OVERLAY = -100, 0x100, 0x800, 0x794C7630
_STATX = struct.Struct("=I76xqI164x")
_MOST_LINKS = 40
_libc = ctypes.CDLL(None)


def birth_of(path: str, *, follows: bool = True) -> float:
    """0 where the file system, or a C library before glibc 2.28, tells none."""
    status, flags = ctypes.create_string_buffer(_STATX.size), 0 if follows else AT_SYMLINK_NOFOLLOW
    if not hasattr(_libc, "statx") or _libc.statx(_WORKING_FOLDER, os.fsencode(path), flags, _STATX_BTIME, status):
        return 0.0
    fields, seconds, nanoseconds = _STATX.unpack(status)
    return float(seconds + nanoseconds / 1e9) if fields & _STATX_BTIME else 0.0


def birth_of_contents(path: str) -> float:
    """A container's overlay tells none, since a file of its image is born again at the first `touch` or `chmod`."""
    status = (ctypes.c_long * 32)()
    return 0.0 if _libc.statfs(os.fsencode(path), status) or status[0] == _OVERLAY else birth_of(path)


def inode_of(path: str, *, follows: bool = True) -> tuple[int, int]:
    status = os.stat(path, follow_symlinks=follows)
    return status.st_dev, status.st_ino


def behind_links(path: str, is_own: Callable[[str], bool], *, with_the_last: bool) -> str:
    """The caller lacks the job's own links and folders, so it is asked for what they and their ".." lead to."""
    for _ in range(_MOST_LINKS):
        whole = PurePath(path)
        for start in (*reversed(whole.parents), *[whole] * (with_the_last or whole.name == "..")):
            if target := _target_of(start, is_own):
                path = str(target / whole.relative_to(start))
                break
        else:
            break
    return path


def _target_of(path: PurePath, is_own: Callable[[str], bool]) -> PurePath | None:
    if path.name == "..":
        is_a_folder = path.parent.name not in ("", "..") and os.path.isdir(path.parent)
        return path.parent.parent if is_a_folder and is_own(str(path.parent)) else None
    with contextlib.suppress(OSError):  # Another item has removed it.
        if os.path.islink(path) and is_own(str(path)):
            return path.parent / os.readlink(path)
    return None
