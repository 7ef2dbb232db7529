"""How many nodes a cluster asks its batch system for, and which it gives back. Each node is one batch job."""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from math import ceil, inf
from typing import Any, NamedTuple

from treefold._engine.core.demand import Need, is_of_no_use
from treefold._engine.core.node.gpus import slots_of
from treefold._engine.core.timings import FIRST_RESUBMIT_S, MOST_NOTICE_S, MOST_RESUBMIT_S, UNHEARD_S

BatchId = str


class BatchJob(NamedTuple):
    is_running: bool = False
    limit_s: float = inf
    ends_at: float = inf
    is_held: bool = False
    """It has been suspended, or may not start."""

    def notices_left(self, now: float) -> float:
        """Its time left, as a multiple of what a node is given to finish its items and hand over its work."""
        return (self.ends_at - now) / min(self.limit_s / 4, MOST_NOTICE_S)


class NodeUse(NamedTuple):
    workers: int
    gpus: int
    is_in_use: bool
    """It runs an item, or has the results of some, or persisted values."""
    idle_s: float
    """Since it last had a job, however short."""
    is_leaving: bool
    address: str = ""


def has_work(job: Mapping[str, Any]) -> bool:
    """Whether a node runs items of this job, as its status has it, or has finished any."""
    return bool(job["state"] != "failed" and (job["running"] or job["items_done"]))


@dataclass
class Changes:
    submit: int = 0
    drain: list[BatchId] = field(default_factory=list)
    """They are named at each look for as long as that holds, until they say that they are leaving."""
    idle: list[BatchId] = field(default_factory=list)
    """Those of them that are to stay if they have got work meanwhile."""
    withdraw: list[BatchId] = field(default_factory=list)
    """To be cancelled unless they have started meanwhile."""
    unheard: list[BatchId] = field(default_factory=list)
    """To be cancelled, since their nodes do not answer."""
    failed: list[BatchId] = field(default_factory=list)
    """These have ended before their nodes joined."""


