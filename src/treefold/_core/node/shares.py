"""A user's share of a cluster: which nodes take on the user's jobs, and how many of each node's cores they get.

No master is needed, because every node hears of every job. A driver tells each node its *place* in the user's order of
the nodes, from 0 to 1. With n users, a node takes on those whose place is below 2 / n.
"""

from collections import Counter
from math import exp

from .job import NodeJob

USERS_A_NODE = 2  # with one, a node would be idle during each broadcast and round
HEAD_START_CORES = 3
RECENT_S = 5.0
NO_WORK_S = 1.0  # a job that has had no work here for so long leaves room for another


def in_share(jobs: list[NodeJob], now: float) -> set[NodeJob]:
    """Those of the queued jobs that this node is to take on. A node with too few users takes the nearest others."""
    most_place = USERS_A_NODE / max(len({job.user for job in jobs}), 1)
    users = {job.user for job in jobs if job.admitted and now - job.busy_at < NO_WORK_S}
    chosen = set()
    for job in sorted((job for job in jobs if job.is_queued), key=lambda job: job.place):
        if job.place < most_place or len(users - {job.user}) < USERS_A_NODE:
            chosen.add(job)
            users.add(job.user)
    return chosen


class CoreShares:
    """Each user weighs one over the number of nodes that they have, so that all get the same in the whole cluster."""

    def __init__(self, cores: int, jobs: list[NodeJob]) -> None:
        self._cores = cores
        self._wanting = {job for job in jobs if job.state == "fetching" or job.folding.backlog.queue}
        self._jobs_of = Counter(job.user for job in self._wanting)
        self._weights = {job.user: 1 / job.nodes for job in jobs if job in self._wanting}

    def tasks(self, job: NodeJob) -> float:
        """How many the job would run at once, if it had endless items."""
        others = sum(weight for user, weight in self._weights.items() if user != job.user)
        siblings = self._jobs_of[job.user] + (job not in self._wanting)
        return self._cores // job.cores / (1 + others * job.nodes) / siblings


class RecentUse:
    """Hashes crowd some nodes. There a user who has just come gets a head start, so that short calls end soon."""

    def __init__(self) -> None:
        self._cores: dict[str, float] = {}
        """What each user has lately had here, on average."""
        self._at = 0.0

    def update(self, held: Counter[str], now: float) -> None:
        kept, self._at = exp((self._at - now) / RECENT_S), now
        averages = ((user, kept * self._cores.get(user, 0) + (1 - kept) * held[user]) for user in {*self._cores, *held})
        self._cores = {user: cores for user, cores in averages if cores > 0.01 or held[user]}

    def handicaps(self, users: set[str]) -> dict[str, float]:
        """These cores count as each user's. All who have been here for a while have the same number."""
        cores = HEAD_START_CORES if len(users) > USERS_A_NODE else 0
        return {user: cores * min(self._cores.get(user, 0), 1) for user in users}
