"""What /proc says of a process: its own memory, and whether it is working. Most reads take microseconds at any size."""

import contextlib
import glob
import mmap
import os
import re
import sys
import time
from collections.abc import Iterator

from treefold._engine.supervision.orphans import UNMARKED, is_a_forked_tracer, worker_of

_PRIVATE = re.compile(rb"^(?:RssAnon|VmPTE):\s+(\d+) kB", re.MULTILINE)
_TABLES = re.compile(rb"\nVmPTE:\s+(\d+) kB")
_RESIDENT = re.compile(rb"^VmRSS:\s+(\d+) kB", re.MULTILINE)
_PROPORTIONAL = re.compile(rb"^(?:Pss_Anon|VmPTE):\s+(\d+) kB", re.MULTILINE)
_OF_FILES = re.compile(rb"^RssFile:\s+(\d+) kB", re.MULTILINE)
_COPIED = re.compile(rb"^(?:Private_Dirty|Anonymous):\s+(\d+) kB", re.MULTILINE)
_NO_FILE = re.compile(r"[^/]|/(proc|sys|dev(?!/shm/))/|.* \(deleted\)$")
_PF_FORKNOEXEC = 0x40
WALK_SHARE = 0.02  # of the node's time, for each process
FORKED_TRACER_BYTES = 8 << 20  # of the pages that it has inherited, those that it copies
_TABLES_S, _TABLES_PAGES = 2.0, 256
"""A worker's page tables are read again after so long, or once it has gained or lost so many pages."""
_walks: dict[tuple[int | None, ...], tuple[float, int]] = {}
"""By a parent and its forks: when their pages are next to be counted, and the last count."""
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


def proportional_bytes(pid: int) -> int:
    """The same, with a page that forks share divided among them. It walks all its pages."""
    return 1024 * sum(
        map(int, _PROPORTIONAL.findall(_read(f"/proc/{pid}/smaps_rollup") + _read(f"/proc/{pid}/status")))
    )


def charged_bytes(status: bytes) -> int:
    """For a process that is no fork, from its `status` file."""
    return 1024 * sum(map(int, (_RESIDENT if _counts_shared_pages else _PRIVATE).findall(status)))


def family_bytes(pid: int, inherited_bytes: int) -> int:
    """With the programs that its main thread has started, and without what a fork shares with its parent."""
    children = [child for child in children_of(pid) if worker_of(child) != UNMARKED]  # That is a tracer, starting.
    if _counts_shared_pages:
        resident = 1024 * sum(map(int, _RESIDENT.findall(_read(f"/proc/{pid}/status"))))
        return resident + sum(family_bytes(child, 0) for child in children)
    own, forks = own_bytes(pid), [child for child in children if _is_fork(child)]
    of_programs = sum(family_bytes(child, 0) for child in children if child not in forks)
    copiers = [fork for fork in forks if _file_pages(fork) not in ([], _file_pages(pid))]
    of_forks = max(sum(family_bytes(fork, own) for fork in forks), _copied_bytes(pid, copiers))
    return max(own - inherited_bytes, 0) + of_programs + of_forks


class Gauge:
    """`family_bytes` for one that is asked often. With no children, two files that stay open tell it far sooner."""

    def __init__(self, pid: int, inherited_bytes: int) -> None:
        self._pid, self._inherited_bytes = pid, inherited_bytes
        self._fds: list[int] = []
        self._has_children = False
        self._tables_bytes, self._tables_pages, self._tables_due = 0, 0, 0.0

    def family_bytes(self, now: float, searches: bool = True) -> int:
        """Unless it `searches`, one that had no children is taken to have none."""
        try:
            for name in ("statm", f"task/{self._pid}/children")[len(self._fds) :]:
                self._fds.append(os.open(f"/proc/{self._pid}/{name}", os.O_RDONLY))
            if searches:
                self._has_children = bool(os.pread(self._fds[1], 1, 0))
            if not self._has_children:
                return self._own_bytes(now)
        except OSError:  # it has ended, or no descriptor is left
            self.close()
        return family_bytes(self._pid, self._inherited_bytes)

    def close(self) -> None:
        """It may be used again."""
        while self._fds:
            os.close(self._fds.pop())

    def _own_bytes(self, now: float) -> int:
        resident, shared = map(int, os.pread(self._fds[0], 256, 0).split()[1:3])
        if _counts_shared_pages or not resident:
            return resident * mmap.PAGESIZE
        if now >= self._tables_due or abs(resident - self._tables_pages) > _TABLES_PAGES:
            self._tables_bytes = 1024 * sum(map(int, _TABLES.findall(_read(f"/proc/{self._pid}/status"))))
            self._tables_pages, self._tables_due = resident, now + _TABLES_S
        return max((resident - shared) * mmap.PAGESIZE + self._tables_bytes - self._inherited_bytes, 0)


