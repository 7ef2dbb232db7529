"""A user's share of a cluster: which nodes take on the user's jobs, and how many of each node's cores they get.

Users share equally, then each user's callers, and then each caller's jobs. No master is needed, because every node
hears of every job. A caller tells each node its *place* in that caller's order of the nodes, from 0 to 1. A node takes
on those whose place is below twice their share.
"""

import functools
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from math import ceil, exp

from treefold._engine.core.messages import DriverId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.sizing import TASK_S

CALLERS_A_NODE = 2  # with one, a node would be idle during each broadcast and round
HEAD_START_SHARE = 0.75  # of the cores; with all, a large call could starve behind smaller ones
HEAD_START_TIMES = 1.5  # its share; each further core costs the start of a worker that is then seldom used
SHORT_CALL_S = 20.0  # of a whole node; longer calls would take turns at the head start, and so get unequal shares
BEHIND = 0.85  # of a caller's share; with all of it, short calls would leave nothing for the rest of a crowded node
RECENT_S = 5.0
NO_WORK_S = 1.0  # a job that has had no work here for so long leaves room for another


def in_share(jobs: list[NodeJob], now: float) -> set[NodeJob]:
    """Those of the queued jobs that this node is to take on. A node with too few users takes the nearest others."""
    chosen: set[NodeJob] = set()
    for priority in {job.admit.priority for job in jobs if job.is_queued}:  # lower ones are not in its way
        chosen |= _in_share([job for job in jobs if job.admit.priority >= priority], priority, now)
    return chosen


def _in_share(jobs: list[NodeJob], priority: int, now: float) -> set[NodeJob]:
    shares = cluster_shares(jobs)
    callers = {job.driver for job in jobs if job.admitted and now - job.busy_at < NO_WORK_S}
    chosen = set()
    for job in sorted(
        (job for job in jobs if job.is_queued and job.admit.priority == priority), key=lambda job: job.place
    ):
        if job.place < CALLERS_A_NODE * shares[job.driver] or len(callers - {job.driver}) < CALLERS_A_NODE:
            chosen.add(job)
            callers.add(job.driver)
    return chosen


def cluster_shares(jobs: Iterable[NodeJob]) -> dict[DriverId, float]:
    users = {job.driver: job.user for job in jobs}
    callers = Counter(users.values())
    return {driver: 1 / len(callers) / callers[user] for driver, user in users.items()}


class CoreShares:
    """A caller weighs its share over the number of its nodes, so that it gets that share of the whole cluster.

    What one has no use for here goes to its user's other callers.
    """

    def __init__(self, cores: int, jobs: Collection[NodeJob]) -> None:
        """`jobs` are all in the cluster."""
        self._cores = cores
        self._wanting = [job for job in jobs if job.admitted and (job.is_fetching or job.folding.backlog.queue)]
        top = max((job.admit.priority for job in self._wanting), default=0)
        self._wanting = [job for job in self._wanting if job.admit.priority == top]
        self._jobs_of = Counter(job.driver for job in self._wanting)
        rivals = [job for job in jobs if job.admit.priority == top and job.state != "failed"]
        self._callers_of = Counter({job.driver: job.user for job in rivals}.values())
        self._here, self._wanted = _by_user(job for job in rivals if job.admitted), _by_user(self._wanting)

    def users_weight(self, job: NodeJob) -> float:
        here = self._here.get(job.user, {}) | {job.driver: 1 / job.nodes}
        return sum(here.values()) / max(self._callers_of[job.user], len(here))

    def weight(self, job: NodeJob) -> float:
        """As if it had endless items."""
        wanted = self._wanted.get(job.user, {}) | {job.driver: 1 / job.nodes}
        siblings = self._jobs_of[job.driver] + (job not in self._wanting)
        return self.users_weight(job) / job.nodes / sum(wanted.values()) / siblings

    @functools.cached_property
    def crowd(self) -> float:
        return sum(map(self.users_weight, {job.user: job for job in self._wanting}.values())) / max(self._cores, 1)

    def tasks(self, job: NodeJob) -> float:
        """How many the job would run at once, if it had endless items."""
        users = {other.user: other for other in (*self._wanting, job)}
        share = self.weight(job) / sum(map(self.users_weight, users.values()))
        return round(self._cores // job.cores * share, 9)  # or a lone job on 300 nodes has 31.999... of 32 cores


def _by_user(jobs: Iterable[NodeJob]) -> dict[str, dict[DriverId, float]]:
    parts = defaultdict[str, dict[DriverId, float]](dict)
    for job in jobs:
        parts[job.user][job.driver] = 1 / job.nodes
    return parts


class RecentUse:
    """Hashes crowd some nodes, and short calls end before they can move. So the most urgent one gets a head start."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._held: dict[DriverId, float] = {}
        """How many cores each caller has lately had here, on average."""
        self._shares: dict[DriverId, float] = {}
        self._at = 0.0

    def update(self, held: Counter[DriverId], jobs: Iterable[NodeJob], now: float) -> None:
        """`jobs` are all in the cluster."""
        kept, self._at, self._shares = exp((self._at - now) / RECENT_S), now, cluster_shares(jobs)
        averages = ((each, kept * self._held.get(each, 0) + (1 - kept) * held[each]) for each in {*self._held, *held})
        self._held = {driver: cores for driver, cores in averages if cores > 0.01 or held[driver]}

    def cores_of(self, driver: DriverId) -> float:
        return self._held.get(driver, 0.0)

    def head_start(self, jobs: list[NodeJob]) -> tuple[NodeJob, int] | None:
        """So many cores do not count as this job's caller's, which has lately had less than its share."""
        if len({job.driver for job in jobs}) <= CALLERS_A_NODE:
            return None
        short = (job for job in jobs if _work_s(job) < SHORT_CALL_S * self._cores)
        behind = [job for job in short if self.cores_of(job.driver) * job.nodes < BEHIND * self._equal_share(job)]
        if not (first := min(behind, key=self._late_at, default=None)):
            return None
        enough = ceil(HEAD_START_TIMES * self._equal_share(first) / first.nodes)
        return first, min(enough, int(HEAD_START_SHARE * self._cores))

    def _equal_share(self, job: NodeJob) -> float:
        return self._cores * job.cluster_nodes * self._shares.get(job.driver, 1 / max(len(self._shares), 1))

    def _late_at(self, job: NodeJob) -> float:
        """When it will have taken twice as long as it would on an equal share."""
        return job.asked_at + 2 * _work_s(job) / self._equal_share(job)


def _work_s(job: NodeJob) -> float:
    return job.admit.count * job.cores * (job.folding.sizing.item_s or TASK_S)
