"""In a tracer: holds a call that would change a file until its worker has a lease.

While the lease lasts, a thread stops at no call. It stops at all once that has lapsed, and in a repeat. So no seccomp
filter is needed, which could never be taken off and would keep setuid programs from their rights.
"""

import fcntl
import mmap
import os
import sys
from collections.abc import Callable, Sequence

from treefold._engine.core.position import (
    HAS_PROGRAMS,
    IS_A_REBUILD,
    IS_A_REPEAT,
    LEASE,
    POSITION_BYTES,
    TASK,
    TRACE_FROM,
    TRACED_UNTIL,
)
from treefold._engine.supervision.lease import POLL_S, Lease, now_ns
from treefold._guards.tracing.any_write import targets_of
from treefold._guards.tracing.dormant import FIRST_LOOK_S
from treefold._guards.tracing.program_files import plainly_opened
from treefold._guards.tracing.system_calls import (
    CHANGE_MODES,
    LOCKING,
    bytes_at,
    flags_of_an_open,
    path_in,
    path_of,
    width_of_a_path,
)
from treefold._system.environment import LONE_NODE, VARIABLES_AT_START


class Fence:
    def __init__(self, worker: int, position: int, folder: str, *, is_for_good: bool = False) -> None:
        """`position` is a descriptor of the worker's."""
        self.worker, self._position = worker, memoryview(mmap.mmap(position, POSITION_BYTES)).cast("q")
        self._lease, self._is_for_good = Lease(self._position, folder, plainly_opened), is_for_good
        self.take_lost_maps = self._lease.take_lost_maps
        self._needs_a_lease = is_for_good or LONE_NODE.encode() not in VARIABLES_AT_START
        """A lone local node shares its caller's fate, and asks for none. A checkpoint's worker may outlive both."""
        self.held: dict[int, int] = {}
        """With the status of each one's stop."""
        self.follows_the_worker = self.sees_every_call = self._has_lapsed = False
        self._leased_until = self._tried_from = 0
        self._without_maps: set[tuple[int, int]] = set()
        """The threads that have been seen to have no shared map since the lease lapsed, each with its task."""

    @property
    def is_wanted(self) -> bool:
        return bool(self._position[TRACE_FROM])

    def review(self, seize: Callable[[int], bool]) -> bool:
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
            self._without_maps.clear()
        is_fenced = self._has_lapsed and self._needs_a_lease
        self.sees_every_call = bool(position[TASK] and (is_fenced or position[IS_A_REPEAT] or position[IS_A_REBUILD]))
        had_seen_all &= had_followed or not self.follows_the_worker  # Those that it has just seized are running.
        had_seen_all &= had_lapsed or not is_fenced  # A repeat may be storing into a map.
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

    def holds(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        """It may raise `NotAllowed`."""
        width, is_emptying = width_of_a_path(call), call.startswith(("unlink", "truncate"))
        if call.startswith(("open", "creat")):
            is_emptying = bool((flags := flags_of_an_open(thread, call, arguments)) & os.O_TRUNC)
            if self._lease.is_a_repeat and not is_emptying and flags & os.O_ACCMODE != os.O_WRONLY:
                self._lease.note_a_read(path_in(thread, arguments[:width]))
        is_emptying |= call == "ftruncate" and not arguments[1]
        if not (is_emptying or self._lease.is_lacking):
            return False
        if call in ("flock", "fcntl"):  # If its holder then had to wait, so would all other nodes' items.
            paths = [path_of(thread, arguments[0])] * _locks_others_out(thread, call, arguments)
        elif call in CHANGE_MODES:
            paths = [os.path.realpath(path_in(thread, arguments[:width]))]
        else:
            paths = targets_of(thread, call, arguments)
        if not all(self._lease.allows(path, is_emptying=is_emptying) for path in paths):
            return True
        for path in paths if is_emptying and call.startswith(("open", "creat")) else ():
            self._lease.renew_the_inode(path)
        return False

    def holds_for_its_maps(self, thread: int) -> bool:
        """A store into a memory map is no call, so the thread waits wherever it stops. It may raise `NotAllowed`."""
        if self._has_lapsed and (key := (thread, self._position[TASK])) not in self._without_maps:
            paths = [each.path for each in self._lease.shared_maps(thread)]
            self._without_maps.update([key] * (not paths))
            return not all(map(self._lease.allows, paths))
        return False


def _locks_others_out(thread: int, call: str, arguments: Sequence[int]) -> bool:
    if call == "flock":
        return bool(arguments[1] & fcntl.LOCK_EX)
    kind = bytes_at(thread, arguments[2], 2) if arguments[1] & 0xFFFFFFFF in LOCKING else b""
    return kind == fcntl.F_WRLCK.to_bytes(2, sys.byteorder)
