"""Lets only so many of a driver's jobs onto the cluster at once. The rest wait here, where they cost nothing."""

from collections import OrderedDict
from collections.abc import Callable

from .._core.messages import JobId

FEWEST_AT_ONCE = 16
MOST_HEARTBEATS = 1024  # one for each job on each node


def most_at_once(nodes: int, workers: int) -> int:
    """Enough for jobs of one item to fill the workers, if the driver can hear them all."""
    return max(FEWEST_AT_ONCE, min(workers, MOST_HEARTBEATS // max(nodes, 1)))


class Lane:
    def __init__(self) -> None:
        self.waiting: OrderedDict[JobId, Callable[[], None]] = OrderedDict()
        """What starts each."""
        self.running: set[JobId] = set()

    def advance(self, most: int) -> None:
        while self.waiting and len(self.running) < most:
            job, begin = self.waiting.popitem(last=False)
            self.running.add(job)
            begin()

    def leave(self, job: JobId) -> None:
        """One that was waiting is started all the same, so that it ends, and reports, as any other does."""
        self.running.discard(job)
        if begin := self.waiting.pop(job, None):
            begin()
