"""This process's descendants, and which of them it has to signal for all to get a signal once."""

import contextlib
import os
import re
import signal
from collections.abc import Callable
from pathlib import Path

_SHELLS = {"ash", "bash", "dash", "ksh", "sh", "zsh"}
_FORWARDERS = {"dumb-init", "mpiexec", "mpirun", "srun", "sudo", "timeout", "tini", "uv"}


def descendants(follows: Callable[[int, int], bool] = lambda parent, child: True) -> list[int]:
    """Parents come first, so that a shell cannot go on to its next step when the present one ends."""
    found = [os.getpid()]
    for pid in found:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                children = map(int, _read(pid, f"task/{thread}/children").split())
                found += [child for child in children if follows(pid, child)]
    return [*dict.fromkeys(found[1:])]


def to_signal(number: int) -> tuple[list[int], list[int]]:
    """Those that get it from nobody else, and those whose parents are expected to pass it on.

    Nodes are in neither: a caller needs its own until it has saved, and then stops them.
    """
    everyone = descendants(lambda _, child: not _starts_a_node(child))
    own = {*descendants(lambda parent, child: not _passes_on(number, parent, child))}
    # To one that it simply ends, a second copy does no harm.
    own |= {pid for pid in everyone if not _handles(pid, number)}
    return [pid for pid in everyone if pid in own], [pid for pid in everyone if pid not in own]


def is_alive(pid: int) -> bool:
    return _status(pid, "State")[:1] not in ("", "Z")


def is_in_our_group(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return os.getpgid(pid) == os.getpgrp()
    return False


def is_in_our_session(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return os.getsid(pid) == os.getsid(0)
    return False


def _starts_a_node(pid: int) -> bool:
    return bool(re.search(r"treefold.node.--supervised", _read(pid, "cmdline")))


def _passes_on(number: int, parent: int, child: int) -> bool:
    """A shell runs no trap while it waits for a step, unless that is in the background, where SIGQUIT is ignored."""
    program = ""
    with contextlib.suppress(OSError):
        program = Path(f"/proc/{parent}/exe").readlink().name
    if program in _SHELLS:
        return _has(parent, "SigCgt", number) and _has(child, "SigIgn", signal.SIGQUIT)
    return _status(parent, "Name") in _FORWARDERS and _has(parent, "SigCgt", number)


def _handles(pid: int, number: int) -> bool:
    """What a process waits for in `sigwait` does not show as blocked."""
    return _has(pid, "SigCgt", number) or _has(pid, "SigBlk", number) or "sigtimedwait" in _read(pid, "wchan")


def _has(pid: int, mask: str, number: int) -> bool:
    return bool(int(_status(pid, mask) or "0", 16) >> (number - 1) & 1)


def _status(pid: int, field: str) -> str:
    match = re.search(rf"^{field}:\s*(.*)", _read(pid, "status"), re.MULTILINE)
    return match[1] if match else ""


def _read(pid: int, name: str) -> str:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    return ""