def orphan_bytes(pid: int, inherited_bytes: int) -> int:
    """For a program whose parent has ended, as a shell does that starts one in the background, or for a tracer.

    Every worker may have a tracer, and walks of their pages would fill the node's loop.
    """
    if worker_of(pid) == UNMARKED:  # That tracer is a new Python.
        return own_bytes(pid)
    if is_a_forked_tracer(pid):
        return max(own_bytes(pid) - inherited_bytes, 0) + FORKED_TRACER_BYTES
    return _copied_bytes(None, [pid]) if _is_fork(pid) else family_bytes(pid, 0)


def children_of(pid: int) -> list[int]:
    return [*map(int, _read(f"/proc/{pid}/task/{pid}/children").split())]


def _copied_bytes(parent: int | None, forks: list[int]) -> int:
    """A write to an inherited page changes no counter. Only a walk of all the pages shows that."""
    if not forks:
        return 0
    now = time.monotonic()
    due_at, last_bytes = _walks.get(family := (parent, *forks), (now, 0))
    if now >= due_at:
        for old in [each for each, (due, _) in _walks.items() if due < now - 1]:
            del _walks[old]
        began, parents_shared = time.thread_time(), _pages(parent)[1] if parent else sys.maxsize
        private, shared = zip(*map(_pages, forks), strict=True)
        # What the parent has rewritten, its forks still share with each other.
        nbytes = sum(private) + max(max(shared) - parents_shared, 0)
        is_whole = all(_is_fork(fork) and own_bytes(fork) for fork in forks)  # One that ends leaves others its pages.
        pause_s = (time.thread_time() - began) / WALK_SHARE / len(family)
        _walks[family] = now + pause_s, nbytes if is_whole else last_bytes
    return _walks[family][1]


def _file_pages(pid: int) -> list[bytes]:
    """A fork begins with none. A program that is starting looks like one, but has its parent's own address space."""
    return _OF_FILES.findall(_read(f"/proc/{pid}/status"))


def _pages(pid: int) -> tuple[int, int]:
    """The bytes of its private and of its shared anonymous ones."""
    dirty, anonymous = [1024 * int(each) for each in _COPIED.findall(_read(f"/proc/{pid}/smaps_rollup"))] or (0, 0)
    private = min(dirty, anonymous)  # The dirty pages of a mapped file are only cache.
    return private, anonymous - private


def activity(pid: int, *, is_coarse: bool = False) -> int:
    """A number that changes when it, or any process that it has started, uses the processor, reads or writes."""
    ticks = _stat(pid)[11:15]
    characters = _read(f"/proc/{pid}/io").split()[1:4:2]
    if is_coarse:  # It takes a second of work, or a megabyte.
        return sum(map(int, ticks)) // 100 + sum(map(int, characters)) // (1 << 20)
    return sum(map(int, ticks + characters)) + sum(map(activity, _all_threads_children(pid)))


def files_being_written(pid: int, is_locked: bool) -> Iterator[str]:
    """By it or any process that it has started, other than by appending. Or else those that it has locked to write.

    It touches none, since their disk may hang.
    """
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError, IndexError):  # It has been closed.
            path, facts = os.readlink(link), _read(link.replace("/fd/", "/fdinfo/")).split()
            overwrites = (flags := int(facts[3], 8)) & os.O_ACCMODE and not flags & os.O_APPEND
            if (b"WRITE" in facts if is_locked else overwrites) and not _NO_FILE.match(path):
                yield path
    for child in _all_threads_children(pid):
        yield from files_being_written(child, is_locked)


def _all_threads_children(pid: int) -> list[int]:
    return [int(child) for path in glob.glob(f"/proc/{pid}/task/*/children") for child in _read(path).split()]


def parent_of(pid: int) -> int:
    """Or 0 once it has been reaped."""
    return sum(map(int, _stat(pid)[1:2]))


def _is_fork(pid: int) -> bool:
    fields = _stat(pid)
    return not fields or bool(int(fields[6]) & _PF_FORKNOEXEC)


def _stat(pid: int | None) -> list[bytes]:
    """The fields after its name."""
    return _read(f"/proc/{pid}/stat").rpartition(b")")[2].split()


def _read(path: str) -> bytes:
    try:
        fd = os.open(path, os.O_RDONLY)  # `open` would make one more system call
        try:
            return os.read(fd, 1 << 16)
        finally:
            os.close(fd)
    except OSError:
        return b""
