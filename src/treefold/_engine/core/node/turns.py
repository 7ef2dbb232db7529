"""A task that needs more cores than its caller's share cannot run beside the others'. So they take turns."""

from collections import Counter
from dataclasses import dataclass
from math import inf

from treefold._engine.core.messages import DriverId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.shares import CoreShares
from treefold._engine.core.node.sizing import TURN_S
from treefold._engine.core.node.workers import WorkerState
from treefold._engine.core.tree import length

NEWCOMERS_WAIT_S = 5.0  # for wide tasks that are making up for a long wait, which is not a newcomer's doing
PAUSE_S = 5.0  # a caller that is back sooner still owes what it did
OVERDUE_SHARE = 0.2  # of its age, which an overdue task is expected to go on for

_Party = tuple[DriverId, int]
"""A caller's jobs of one width have one account, or each next call would begin without debt."""


def _party(job: NodeJob) -> _Party:
    return job.driver, job.cores


@dataclass
class _Account:
    behind_s: float
    """For how long it has gone without its share, less the time for which it has had that twice."""
    seen_at: float = 0.0
    rate: float = 0.0
    share: float = 0.0
    waits_since: float = inf
    """When cores began to be kept free for it."""


class Turns:
    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._accounts: dict[_Party, _Account] = {}
        self._at = 0.0

    def are_needed(self, jobs: list[NodeJob]) -> bool:
        return bool(self._accounts) or any(job.cores > 1 for job in jobs)

    def update(self, shares: CoreShares, waiting: list[NodeJob], held: Counter[NodeJob], now: float) -> None:
        """Those that run are charged for the whole node, since cores that stay free are waiting for them."""
        for account in self._accounts.values():
            account.behind_s += account.rate * (now - self._at)
            account.rate = account.share = 0.0
        self._at = now
        first = max((each.behind_s for (_, cores), each in self._accounts.items() if cores > 1), default=0.0)
        as_new = max(first - NEWCOMERS_WAIT_S, 0.0)
        weights, cores = Counter[_Party](), Counter[_Party]()
        for job in dict.fromkeys([*waiting, *+held]):
            weights[_party(job)] += shares.weight(job)  # type: ignore[assignment]
            cores[_party(job)] += held[job]
        wanting, all_weight, all_cores = {*map(_party, waiting)}, weights.total(), cores.total()
        for party, weight in weights.items():
            account = self._accounts.setdefault(party, _Account(as_new))
            account.seen_at, account.share = now, weight / all_weight
            account.rate = 1 - cores[party] / all_cores / account.share if all_cores else 0.0
            if party not in wanting:
                account.behind_s, account.waits_since = min(account.behind_s, as_new), inf
        recent = {party: each for party, each in self._accounts.items() if now - each.seen_at < PAUSE_S}
        self._accounts = recent if any(cores > 1 for _, cores in recent) else {}

    def ranks(self, candidates: list[NodeJob], held: Counter[NodeJob]) -> dict[NodeJob, int]:
        """The wide job that is furthest behind has 0. Those that are further behind have -1, and the rest 1."""
        if not self._accounts:
            return {}
        running, top = {*map(_party, +held)}, max(job.admit.priority for job in candidates)
        wide = (job for job in candidates if job.cores > 1 and job.admit.priority == top and _party(job) not in running)
        due = max((job for job in wide if job.cores > self._share(job)), key=self._behind_s, default=None)
        if due is None:
            return {}
        ahead = (job for job in candidates if _party(job) != _party(due))
        return dict.fromkeys(candidates, 0) | {j: -1 if self._behind_s(j) > self._behind_s(due) else 1 for j in ahead}

    def is_owed_a_task(self, job: NodeJob, held: Counter[NodeJob]) -> bool:
        """Whether it has none, or one more would bring it nearer to its share."""
        cores = sum(cores for other, cores in held.items() if _party(other) == _party(job))
        return not cores or cores + job.cores / 2 < self._share(job)

    def started(self, job: NodeJob) -> None:
        if account := self._accounts.get(_party(job)):
            account.waits_since = inf

    def meanwhile(
        self, job: NodeJob, lacking: int, others: list[NodeJob], busy: list[WorkerState], now: float
    ) -> list[NodeJob]:
        """Those that may use the cores which are kept for a job, because it will not have all that it needs sooner.

        Only tasks from before its wait count, so a wrong guess delays it once.
        """
        account = self._accounts[_party(job)]
        account.waits_since, wait_s = min(account.waits_since, now), 0.0
        ends = ((_left_s(w, now) * (w.since <= account.waits_since), w.job.cores) for w in busy if w.job)
        for left_s, cores in sorted(ends):
            wait_s, lacking = left_s if lacking > 0 else wait_s, lacking - cores
        return [other for other in others if other is not job and 2 * _task_s(other) < wait_s]

    def _behind_s(self, job: NodeJob) -> float:
        return self._accounts[_party(job)].behind_s

    def _share(self, job: NodeJob) -> float:
        return round(self._cores * self._accounts[_party(job)].share, 6)


def _left_s(worker: WorkerState, now: float) -> float:
    age_s = now - worker.since
    if not (worker.job and worker.task and worker.task.kind == "map") or worker.ending:
        return 0.0
    is_one_item = length(worker.task.span) == 1  # a longer task is about to be stopped
    return max(is_one_item * worker.job.folding.sizing.item_s - age_s, OVERDUE_SHARE * age_s)


def _task_s(job: NodeJob) -> float:
    """A new job is given one try, so that a short call need not wait for an hour beside idle cores."""
    if item_s := job.folding.sizing.item_s:
        return max(item_s, TURN_S)
    return inf if job.folding.running else NEWCOMERS_WAIT_S
