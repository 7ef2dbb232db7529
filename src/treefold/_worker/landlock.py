"""Starts programs that cannot empty, remove or replace files. Linux has this from 5.13 on, and "empty" from 6.2."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_T = TypeVar("_T")
_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # on x86-64 and ARM alike
_ASK_VERSION, _PATH_BENEATH, _PR_SET_NO_NEW_PRIVS = 1, 1, 38
_REMOVE, _REFER, _TRUNCATE = 0x30, 1 << 13, 1 << 14
_RIGHTS = (0, _REMOVE, _REMOVE | _REFER, _REMOVE | _REFER | _TRUNCATE)
"""By the version of Landlock."""
_libc = ctypes.CDLL(None)


def version() -> int:
    """0 where the kernel lacks it."""
    return max(_call(_CREATE_RULESET, 0, 0, _ASK_VERSION), 0)


def confined(start: Callable[[], _T], free_folders: Iterable[str]) -> _T:
    """The restriction cannot be lifted, so it is put on a thread that only calls `start`."""
    with ThreadPoolExecutor(1, initializer=restrict_this_thread, initargs=(free_folders,)) as thread:
        return thread.submit(start).result()


def restrict_this_thread(free_folders: Iterable[str]) -> None:
    rights = _RIGHTS[min(version(), len(_RIGHTS) - 1)]
    if not rights or (ruleset := _call(_CREATE_RULESET, struct.pack("=Q", rights), 8, 0)) < 0:
        return
    for folder in free_folders:
        with contextlib.suppress(OSError):
            fd = os.open(folder, os.O_PATH)
            _call(_ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, fd), 0)
            os.close(fd)
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    _call(_RESTRICT_SELF, ruleset, 0)
    os.close(ruleset)


def _call(*arguments: int | bytes) -> int:
    return int(_libc.syscall(*(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments)))
