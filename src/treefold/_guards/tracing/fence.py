"""In a tracer: holds a call that would change a file until its worker has a lease.

While the lease lasts, a thread stops at no call. It stops at all once that has lapsed, and in a repeat. So no seccomp
filter is needed, which could never be taken off and would keep setuid programs from their rights.
"""

import contextlib
import fcntl
import functools
import mmap
import os
import re
import sys
from collections.abc import Callable, Iterable, Sequence

from treefold._engine.core.position import (
    ADDS_TO_ITS_OWN,
    HAS_PROGRAMS,
    IS_A_REPEAT,
    LEASE,
    POSITION_BYTES,
    TASK,
    TRACE_FROM,
    TRACED_UNTIL,
)
from treefold._engine.supervision.lease import POLL_S, Lease, now_ns
from treefold._guards.tracing.dormant import FIRST_LOOK_S
from treefold._guards.tracing.program_files import plainly_opened
from treefold._guards.tracing.system_calls import LOCKING, bytes_at, flags_of_an_open, path_in, width_of_a_path
from treefold._system.environment import LOCAL_NODE, VARIABLES_AT_START

_TARGET_OF = {"splice": 2, "copy_file_range": 2}
_WRITES = ("write", "pwrite", "sendfile", "ftruncate", "fallocate", *_TARGET_OF)
_WRITABLE_MAP = re.compile(r"^\S+ .w.s \S+ \S+ \S+ +(/.*)$", re.MULTILINE)
_ON_TIME_S = 0.25
_Stamp = tuple[int, int, int, int]


