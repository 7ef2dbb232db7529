"""Gives up all that a root node's child has of root's, and then runs a command as an account.

It is a program of its own, so that no process of the account's has ever held the root node's memory. It runs with
`-I -S`, and so imports only the standard library.
"""

import contextlib
import ctypes
import errno
import os
import sys
from pathlib import Path

_KEYCTL = {"x86_64": 250, "aarch64": 219, "riscv64": 219, "loongarch64": 219, "ppc64le": 271, "s390x": 280}
_JOIN_SESSION_KEYRING, _LINK, _SESSION_KEYRING, _USER_KEYRING = 1, 8, -3, -4
_CAPABILITIES_3, _PR_SET_SECUREBITS = 0x20080522, 28
_libc = ctypes.CDLL(None, use_errno=True)


def become(uid: int, gid: int, *groups: int) -> None:
    _give_up_privileged_settings()
    os.setgroups(groups)
    os.setresgid(gid, gid, gid)
    os.setresuid(uid, uid, uid)
    # A change of user keeps the inheritable set, and under some securebits the others too.
    if _libc.capset((ctypes.c_uint32 * 2)(_CAPABILITIES_3, 0), (ctypes.c_uint32 * 6)()):
        raise OSError(ctypes.get_errno(), "cannot drop root's capabilities")
    _leave_roots_keyring()


def _give_up_privileged_settings() -> None:
    os.umask(0o022)
    _libc.prctl(_PR_SET_SECUREBITS, ctypes.c_ulong(0))
    if os.sched_getparam(0).sched_priority:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    os.nice(max(-os.nice(0), 0))
    with contextlib.suppress(FileNotFoundError):
        if int((score := Path("/proc/self/oom_score_adj")).read_text()) < 0:
            score.write_text("0")


def _leave_roots_keyring() -> None:
    """Whoever has a session keyring may read its keys, whatever the uid. This does what `pam_keyinit` does."""

    def keyctl(*arguments: int) -> int:
        return int(_libc.syscall(*map(ctypes.c_long, (_KEYCTL[os.uname().machine], *arguments))))

    if keyctl(_JOIN_SESSION_KEYRING, 0) >= 0:
        keyctl(_LINK, _USER_KEYRING, _SESSION_KEYRING)
    elif (number := ctypes.get_errno()) not in (errno.ENOSYS, errno.EPERM):  # With those, no job can call it either.
        raise OSError(number, f"cannot leave root's keyring: {os.strerror(number)}")


if __name__ == "__main__":
    become(*map(int, sys.argv[1].split(",")))
    os.execv(sys.argv[2], sys.argv[2:])
