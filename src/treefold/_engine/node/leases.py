"""Passes a node's leases on to its workers."""

import time
from collections.abc import Iterable

from treefold._engine.core.node.fencing import is_running_out, terms_of
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.position import (
    AT_THE_FENCE,
    HAS_COPIES,
    IS_A_REPEAT,
    IS_UNTOUCHED,
    ONLY_TO_FINISH,
    TRACED_UNTIL,
    item_at,
)
from treefold._engine.core.timings import PATIENCE_S
from treefold._engine.node.processes import WorkerProcess
from treefold._engine.supervision.lease import now_ns

_SUSPENDED_NS, _LATELY_S = 50_000_000, 60.0


class Leases:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._offset_ns, self._woke_at = now_ns() - time.monotonic_ns(), float("-inf")
        """The node's clock stands still while the machine is suspended, so a lease from before then is void."""
        self._waited_at = float("-inf")

    def renew(self, processes: Iterable[WorkerProcess]) -> None:
        offset_ns, now = now_ns() - time.monotonic_ns(), time.monotonic()
        if offset_ns > self._offset_ns + _SUSPENDED_NS:
            self._offset_ns, self._woke_at = offset_ns, now
        if now < self._waited_at + _LATELY_S:  # In a loop of small calls that write, each would wait for its first.
            for job in self._scheduler.jobs.values():
                job.awaits_a_lease |= job.leased_until <= PATIENCE_S and job.state != "waiting" and job.may_write
        for process in processes:
            if process.task and process.task.kind == "map":
                self._renew(process, now)

    def _until_ns(self, granted_at: float | None) -> int:
        if granted_at is None:
            return ONLY_TO_FINISH
        return int((granted_at + PATIENCE_S) * 1e9) + self._offset_ns if granted_at >= self._woke_at else 0

    def _renew(self, process: WorkerProcess, now: float) -> None:
        worker = self._scheduler.workers.all[process.id]
        words = process.position()
        item, is_at_the_fence = item_at(words.tobytes()), now_ns() < words[AT_THE_FENCE]
        if terms := terms_of(worker, item, now):
            process.lease(self._until_ns(terms.granted_at), terms.is_a_repeat)
        elif is_at_the_fence:
            self._scheduler.retire(process.id)
        worker.note_the_fence(is_at_the_fence, bool(words[IS_UNTOUCHED]))
        self._waited_at = now if is_at_the_fence else self._waited_at
        if worker.job and (is_at_the_fence or words[TRACED_UNTIL] or words[HAS_COPIES] or worker.has_unfinished_output):
            may_have_to_undo = bool(words[HAS_COPIES] and words[IS_A_REPEAT])
            worker.job.awaits_a_lease |= is_running_out(worker.job, now, may_have_to_undo=may_have_to_undo)
