"""Near the end of a broadcast, gives each flow that lags a source of its own, among the nodes that have finished.

A relay at half of the usual rate is not slow enough to be blamed, but all that lie below it take twice as long.
"""

from collections import defaultdict
from collections.abc import Callable

from treefold._engine.core.blocks import TREES
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId

LEAST_FINISHED = 16  # the trees of a smaller cluster are too shallow for a relay to hold up many
LEAST_LEFT_S = 1.0  # a flow that moves first reads what it has asked for, and its new connection starts slowly


class Stragglers:
    def __init__(self, model_bytes: int, rate_of: Callable[[NodeId, int], float]) -> None:
        self._model_bytes, self._rate_of = model_bytes, rate_of
        self.sources: dict[tuple[NodeId, int], NodeId] = {}
        """By receiver and tree. Each has all the inputs, so it waits for nobody."""

    def plan(self, live: list[Member], fetching: list[Member]) -> bool:
        """True if some flow's source has changed."""
        able = {member.id: member for member in live if member.heard.has_inputs and member.role != "slow"}
        before = self.sources
        self.sources = {
            (member.id, tree): source
            for member in (fetching if before else ())
            for tree in TREES
            if (source := before.get((member.id, tree))) and source in able and source not in member.cut_from
        }
        if len(able) >= LEAST_FINISHED:
            self._move_the_latest(fetching, able)
        return self.sources != before

    def _move_the_latest(self, fetching: list[Member], able: dict[NodeId, Member]) -> None:
        busy, lagging = set[NodeId](), list[tuple[float, Member, int]]()
        for member in fetching:
            if not ((status := member.heard.status) and member.ordered.sources):
                continue
            for tree, source, flow in zip(TREES, member.ordered.sources, status.traffic.trees, strict=True):
                if flow.done or not source:
                    continue
                busy.add(source.id)
                left = (self._model_bytes - status.traffic.model_cached) / 2 - flow.received - flow.borrowed
                rate, may_move = self._rate_of(member.id, tree), (member.id, tree) not in self.sources
                if may_move and member.role == "relay" and left > LEAST_LEFT_S * rate > 0:
                    lagging.append((left / rate, member, tree))
        free: dict[str, list[Member]] = defaultdict(list)  # by rack, since an uplink has no room for more copies
        for finished in able.values():
            if finished.id not in busy:
                free[finished.rack].append(finished)
        for _, member, tree in sorted(lagging, key=lambda each: -each[0]):
            if (near := free[member.rack]) and near[-1].id not in member.cut_from:
                self.sources[member.id, tree] = near.pop().id