class Adapting:
    def __init__(self, least: int, most: int, idle_s: float, workers: int | None) -> None:
        """`workers` is for each node, if the user has said so."""
        self._least, self._most, self._idle_s = least, most, idle_s
        self._size = workers or 1, 0
        """The workers and GPUs of the last node to join."""
        self._levels: deque[tuple[float, int]] = deque()
        """How many nodes it has lately wanted, and when."""
        self._heard_at: dict[BatchId, float] = {}
        """Or when it was first seen to run. Infinite while it is queued."""
        self._joined: set[BatchId] = set()
        self._given_up: set[BatchId] = set()
        """Those that are on their way out. For a node that answers, only its own word counts."""
        self._useless_since: dict[BatchId, float] = {}
        self._called_at = self._submit_at = -inf
        self._pause_s = FIRST_RESUBMIT_S

    def could_not_start(self, now: float) -> None:
        self._submit_at, self._pause_s = now + self._pause_s, min(2 * self._pause_s, MOST_RESUBMIT_S)

    def decide(
        self, batch: Mapping[BatchId, BatchJob], nodes: Mapping[BatchId, NodeUse], calls: Sequence[Need], now: float
    ) -> Changes:
        """`nodes` are those that answer."""
        nodes = {job: node for job, node in nodes.items() if job in batch}
        changes = self._review(batch, nodes, now)
        self._called_at = now if calls else self._called_at
        useless = [job for job, node in nodes.items() if not node.is_in_use and is_of_no_use(node.address, calls)]
        self._useless_since = {job: self._useless_since.get(job, now) for job in useless}
        kept = sorted(batch.keys() - self._given_up, key=lambda job: (batch[job].ends_at, job))
        # If every new job stalls too, no more are asked for.
        stalled = [job for job in kept if self._is_stalled(job, batch[job], now)][: self._most]
        lasting = [job for job in kept if batch[job].notices_left(now) > 2 and job not in stalled]
        staying = [job for job in kept if job in nodes and job not in useless]
        needs_an_heir = any(node.is_in_use and node.is_leaving for node in nodes.values())
        level = self._level(sum(nodes[job].is_in_use for job in staying) or needs_an_heir, calls, len(kept), now)
        if now >= self._submit_at:
            # After a failure it tries few, but not just one, which might always get the same bad machine.
            trials = max(len(staying), 2) - (len(kept) - len(staying)) if self._pause_s > FIRST_RESUBMIT_S else level
            changes.submit = max(min(level - len(lasting), trials), 0)

        granted = sum(job.is_running and not job.is_held for job in batch.values())
        changes.drain = _to_retire({job: batch[job].notices_left(now) for job in staying}, level, granted)
        staying = staying[len(changes.drain) :]
        # Calls that are too short to be seen keep one node.
        needed = max(self._peak(), any(nodes[job].idle_s < self._idle_s for job in staying))
        idle = [job for job in staying if not nodes[job].is_in_use][: max(len(staying) - needed, 0)]
        # Until then it keeps its successor off its machine. After that, a quota may be what that one waits for.
        unfit = [job for job in kept if now >= self._useless_since.get(job, inf) + self._idle_s]
        changes.drain, changes.idle = changes.drain + idle + unfit, idle + unfit
        queued = [job for job in lasting if not batch[job].is_running and job not in self._joined]
        changes.withdraw = queued[::-1][: max(len(lasting) - self._most, 0)]  # A job was requeued, or has woken.
        # A place in the queue costs nothing, and the next call of a loop will want it.
        if idle or now >= self._called_at + self._idle_s:
            changes.withdraw = queued[::-1][: max(len({*lasting} - {*idle}) - needed, 0)]
            if sum(not batch[job].is_held for job in lasting) >= needed:  # or others would be asked for, and held
                changes.withdraw += [job for job in stalled if batch[job].is_held and not batch[job].is_running]
        self._given_up.update(changes.drain)
        for job in changes.withdraw:
            del self._heard_at[job]  # so that its end is no failure
        return changes

    def _is_stalled(self, job: BatchId, state: BatchJob, now: float) -> bool:
        is_silent = job in self._joined and now >= self._heard_at[job] + self._idle_s
        return state.is_held or is_silent or job in self._useless_since

    def _review(self, batch: Mapping[BatchId, BatchJob], nodes: Mapping[BatchId, NodeUse], now: float) -> Changes:
        changes = Changes(failed=sorted(self._heard_at.keys() - batch.keys() - self._joined - self._given_up))
        if changes.failed:
            self.could_not_start(now)
        for job in sorted(nodes.keys() - self._joined):
            self._submit_at, self._pause_s = now, FIRST_RESUBMIT_S
            if nodes[job].workers > self._size[0]:  # it has asked for too many
                self._levels.clear()
            self._size = nodes[job].workers, nodes[job].gpus
        self._joined = (self._joined & batch.keys()) | nodes.keys()
        self._heard_at = {
            job: now if job in nodes else min(self._heard_at.get(job, now), now) if state.is_running else inf
            for job, state in batch.items()
        }
        changes.unheard = [job for job, at in self._heard_at.items() if now >= at + UNHEARD_S]
        leaving = (job for job, node in nodes.items() if node.is_leaving)
        self._given_up = ((self._given_up & batch.keys()) - nodes.keys()) | {*changes.unheard, *leaving}
        return changes

    def _level(self, in_use: int, calls: Sequence[Need], present: int, now: float) -> int:
        """It at most doubles at each look, so a call that ends in seconds does not start hundreds of nodes."""
        workers, gpus = self._size
        more = sum(call.items / max(slots_of(workers, gpus, call.threads, call.gpus), 1) for call in calls)
        while self._levels and self._levels[0][0] <= now - self._idle_s:
            self._levels.popleft()
        level = max(min(in_use + ceil(more), max(2 * present, self._peak(), 1), self._most), self._least)
        self._levels.append((now, level))
        return level

    def _peak(self) -> int:
        return max((level for _, level in self._levels), default=0)


def _to_retire(notices_left: dict[BatchId, float], level: int, granted: int) -> list[BatchId]:
    """The first few of these nodes, which are in the order of their time limits.

    A node goes once its successor is there. On a full cluster that can start only on a machine which another has left.
    So half of those `granted` go first, and leave their work with the rest, who later leave it with the successors.
    """
    has_heir, retired = max(notices_left.values(), default=0) > 2, list[BatchId]()
    for job, left in notices_left.items():
        others = len(notices_left) - len(retired) - 1
        if (
            (left <= 2 and others >= level)
            or (left <= 1 and 2 * others >= min(level, granted))
            or (left <= 0.5 and has_heir)
        ):
            retired.append(job)
    return retired
