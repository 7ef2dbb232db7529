"""What /proc says of a process: its own memory, and whether it is working. Most reads take microseconds at any size."""

import glob
import os
import re
import time
from collections.abc import Iterable

_PRIVATE = re.compile(rb"^(?:RssAnon|VmPTE):\s+(\d+) kB", re.MULTILINE)
_RESIDENT = re.compile(rb"^VmRSS:\s+(\d+) kB", re.MULTILINE)
_COPIED = re.compile(rb"^(?:Private_Dirty|Anonymous):\s+(\d+) kB", re.MULTILINE)
_PF_FORKNOEXEC = 0x40
_WALK_SHARE = 0.02  # of the node's time, for each fork
_walks: dict[int, tuple[float, int]] = {}
"""By fork: when its pages are next to be counted, and their last count."""
_counts_shared_pages = False


def count_shared_pages() -> None:
    """From now on a process is charged for every page that it has mapped, as some batch systems charge it.

    It keeps them from killing the node. It is off elsewhere, since fewer items then run at once. The Slurm launcher
    turns it on where the site needs it. See journal/launching.md.
    """
    global _counts_shared_pages
    _counts_shared_pages = True


def own_bytes(pid: int) -> int:
    """Its anonymous pages and its page tables, or 0 once it has ended."""
    return 1024 * sum(map(int, _PRIVATE.findall(_read(f"/proc/{pid}/status"))))


def family_bytes(pid: int, inherited_bytes: int) -> int:
    """With the programs that its main thread has started, and without what a fork shares with its parent."""
    children = children_of(pid)
    if _counts_shared_pages:
        resident = 1024 * sum(map(int, _RESIDENT.findall(_read(f"/proc/{pid}/status"))))
        return resident + sum(family_bytes(child, 0) for child in children)
    own = own_bytes(pid)
    return max(own - inherited_bytes, 0) + sum(
        max(family_bytes(child, own), _copied_bytes(child)) if _is_fork(child) else family_bytes(child, 0)
        for child in children
    )


def orphans_bytes(pids: Iterable[int]) -> int:
    """For programs whose parents have ended, as a shell does that starts one in the background."""
    return sum(_copied_bytes(pid) if _is_fork(pid) else family_bytes(pid, 0) for pid in pids)


def children_of(pid: int) -> list[int]:
    return [*map(int, _read(f"/proc/{pid}/task/{pid}/children").split())]


def _copied_bytes(fork: int) -> int:
    """A write to an inherited page changes no counter. Only a walk of all its pages shows that."""
    if (now := time.monotonic()) >= _walks.get(fork, (0.0, 0))[0]:
        for pid in [pid for pid, (due, _) in _walks.items() if due < now - 1]:
            del _walks[pid]
        began, sizes = time.thread_time(), _COPIED.findall(_read(f"/proc/{fork}/smaps_rollup"))
        nbytes = 1024 * min(map(int, sizes), default=0)  # The dirty pages of a mapped file are only cache.
        _walks[fork] = now + (time.thread_time() - began) / _WALK_SHARE, nbytes
    return _walks[fork][1]


def activity(pid: int) -> int:
    """A number that changes when it, or any process that it has started, uses the processor, reads or writes."""
    ticks = _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()[11:15]
    characters = _read(f"/proc/{pid}/io").split()[1:4:2]
    children = (child for path in glob.glob(f"/proc/{pid}/task/*/children") for child in _read(path).split())
    return sum(map(int, ticks + characters)) + sum(activity(int(child)) for child in children)


def parent_of(pid: int) -> int:
    """Or 0 once it has been reaped."""
    return sum(map(int, _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()[1:2]))


def _is_fork(pid: int) -> bool:
    fields = _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()
    return not fields or bool(int(fields[6]) & _PF_FORKNOEXEC)


def _read(path: str) -> bytes:
    try:
        fd = os.open(path, os.O_RDONLY)  # `open` would make one more system call
        try:
            return os.read(fd, 1 << 16)
        finally:
            os.close(fd)
    except OSError:
        return b""
