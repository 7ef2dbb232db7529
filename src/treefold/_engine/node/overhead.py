"""Measures what the ledger only allows for: the node's own process, its zygote, and the pages that workers have copied.

What they take beyond that displaces caches and idle workers, and delays tasks. No task is stopped for it.
"""

import os
import time
from collections.abc import Collection
from concurrent.futures import Executor

from treefold._engine.core.node.budget import NOISE_BYTES, MemoryBudget
from treefold._engine.core.node.ledger import DAEMON_BYTES, HEADROOM
from treefold._engine.node.footprint import WALK_SHARE, own_bytes, proportional_bytes
from treefold._engine.node.owners import Owners
from treefold._engine.node.processes import WorkerProcess
from treefold._system.libc import return_freed_memory
from treefold._system.threads import unawaited

IGNORED_SHARE = HEADROOM / 4  # of the memory, so that a large node is spared the work
WALK_S = 0.5  # at least, between walks of the idle workers' pages


class Overhead:
    def __init__(self, memory: int, budget: MemoryBudget, owners: Owners, chores: Executor) -> None:
        self._memory, self._budget, self._owners, self._chores = memory, budget, owners, chores
        self._zygote_bytes, self._walk_at = 0, 0.0
        self._uncounted: dict[WorkerProcess, int] = {}
        self._walked: dict[WorkerProcess, float] = {}
        """The idle workers at the last walk, with when their last tasks had begun."""
        self._is_trimming = self._is_walking = False

    def measure(self, zygote: int, processes: Collection[WorkerProcess]) -> None:
        """The workers have just been measured."""
        self._uncounted = {each: nbytes for each, nbytes in self._uncounted.items() if each in processes}
        self._walk_if_due(zygote, processes)
        if (nbytes := self._excess_bytes(own_bytes(os.getpid()))) <= self._budget.overhead_bytes:
            self._budget.note_overhead(nbytes)
        elif nbytes > self._budget.overhead_bytes + NOISE_BYTES and not self._is_trimming:
            self._is_trimming = True
            unawaited(self._chores.submit(self._trim))

    def _excess_bytes(self, in_the_node: int) -> int:
        allowed = DAEMON_BYTES + self._budget.buffer_bytes() + int(IGNORED_SHARE * self._memory)
        return max(in_the_node + self._zygote_bytes + sum(self._uncounted.values()) - allowed, 0)

    def _trim(self) -> None:
        """Nothing has to make way for what malloc can give back."""

        def note() -> None:
            self._is_trimming = False
            self._budget.note_overhead(self._excess_bytes(min(trimmed, own_bytes(os.getpid()))))

        return_freed_memory()
        trimmed = own_bytes(os.getpid())
        self._owners.post(None, note)

    def _walk_if_due(self, zygote: int, processes: Collection[WorkerProcess]) -> None:
        """Only an idle worker's size holds still for a comparison. It keeps the difference through its next tasks."""
        if self._is_walking or time.monotonic() < self._walk_at:
            return
        self._walk_at = time.monotonic() + WALK_S
        idle = {each: each.began_at for each in processes if each.pid and not (each.task or each.preparing)}
        if sum(each.inherited_bytes for each in processes) <= HEADROOM * self._memory:
            self._zygote_bytes, self._uncounted, self._walked = 0, {}, {}
        elif idle != self._walked:
            self._is_walking, self._walked = True, idle
            counted = {each: ([each.pid, *each.orphans], each.private_bytes()) for each in idle}
            unawaited(self._chores.submit(self._walk, zygote, counted))

    def _walk(self, zygote: int, counted: dict[WorkerProcess, tuple[list[int], int]]) -> None:
        def note() -> None:
            self._is_walking, self._zygote_bytes = False, zygote_bytes
            self._walk_at = max(self._walk_at, time.monotonic() + pause_s)
            self._uncounted |= {it: nbytes for it, nbytes in uncounted.items() if it.began_at == self._walked[it]}

        began, zygote_bytes = time.thread_time(), proportional_bytes(zygote)
        uncounted = {it: max(sum(map(proportional_bytes, pids)) - nbytes, 0) for it, (pids, nbytes) in counted.items()}
        pause_s = (time.thread_time() - began) / WALK_SHARE
        self._owners.post(None, note)