class Fence:
    def __init__(self, worker: int, position: int, folder: str, *, is_for_good: bool = False) -> None:
        """`position` is a descriptor of the worker's."""
        self.worker, self._position = worker, memoryview(mmap.mmap(position, POSITION_BYTES)).cast("q")
        self._lease, self._is_for_good = Lease(self._position, folder, plainly_opened), is_for_good
        self._needs_a_lease = is_for_good or LOCAL_NODE.encode() not in VARIABLES_AT_START
        """A local node shares its caller's fate, and asks for none. A checkpoint's worker may outlive both."""
        self.held: dict[int, int] = {}
        """With the status of each one's stop."""
        self.follows_the_worker = self.sees_every_call = self._has_lapsed = False
        self._leased_until = self._tried_from = 0
        self._as_left: set[_Stamp] = set()
        """Of the files that nobody else has changed since the lease lapsed. An item may go on writing those."""
        self._made: set[str] = set()
        """The files that items have made since then."""

    @property
    def is_wanted(self) -> bool:
        return bool(self._position[TRACE_FROM])

    def review(self, threads: Iterable[int], seize: Callable[[int], bool]) -> bool:
        """Whether the threads have to be interrupted: to be let go, or to stop at every call from now on."""
        position, had_followed, had_seen_all = self._position, self.follows_the_worker, self.sees_every_call
        if not (self._is_for_good or 0 < position[TRACE_FROM] <= now_ns()):
            self.follows_the_worker, self._tried_from = False, 0
        elif not had_followed and position[TASK] and self._tried_from != position[TRACE_FROM] + 1:
            self._tried_from = position[TRACE_FROM] + 1  # The system may forbid it.
            self.follows_the_worker = seize(self.worker)
        had_lapsed, until = self._has_lapsed, position[LEASE]
        position[TRACED_UNTIL] = max(until, 1) * self.follows_the_worker
        self._has_lapsed = until <= now_ns()
        if not self._has_lapsed:
            self._leased_until = until
        elif not had_lapsed:  # After a pause, another attempt may have written them already.
            is_on_time = now_ns() < self._leased_until + _ON_TIME_S * 1e9 and self._lease.is_in_an_item
            self._made = set()
            self._as_left = {*self._open_files(threads)} if is_on_time else set()
        is_fenced = self._has_lapsed and self._needs_a_lease
        self.sees_every_call = bool(position[TASK] and (is_fenced or position[IS_A_REPEAT]))
        had_seen_all &= had_followed or not self.follows_the_worker  # Those that it has just seized are running.
        return self.sees_every_call > had_seen_all or self.follows_the_worker < had_followed

    def rest_s(self) -> float:
        """Until the next review."""
        if self.held:
            return POLL_S
        if self._is_for_good and not self.is_wanted:  # Its filter stops at every open.
            return float("inf")
        lease_s = float("inf") if self._has_lapsed else max(self._leased_until - now_ns(), 0) / 1e9
        return lease_s if self.follows_the_worker else min(lease_s, FIRST_LOOK_S)

    def note_a_program(self) -> None:
        self._position[HAS_PROGRAMS] = True

    def holds(self, thread: int, call: str, arguments: Sequence[int]) -> bool | Callable[[int], None]:
        """If it gives a function, the call goes ahead and that is to follow it."""
        if not (self.sees_every_call and self._lease.is_in_an_item):
            return False
        width = width_of_a_path(call)
        if call.startswith(_WRITES):
            return self._holds_a_write(thread, call, arguments)
        if call in ("flock", "fcntl"):
            return self._has_lapsed and self._holds_a_lock(thread, call, arguments)
        if call.startswith(("open", "creat")):
            flags = flags_of_an_open(thread, call, arguments)
            if (
                self._has_lapsed
                and flags & os.O_CREAT
                and not os.path.exists(new := path_in(thread, arguments[:width]))
            ):
                self._made.add(os.path.realpath(new))
            is_emptying = bool(flags & os.O_TRUNC)
            if self._position[IS_A_REPEAT] and not is_emptying and flags & os.O_ACCMODE != os.O_WRONLY:
                self._lease.note_a_read(path_in(thread, arguments[:width]))
            if not is_emptying and (not flags & os.O_ACCMODE or flags & (os.O_APPEND | os.O_EXCL)):
                return False
        elif call.startswith(("unlink", "rename", "truncate")):
            is_emptying = not call.startswith("rename")
        else:
            return False
        first = width * call.startswith("rename")
        path = path_in(thread, arguments[first : first + width])
        if call.startswith(("unlink", "rename")) and (os.path.islink(path) or self._is_as_left(path)):
            return False
        return bool(path) and not self._lease.allows(path, is_emptying=is_emptying)

    def holds_as_it_wakes(self, thread: int) -> bool:
        """A write to a memory map is no call."""
        if self._has_lapsed and self._lease.is_in_an_item:
            with contextlib.suppress(OSError), open(f"/proc/{thread}/maps", errors="surrogateescape") as maps:
                files = filter(self._lease.status_of, _WRITABLE_MAP.findall(maps.read()))
                return any(not each.startswith("/dev/") for each in files) and self._lease.has_to_wait()
        return False

    def _holds_a_write(self, thread: int, call: str, arguments: Sequence[int]) -> bool | Callable[[int], None]:
        descriptor = arguments[_TARGET_OF.get(call, 0)] & 0xFFFFFFFF
        path, is_emptying = f"/proc/{thread}/fd/{descriptor}", call == "ftruncate" and not arguments[1]
        if not (self._has_lapsed or is_emptying) or not self._lease.status_of(path):
            return False
        if _appends(thread, descriptor):
            if not self._lease.allows_an_append(path):
                return True
            if not self._may_add_to_its_own(thread):
                return False
        if (is_emptying or not self._is_as_left(path)) and not self._lease.allows(path, is_emptying=is_emptying):
            return True
        return functools.partial(self._note, path, self._stamp_of(path))

    def _holds_a_lock(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        """HDF5 and SQLite try a lock on each file that they make."""
        path, how = f"/proc/{thread}/fd/{arguments[0] & 0xFFFFFFFF}", arguments[1] & 0xFFFFFFFF
        if call == "flock":
            is_exclusive, only_tries = bool(how & fcntl.LOCK_EX), bool(how & fcntl.LOCK_NB)
        else:
            kind = bytes_at(thread, arguments[2], 2) if how in LOCKING else b""
            is_exclusive, only_tries = kind == fcntl.F_WRLCK.to_bytes(2, sys.byteorder), LOCKING.get(how, False)
        is_held = is_exclusive and not (only_tries and os.readlink(path) in self._made)
        return is_held and not self._lease.allows_a_lock(path)

    def _may_add_to_its_own(self, thread: int) -> bool:
        """A later attempt would begin that file again. Under the lease, nobody has seen which ones a program began."""
        return self._position[ADDS_TO_ITS_OWN] == self._position[0] or _process_of(thread) != self.worker

    def _note(self, path: str, before: _Stamp | None, _: int) -> None:
        self._as_left -= {before}
        self._as_left.update(filter(None, [self._stamp_of(path)]))

    def _is_as_left(self, path: str) -> bool:
        return self._has_lapsed and self._stamp_of(path) in self._as_left

    def _stamp_of(self, path: str) -> _Stamp | None:
        status = self._lease.status_of(path)
        return status and (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns)

    def _open_files(self, threads: Iterable[int]) -> Iterable[_Stamp]:
        for folder in {f"/proc/{_process_of(each)}/fd" for each in threads}:
            with contextlib.suppress(OSError):
                links = (f"{folder}/{each}" for each in os.listdir(folder))
                yield from filter(None, (self._stamp_of(each) for each in links if os.lstat(each).st_mode & 0o200))


def _process_of(thread: int) -> int:
    return _field_of(f"/proc/{thread}/status", b"Tgid:", 10)


def _appends(thread: int, descriptor: int) -> bool:
    return bool(_field_of(f"/proc/{thread}/fdinfo/{descriptor}", b"flags:", 8) & os.O_APPEND)


def _field_of(path: str, name: bytes, base: int) -> int:
    """0 if its thread or its descriptor has gone."""
    with contextlib.suppress(OSError, IndexError), open(path, "rb") as file:
        return int(file.read().partition(name)[2].split()[0], base)
    return 0
