"""A small call goes only to its *crew*: as many nodes as can begin all its items at once.

At the first sign of trouble all the others join it, as late nodes do. So no verdict ever rests on a crew alone.
"""

from collections import Counter
from collections.abc import Collection
from math import inf
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.assignment import SMALL_MODEL_BYTES
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.places import first_place
from treefold._engine.core.messages import Admit, JobId, NodeId, Status
from treefold._engine.core.node.gpus import slots_of
from treefold._engine.core.node_order import OrderKey, order_key
from treefold._engine.core.timings import BLIND_OVERDUE_S, CREW_PATIENCE_S, CROWDED_S, LAPSE_S
from treefold._engine.core.tree import floor_power_of_two

LEAST_SPARED = 8  # nodes; fewer cost a call little, and stand ready if one fails


class Candidate(NamedTuple):
    node: NodeId
    address: str
    rack: str
    workers: int
    gpus: int


class Crews:
    """Those of one caller's calls."""

    def __init__(self, least_spared: int = LEAST_SPARED) -> None:
        self._least_spared = least_spared
        self._booked: dict[JobId, Counter[NodeId]] = {}
        """The cores that each running call has on each node of its crew."""
        self._last: Collection[NodeId] = ()
        self._last_count = 0
        self._shares: dict[NodeId, tuple[float, float]] = {}
        """The cores that each node last had for a call, and when."""
        self._order: dict[NodeId, OrderKey] = {}

    def heard(self, node: NodeId, admit: Admit, status: Status, now: float) -> None:
        if status.state in ("admitted", "waiting"):
            self._shares[node] = status.cores * admit.threads * (status.state == "admitted"), now

    def likely(self, count: int) -> Collection[NodeId]:
        """From any thread, before a call of so many items begins. Empty if there is no telling."""
        return self._last if count <= self._last_count else ()

    def choose(self, admit: Admit, candidates: list[Candidate], now: float) -> list[NodeId]:
        """Empty if it is to go to every node. Free nodes come first, and of those the last crew, which is warm."""
        if admit.speculates:
            return []
        if self._booked and sum(admit.buffer_sizes) >= SMALL_MODEL_BYTES:
            return []  # each crew would fetch its own copy from the driver, where one broadcast serves all
        booked, crew, left = sum(self._booked.values(), Counter[NodeId]()), Counter[NodeId](), admit.count

        def free_cores(each: Candidate) -> int:
            cores, at = self._shares.get(each.node, (0.0, -inf))
            return int(min(each.workers - booked.get(each.node, 0), cores if now < at + CROWDED_S else inf))

        ranked = sorted(
            self._in_order(admit.caller, candidates),
            key=lambda each: (2 * free_cores(each) <= each.workers, each.node not in self._last),
        )
        for each in ranked[: max(min(len(ranked) // 2, len(ranked) - self._least_spared), 0)]:
            if (cores := free_cores(each)) > 0 and (slots := slots_of(cores, each.gpus, admit.threads, admit.gpus)):
                items = min(left, floor_power_of_two(slots))
                crew[each.node], left = -(-items * cores // slots), left - items
            if not left:
                self._booked[admit.job], self._last, self._last_count = crew, crew, admit.count
                return [*crew]
        return []

    def release(self, job: JobId) -> None:
        self._booked.pop(job, None)

    def falls_short(self, members: Collection[Member], now: float) -> bool:
        """Ask before each decision. If so, the call needs all nodes, and the next avoids those that let it down."""
        lacking = [member.id for member in members if not _copes(member, now)]
        self._shares |= dict.fromkeys(lacking, (0.0, now))
        self._last = () if lacking else self._last
        return bool(lacking)

    def _in_order(self, caller: str, candidates: list[Candidate]) -> list[Candidate]:
        """From the caller's first place on, so that callers spread over the cluster, and a crew keeps to a rack."""
        known = self._order
        self._order = {it.node: known.get(it.node) or order_key(it.rack, it.address, it.node) for it in candidates}
        self._shares = {node: share for node, share in self._shares.items() if node in self._order}
        ring, first = sorted(candidates, key=lambda each: self._order[each.node]), first_place(caller, len(candidates))
        return ring[first:] + ring[:first]


def _copes(member: Member, now: float) -> bool:
    heard, status = member.heard, member.heard.status
    if member.past_causes or member.is_doubted or member.role == "slow":
        return False
    if member.ordered.round and member.ordered.round.id > 1:  # only the driver may have seen the first one fail
        return False
    if not status:
        return now < member.joined_at + CREW_PATIENCE_S
    if status.failed or status.doubts or status.broken or now > member.quiet_since + LAPSE_S:
        return False
    has_waited = heard.ready_at is not None and heard.at > heard.ready_at + CREW_PATIENCE_S
    is_crowded = status.cores < min(member.slots, ranges.size(member.unstarted) + heard.tasks)
    is_held_up = heard.is_hindered(BLIND_OVERDUE_S) or status.own_work_s >= BLIND_OVERDUE_S
    is_kept_out = heard.state == "asked" and now > member.joined_at + BLIND_OVERDUE_S
    return not (is_held_up or is_kept_out or (member.unstarted and (has_waited or is_crowded)))
