"""A node that has been told to leave begins nothing more, and stops once no job needs it."""

from collections.abc import Iterable
from math import inf

from treefold._engine.core.messages import JobId
from treefold._engine.core.node.bequests import Bequeathing
from treefold._engine.core.node.commands import OfferPieces, Task
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.workers import WorkerTable
from treefold._engine.core.timings import LAST_ITEMS_S, LAST_RESULTS_S, LINGER_S


class Departure:
    def __init__(self, workers: WorkerTable, now: float) -> None:
        self._workers, self._began_at = workers, now
        self._terminated_at, self._items_until = -inf, inf
        self.bequests: dict[JobId, Bequeathing] = {}
        self._headway: dict[JobId, tuple[object, float]] = {}

    def terminate(self, now: float) -> None:
        """From now on neither running items nor other nodes are waited for without limit."""
        self._terminated_at, self._items_until = now, min(self._items_until, now + LAST_ITEMS_S)

    @property
    def is_a_drain(self) -> bool:
        return self._items_until == inf

    def explains_a_crash(self, task: Task, now: float) -> bool:
        """A batch system sends its SIGTERM to the workers as well, and one that is in a system call may die late.

        Only maps are sure to have begun before it, and a merge that keeps crashing must not be tried for ever.
        """
        return now < self._terminated_at + LAST_RESULTS_S or (task.kind == "map" and self._items_until < inf)

    def wind_down(self, jobs: Iterable[NodeJob], now: float) -> None:
        for job in jobs:
            job.state = "waiting" if job.is_queued else job.state
            if job.admitted:
                job.folding.leave(awaits_maps=now < self._began_at + LAST_RESULTS_S)
            else:
                job.folding.backlog.is_closed = True
        for worker in self._workers.busy.values():
            if worker.stop_at < inf:  # its task has several items
                worker.stop_at = now
            if worker.task and worker.task.kind == "map" and now >= self._items_until:
                self._workers.end(worker)

    def awaits_heir(self, job: NodeJob, driver_heard_at: float, now: float) -> bool:
        """A job in sections may have no work here, but its driver finds a new node only through an old one."""
        is_the_last = (
            job.admitted and job.orders is not None and job.orders.goals is not None and not job.has_other_nodes
        )
        return is_the_last and now < min(driver_heard_at, self._items_until - LAST_ITEMS_S) + LINGER_S

    def offers(self, unaided: Iterable[NodeJob], now: float) -> list[OfferPieces]:
        """`unaided` are the jobs whose drivers are silent."""
        self.bequests = {
            job.id: self.bequests.get(job.id) or Bequeathing(job, *job.orders.heirs, now)
            for job in unaided
            if job.admitted and job.orders and job.orders.heirs
        }
        return [offer for each in self.bequests.values() if (offer := each.next_offer(now))]

    def is_needed_by(self, job: NodeJob, driver_heard_at: float, now: float) -> bool:
        folding = job.folding
        if not job.admitted or (job.orders and job.orders.may_leave) or not (folding.running or folding.done()):
            return False
        if (bequest := self.bequests.get(job.id)) and (bequest.is_complete or bequest.has_hope(now)):
            return not bequest.is_complete
        headway = (job.traffic.partials_sent, len(folding.shelf.pieces))
        if job.id not in self._headway or self._headway[job.id][0] != headway:
            self._headway[job.id] = headway, now
        waits_since = min(driver_heard_at, self._headway[job.id][1] if self._items_until < inf else inf)
        return now < waits_since + LINGER_S
