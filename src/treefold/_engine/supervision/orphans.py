"""Ends what a dead worker had started, so that it cannot run beside the next attempt at the item.

Orphans pass to the zygote, and to the node if that dies. A worker marks its descendants by a resource limit that
Linux no longer enforces, since a limit is inherited through a new session and an emptied environment alike.
"""

import contextlib
import os
import resource
import signal
import time
from collections.abc import Collection
from pathlib import Path

LONGEST_WAIT_S = 1.0
_RLIMIT_LOCKS = 10
_FIRST_MARK = 1 << 30
UNMARKED = -_FIRST_MARK
"""What `worker_of` gives after `unmark`."""
FORKED_TRACER = b"treefold-tracer"
"""The name of a tracer that is a fork of its worker, and so has that one's mark."""
_A_RANK = 1 << 40
"""A mark has the worker below this, and the rank above."""


def mark_descendants(worker: int) -> None:
    with contextlib.suppress(ValueError):  # A site has lowered the hard limit.
        resource.setrlimit(_RLIMIT_LOCKS, (_FIRST_MARK + worker, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def mark_rank(rank: int) -> None:
    """Tells its descendants from the other ranks', and from `mpiexec`. They are still their worker's."""
    with contextlib.suppress(ValueError):
        mark, most = resource.getrlimit(_RLIMIT_LOCKS)
        resource.setrlimit(_RLIMIT_LOCKS, (mark + (rank + 1) * _A_RANK, most))


def unmark(pid: int) -> None:
    """Its orphans are then of no worker, and end with their process group."""
    with contextlib.suppress(OSError):
        resource.prlimit(pid, _RLIMIT_LOCKS, (0, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def end_orphans(dead: Collection[int], spared: Collection[int]) -> set[int]:
    """Reap orphans, and kill those of `dead` workers. Returns the workers that still have some."""
    while True:
        orphans = {pid: worker_of(pid) for pid in _children() if pid not in spared}
        for pid, worker in orphans.items():
            if worker in dead:
                os.kill(pid, signal.SIGKILL)
        if not _reap(orphans):  # Otherwise their own children have passed to this process.
            return set(dead).intersection(orphans.values())


def end_all_children(spared: Collection[int] = ()) -> None:
    deadline = time.monotonic() + LONGEST_WAIT_S
    while (children := [pid for pid in _children() if pid not in spared]) and time.monotonic() < deadline:
        for pid in children:
            with contextlib.suppress(PermissionError):  # It has changed its user.
                os.kill(pid, signal.SIGKILL)
        if not _reap(children):
            time.sleep(0.001)


def _children() -> list[int]:
    return list(map(int, Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()))


def worker_of(pid: int) -> int | None:
    return None if (mark := mark_of(pid)) is None else mark % _A_RANK - _FIRST_MARK


def is_a_forked_tracer(pid: int) -> bool:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/comm", "rb", 0) as name:
        return name.read(32).strip() == FORKED_TRACER
    return False


def rank_of(pid: int) -> int | None:
    number = max(mark_of(pid) or 0, 0) // _A_RANK
    return number - 1 if number else None


def mark_of(pid: int) -> int | None:
    with contextlib.suppress(OSError):  # It has changed its user.
        return resource.prlimit(pid, _RLIMIT_LOCKS)[0]
    return None


def _reap(pids: Collection[int]) -> int:
    return sum(bool(os.waitpid(pid, os.WNOHANG)[0]) for pid in pids)
