"""Lets only so many of a driver's jobs onto the cluster at once. The rest wait here, where they cost nothing."""

from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from .._core.messages import JobId
from .job import Job, fail

ALWAYS_AT_ONCE = 2  # however many jobs other drivers have on the nodes
USUALLY_AT_ONCE = 16
MOST_HEARTBEATS = 1024  # one for each job on each node


def most_at_once(nodes: int, workers: int, welcome: int) -> int:
    """Enough for jobs of one item to fill the workers, if the driver can hear them all and the nodes `welcome` them."""
    useful = max(USUALLY_AT_ONCE, min(workers, MOST_HEARTBEATS // max(nodes, 1)))
    return max(ALWAYS_AT_ONCE, min(useful, welcome))


class JobQueue:
    def __init__(self) -> None:
        self.waiting: OrderedDict[JobId, tuple[Job[Any], Callable[[], None]]] = OrderedDict()
        """Each with the function that starts it."""
        self._running: set[JobId] = set()

    def advance(self, most: int) -> None:
        while self.waiting and len(self._running) < most:
            job_id, (_, begin) = self.waiting.popitem(last=False)
            self._running.add(job_id)
            begin()

    def leave(self, job_id: JobId) -> None:
        """One that was waiting is started all the same, so that it ends, and reports, as any other does."""
        self._running.discard(job_id)
        if job_id in self.waiting:
            self.waiting.pop(job_id)[1]()

    def fail_waiting(self, make_error: Callable[[], BaseException]) -> None:
        for job_id, (job, _) in list(self.waiting.items()):
            fail(job, make_error())
            self.leave(job_id)
