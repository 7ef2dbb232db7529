"""What tells a job's own files from those that a node had before. Touching, moving and linking change none of it."""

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


def behind_links(path: str, is_followed: Callable[[str], bool], *, with_the_last: bool) -> str:
    """The caller lacks the job's own links, so it is asked for what they lead to."""
    for _ in range(_MOST_LINKS):
        whole = PurePath(path)
        starts = map(str, (*reversed(whole.parents), *[whole] * with_the_last))
        if not (link := next((each for each in starts if os.path.islink(each) and is_followed(each)), "")):
            break
        try:
            path = str(PurePath(link).parent / os.readlink(link) / whole.relative_to(link))
        except OSError:  # Another item has removed it.
            break
    return path
