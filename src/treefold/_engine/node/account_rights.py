"""What a root node's machine says of an account just now. Any of this may wait for a directory server."""

import ctypes
import errno
import os
import time
from ctypes import c_char_p, c_long, c_uint32
from typing import NamedTuple, TypeVar

_BUFFER_BYTES, _SETTLE_S = 1 << 16, 0.1
_NO_SHELLS = "nologin", "false"
_libc = ctypes.CDLL(None)
Entry = TypeVar("Entry", bound=ctypes.Structure)


class Rights(NamedTuple):
    uid: int
    gid: int
    groups: tuple[int, ...]
    home: str
    shell: str


def rights_of(name: str, known: Rights | None) -> Rights | str:
    """Or why it may run nothing. It raises `OSError` if that is not known.

    A change from the `known` ones must show twice, since the lists may be rewritten in place.
    """
    if (found := _look_up(name)) != known and known:
        time.sleep(_SETTLE_S)
        if _look_up(name) != found:
            raise OSError(f"the account {name} is being changed")
    return found


def _look_up(name: str) -> Rights | str:
    for path in ("/etc/passwd", "/etc/group"):  # A later source would hide their failure, by not having the name.
        with open(path, "rb") as file:
            if not file.read(1):
                raise OSError(f"{path} is empty")
    if not (user := _entry("getpwnam_r", name, _User)):
        return f"its machine has no account {name}"
    if not user.uid:
        return f"{name} is root there, and no job runs as root"
    if os.path.basename(shell := os.fsdecode(user.shell or b"")) in _NO_SHELLS:
        return f"the account {name} may not log in there: its shell is {shell}"
    if _has_expired(name):
        return f"the account {name} has expired there"
    groups = tuple(sorted({*os.getgrouplist(name, user.gid)}))
    return Rights(user.uid, user.gid, groups, os.fsdecode(user.home or b""), shell)


def _has_expired(name: str) -> bool:
    try:
        shadow = _entry("getspnam_r", name, _Shadow)
    except FileNotFoundError:  # Many directories have no such list.
        return False
    return bool(shadow and 0 <= shadow.expires_on <= time.time() // 86400)


def _entry(function: str, name: str, kind: type[Entry]) -> Entry | None:
    """Python's `pwd` takes a failed look-up for a missing account, and `spwd` went in 3.13."""
    entry, found, buffer = kind(), ctypes.c_void_p(), ctypes.create_string_buffer(_BUFFER_BYTES)
    entry.buffer = buffer  # Its texts lie there.
    arguments = os.fsencode(name), ctypes.byref(entry), buffer, ctypes.c_size_t(_BUFFER_BYTES), ctypes.byref(found)
    if (number := getattr(_libc, function)(*arguments)) not in (0, errno.ESRCH):
        raise OSError(number, f"cannot look up the account {name}: {os.strerror(number)}")
    return entry if found else None


class _User(ctypes.Structure):
    _fields_ = (
        *(("name", c_char_p), ("password", c_char_p), ("uid", c_uint32), ("gid", c_uint32)),
        *(("comment", c_char_p), ("home", c_char_p), ("shell", c_char_p)),
    )


class _Shadow(ctypes.Structure):
    _fields_ = ("texts", c_char_p * 2), ("ages", c_long * 5), ("expires_on", c_long), ("flags", c_long)
