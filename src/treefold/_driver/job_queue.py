"""Lets only so many of a driver's jobs onto the cluster at once. The rest wait here, where they cost nothing."""

import heapq
import itertools
from collections.abc import Callable
from typing import Any

from treefold._driver.job import Job, fail
from treefold._engine.core.messages import JobId

ALWAYS_AT_ONCE = 2  # however many jobs other drivers have on the nodes
USUALLY_AT_ONCE = 16
MOST_HEARTBEATS = 1024  # one for each job on each node


def most_at_once(nodes: int, workers: int, welcome: int) -> int:
    """Enough for jobs of one item to fill the workers, if the driver can hear them all and the nodes `welcome` them."""
    useful = max(USUALLY_AT_ONCE, min(workers, MOST_HEARTBEATS // max(nodes, 1)))
    return max(ALWAYS_AT_ONCE, min(useful, welcome))


class JobQueue:
    def __init__(self) -> None:
        self.waiting: dict[JobId, tuple[Job[Any], Callable[[], None]]] = {}
        """Each with the function that starts it."""
        self._turns: list[tuple[int, int, JobId]] = []
        """A heap, by priority and then by age. It may still name jobs that have left."""
        self._serials = itertools.count()
        self._running: dict[JobId, int] = {}
        """Each one's priority."""

    def has_waiting(self) -> bool:
        return bool(self.waiting)

    def add(self, job_id: JobId, job: Job[Any], begin: Callable[[], None], priority: int) -> None:
        self.waiting[job_id] = job, begin
        heapq.heappush(self._turns, (-priority, next(self._serials), job_id))

    def advance(self, most: int, is_held_up: Callable[[JobId], bool] = lambda _: False) -> None:
        """A job does not wait for those of a lower priority, until twice the usual number are running."""
        passed_over = []
        while self._turns:
            priority, job_id = -self._turns[0][0], self._turns[0][2]
            is_full = len(self._running) >= 2 * most or sum(each >= priority for each in self._running.values()) >= most
            if job_id in self.waiting and is_full:
                break
            turn = heapq.heappop(self._turns)
            if job_id in self.waiting and is_held_up(job_id):
                passed_over.append(turn)
            elif job_id in self.waiting:
                self._running[job_id] = priority
                self.waiting.pop(job_id)[1]()
        for turn in passed_over:
            heapq.heappush(self._turns, turn)

    def leave(self, job_id: JobId) -> None:
        """One that was waiting is started all the same, so that it ends, and reports, as any other does."""
        self._running.pop(job_id, None)
        if job_id in self.waiting:
            self.waiting.pop(job_id)[1]()

    def fail_waiting(self, make_error: Callable[[], BaseException]) -> None:
        for job_id, (job, _) in list(self.waiting.items()):
            fail(job, make_error())
            self.leave(job_id)
