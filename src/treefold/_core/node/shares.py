"""A user's share of a cluster: which nodes take on the user's jobs, and how many of each node's cores they get.

No master is needed, because every node hears of every job. A driver tells each node its *place* in the user's order of
the nodes, from 0 to 1. With n users, a node takes on those whose place is below 2 / n.
"""

from collections import Counter
from math import exp

from .job import NodeJob
from .sizing import TASK_S

USERS_A_NODE = 2  # with one, a node would be idle during each broadcast and round
HEAD_START_SHARE = 0.75  # of the cores; with all, a large call could starve behind smaller ones
SHORT_CALL_S = 20.0  # of a whole node; longer calls would take turns at the head start, and so get unequal shares
RECENT_S = 5.0
NO_WORK_S = 1.0  # a job that has had no work here for so long leaves room for another


def in_share(jobs: list[NodeJob], now: float) -> set[NodeJob]:
    """Those of the queued jobs that this node is to take on. A node with too few users takes the nearest others."""
    chosen: set[NodeJob] = set()
    for priority in {job.admit.priority for job in jobs if job.is_queued}:  # lower ones are not in its way
        chosen |= _in_share([job for job in jobs if job.admit.priority >= priority], priority, now)
    return chosen


def _in_share(jobs: list[NodeJob], priority: int, now: float) -> set[NodeJob]:
    most_place = USERS_A_NODE / max(len({job.user for job in jobs}), 1)
    users = {job.user for job in jobs if job.admitted and now - job.busy_at < NO_WORK_S}
    chosen = set()
    for job in sorted(
        (job for job in jobs if job.is_queued and job.admit.priority == priority), key=lambda job: job.place
    ):
        if job.place < most_place or len(users - {job.user}) < USERS_A_NODE:
            chosen.add(job)
            users.add(job.user)
    return chosen


class CoreShares:
    """Each user weighs one over the number of nodes that they have, so that all get the same in the whole cluster."""

    def __init__(self, cores: int, jobs: list[NodeJob]) -> None:
        self._cores = cores
        self._wanting = {job for job in jobs if job.is_fetching or job.folding.backlog.queue}
        top = max((job.admit.priority for job in self._wanting), default=0)
        self._wanting = {job for job in self._wanting if job.admit.priority == top}
        self._jobs_of = Counter(job.user for job in self._wanting)
        self._weights = {job.user: 1 / job.nodes for job in jobs if job in self._wanting}

    def tasks(self, job: NodeJob) -> float:
        """How many the job would run at once, if it had endless items."""
        others = sum(weight for user, weight in self._weights.items() if user != job.user)
        siblings = self._jobs_of[job.user] + (job not in self._wanting)
        return self._cores // job.cores / (1 + others * job.nodes) / siblings


class RecentUse:
    """Hashes crowd some nodes, and short calls end before they can move. So the most urgent one gets a head start."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._held: dict[str, float] = {}
        """How many cores each user has lately had here, on average."""
        self._at, self._users = 0.0, 1

    def update(self, held: Counter[str], users: int, now: float) -> None:
        """`users` are all who have a job in the cluster."""
        kept, self._at, self._users = exp((self._at - now) / RECENT_S), now, users
        averages = ((user, kept * self._held.get(user, 0) + (1 - kept) * held[user]) for user in {*self._held, *held})
        self._held = {user: cores for user, cores in averages if cores > 0.01 or held[user]}

    def head_start(self, jobs: list[NodeJob]) -> Counter[str]:
        """These cores do not count as their user's, who has lately had less than an equal share of the cluster."""
        if len({job.user for job in jobs}) <= USERS_A_NODE:
            return Counter()
        short = (job for job in jobs if _work_s(job) < SHORT_CALL_S * self._cores)
        behind = [job for job in short if self._held.get(job.user, 0) * job.nodes < self._equal_share(job)]
        first = min(behind, key=self._late_at, default=None)
        return Counter({first.user: int(HEAD_START_SHARE * self._cores)} if first else {})

    def _equal_share(self, job: NodeJob) -> float:
        return self._cores * job.admit.cluster_nodes / max(self._users, 1)

    def _late_at(self, job: NodeJob) -> float:
        """When it will have taken twice as long as it would on an equal share."""
        return job.asked_at + 2 * _work_s(job) / self._equal_share(job)


def _work_s(job: NodeJob) -> float:
    return job.admit.count * job.cores * (job.folding.sizing.item_s or TASK_S)
