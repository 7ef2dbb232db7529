"""Checks that two attempts at an item never overlap while both nodes answer. It reads none of the engine's state."""

from collections import defaultdict
from collections.abc import Container, Hashable, Mapping

from treefold._engine.core import ranges
from treefold._engine.core.messages import Beat, JobId, NodeId, Orders, Status
from treefold._engine.core.node.commands import Task

from .clock import Clock
from .network import Host
from .scenario import JobSpec
from .values import Violation

GAP_S = 1.4
"""A longer wait for a node's next status, or for one that acknowledges its orders, is a lapse."""
GRACE_S = 0.5
"""After a lapse, for the driver to learn who runs what and to stop one of them."""
SLOW_S = 0.3
"""The grace begins anew after orders have taken so long to be acknowledged."""
AWAITED_S = 9.5
RECHECK_S = 0.25


class Contacts:
    """Whether a node has been answering a job, going by the messages between them."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.given: dict[tuple[NodeId, JobId], ranges.Ranges] = defaultdict(list)
        """All the items that it has ever been told to map."""
        self.round_merges: dict[tuple[NodeId, JobId], set[tuple[int, int]]] = defaultdict(set)
        self._heard_at: dict[tuple[NodeId, JobId], float] = {}
        self._unanswered: dict[tuple[NodeId, JobId], list[tuple[int, float]]] = defaultdict(list)
        self._slow_at: dict[tuple[NodeId, JobId], float] = defaultdict(lambda: float("-inf"))
        self._lapsed_at: dict[tuple[NodeId, JobId], float] = defaultdict(lambda: float("-inf"))

    def ordered(self, node: NodeId, orders: Orders) -> None:
        self._unanswered[node, orders.job].append((orders.serial, self._clock.now))
        self.given[node, orders.job] = ranges.union(self.given[node, orders.job], orders.wanted)
        self.round_merges[node, orders.job].update(orders.round.merges if orders.round else ())

    def heard(self, node: NodeId, status: Status | Beat) -> None:
        pair = (node, status.job)
        if self._is_in_a_lapse(pair):
            self._lapsed_at[pair] = self._clock.now
        if self._is_slow(pair):
            self._slow_at[pair] = self._clock.now
        self._heard_at[pair] = self._clock.now
        if isinstance(status, Status):
            self._unanswered[pair] = [(serial, at) for serial, at in self._unanswered[pair] if serial > status.serial]

    def answers(self, node: NodeId, job: JobId) -> bool:
        is_heard = (node, job) in self._heard_at and not self._is_in_a_lapse((node, job))
        return is_heard and self._clock.now - self._lapsed_at[node, job] > GRACE_S

    def is_awaited(self, node: NodeId, job: JobId) -> bool:
        """A verdict is promised to wait ten seconds for a node that has gone silent."""
        return (node, job) in self._heard_at and not self._is_in_a_lapse((node, job), AWAITED_S)

    def should_agree(self, nodes: list[NodeId], job: JobId) -> bool:
        """Whether the driver has had the chance to keep these nodes off each other's items."""
        pairs, now = [(node, job) for node in nodes], self._clock.now
        have_lapsed = any(self._lapsed_at[pair] > float("-inf") for pair in pairs)
        are_slow = any(self._is_slow(pair) or now - self._slow_at[pair] <= GRACE_S for pair in pairs)
        return all(self.answers(node, job) for node in nodes) and not (have_lapsed and are_slow)

    def _is_slow(self, pair: tuple[NodeId, JobId]) -> bool:
        return any(self._clock.now - at > SLOW_S for _, at in self._unanswered[pair])

    def _is_in_a_lapse(self, pair: tuple[NodeId, JobId], gap_s: float = GAP_S) -> bool:
        now = self._clock.now
        return now - min([self._heard_at.get(pair, now), *(at for _, at in self._unanswered[pair])]) > gap_s


class Overlaps:
    def __init__(
        self, clock: Clock, contacts: Contacts, specs: Mapping[JobId, JobSpec], ended: Container[JobId]
    ) -> None:
        self._clock, self._contacts, self._specs, self._ended = clock, contacts, specs, ended
        self._running: dict[Hashable, tuple[Host, Task]] = {}
        self._by_job: dict[JobId, dict[Hashable, None]] = defaultdict(dict)

    def began(self, node: Host, worker: Hashable, task: Task) -> None:
        if task.kind == "map" and not self._specs[task.job].speculate:
            start, stop = task.span
            for other in self._by_job[task.job]:
                if (theirs := self._running[other])[1].span[0] < stop and start < theirs[1].span[1]:
                    self._clock.after(0, self._check, {worker: (node, task), other: theirs})
            self._running[worker], self._by_job[task.job][worker] = (node, task), None

    def shortened(self, worker: Hashable, task: Task) -> None:
        if worker in self._running:
            node, _ = self._running[worker]
            self.ended(worker)
            self.began(node, worker, task)

    def ended(self, worker: Hashable) -> None:
        if attempt := self._running.pop(worker, None):
            del self._by_job[attempt[1].job][worker]

    def _check(self, pair: dict[Hashable, tuple[Host, Task]]) -> None:
        if not all(self._running.get(worker) == attempt and attempt[0].alive for worker, attempt in pair.items()):
            return
        (one, task), (other, _) = pair.values()
        if task.job in self._ended:
            return
        if one is other or self._contacts.should_agree([one.id, other.id], task.job):
            raise Violation(f"overlap: {one.id} and {other.id} both run {task.span} of {task.job}")
        self._clock.after(RECHECK_S, self._check, pair)
