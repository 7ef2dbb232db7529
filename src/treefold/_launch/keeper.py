"""The parent of the command of `treefold run`. It passes signals on to the command's whole tree, and outlives `run`.

It stays in the process group of both, so the terminal works as it would without them. A signal that reaches it too
was sent to more than `run`, and so has reached the command by itself.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections import defaultdict
from math import inf
from pathlib import Path

from treefold._signals import BATCH_WARNINGS
from treefold._under_run import noted_callers

FORWARDED = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, *BATCH_WARNINGS)
RELAYS = {number: signal.SIGRTMIN + index for index, number in enumerate(FORWARDED, 1)}
"""By these `run` says what it has received."""
AWAITED = {signal.SIGCHLD, *FORWARDED, *RELAYS.values(), _ORPHANED := signal.SIGRTMIN}
"""They are blocked before this program starts."""

_SAME_SENDING_S = 0.25  # systemd and Slurm signal one process after another
_POLL_S = 0.05
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_prctl = ctypes.CDLL(None).prctl  # `_libc` would load numpy.


def exit_status(code: int) -> int:
    return code if code >= 0 else 128 - code


def keep(run: int, argv: list[str]) -> int:
    _prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(_ORPHANED))
    command = subprocess.Popen(argv, close_fds=False, preexec_fn=_prepare)
    relayed = {relay: number for number, relay in RELAYS.items()}
    heard_at, due_at = defaultdict[int, float](lambda: -inf), dict[int, float]()
    while os.getppid() == run:
        _reap(command)
        if command.returncode is not None and not any(map(_is_alive, noted_callers() & {*_descendants()})):
            return exit_status(command.returncode)
        is_waiting = due_at or command.returncode is not None
        if got := signal.sigtimedwait(AWAITED, _POLL_S) if is_waiting else signal.sigwaitinfo(AWAITED):
            if got.si_signo in relayed:
                due_at.setdefault(relayed[got.si_signo], time.monotonic() + _SAME_SENDING_S)
            heard_at[got.si_signo] = time.monotonic()
            continue
        for number in [number for number, at in due_at.items() if at <= time.monotonic()]:
            if heard_at[number] < due_at.pop(number) - 2 * _SAME_SENDING_S:
                wanted = {command.pid, *noted_callers()} if number in BATCH_WARNINGS else None
                _send(number, [pid for pid in _descendants() if wanted is None or pid in wanted])
    while _send(signal.SIGKILL, _descendants()):
        _reap(command)
        time.sleep(_POLL_S)
    return 1


def _prepare() -> None:
    _prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    for number in BATCH_WARNINGS:
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())


def _reap(command: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == command.pid:
                command.returncode = os.waitstatus_to_exitcode(ended[1])


def _descendants() -> list[int]:
    """Parents come first, so that a shell cannot go on to its next step when the present one ends."""
    found = [os.getpid()]
    for pid in found:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return [*dict.fromkeys(found[1:])]


def _is_alive(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return not Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].startswith(b"Z")
    return False


def _send(number: int, pids: list[int]) -> bool:
    """Whether any could be reached."""
    has_reached = False
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)
            has_reached = True
    return has_reached


if __name__ == "__main__":
    try:
        sys.exit(keep(int(sys.argv[1]), sys.argv[2:]))
    except OSError as error:
        sys.exit(f"treefold run: {error}")
