"""While streams travel: the one order in which all nodes fetch their blocks, and which nodes map meanwhile.

A relay can pass on only what it has, so an order for each node would starve its children (journal/streamed-inputs.md).
"""

from bisect import bisect
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.blocks import all_block_sizes, blocks_of
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import DRIVER, Admit, Peer
from treefold._engine.core.timings import LAGGING_S

DETOUR_SHARE = 1 / 16  # of the streams: so much that nobody has asked for may go before what somebody waits for
MOST_REORDERINGS = 16  # each is a message to every node


class Streaming:
    def __init__(self, admit: Admit, roster: Roster, policy: Policy) -> None:
        self._roster, self._use, self._may_move_items = roster, policy.stream_use, policy.rebalance
        self._sizes, self._input_bytes = all_block_sizes(admit.buffer_sizes), sum(admit.buffer_sizes)
        streams = blocks_of(admit.buffer_sizes, admit.streamed)
        self._places = {block: at / len(blocks) for blocks in streams for at, block in enumerate(blocks)}
        """How far along its stream each block lies. Shots tend to read the same part of each."""
        earlier = self._use.block_order
        self._order = earlier if {*earlier} == {*self._places} else sorted(self._places, key=self._places.__getitem__)
        self._asked: set[int] = set()
        self._heard: ranges.Ranges = []
        self._reorderings = 0
        self._lagging: set[Member] = set()
        self._idle_since = inf

    def heard(self, member: Member) -> None:
        if member.heard.status and (news := ranges.subtract(member.heard.status.asked_blocks, self._heard)):
            self._heard = ranges.union(self._heard, news)
            if fresh := {block for each in news for block in range(*each)} & self._places.keys():
                self._note_asked(fresh)

    def plan(self, now: float) -> None:
        self._find_the_lagging(now)
        for member in self._roster.members.values():
            if member.heard.has_inputs or not member.answers:
                continue
            if member.holds and not member.live and member.heard.running:
                self._keep_fed(member)
            # A late node would get items whose blocks come last, and keep them from nodes that have those.
            maps_early = member.live and member.role != "late" and member not in self._lagging
            if member.ordered.block_order is not self._order or member.ordered.maps_early != maps_early:
                member.ordered.block_order, member.ordered.maps_early = self._order, maps_early
                self._roster.touched.add(member.id)

    def _keep_fed(self, leaving: Member) -> None:
        """It has no place in the relays' trees, but its last items may be waiting for blocks."""
        members, sources = self._roster.members, leaving.ordered.sources or (None, None)
        first, second = (
            each
            if each and each.id in members and members[each.id].live and each.id not in leaving.cut_from
            else Peer(DRIVER)
            for each in sources
        )
        if sources != (first, second):
            leaving.ordered.sources = first, second
            self._roster.touched.add(leaving.id)

    def _note_asked(self, fresh: set[int]) -> None:
        def turn(block: int) -> float:
            if block in self._asked or block in fresh:
                return -2 if block in self._asked else -1
            at = bisect(front, place := self._places[block])
            return min(abs(place - near) for near in front[max(at - 1, 0) : at + 1])

        front = sorted(self._places[block] for block in fresh)
        self._use.block_order = better = sorted(self._order, key=turn)
        last = max(at for at, block in enumerate(self._order) if block in fresh)
        self._asked |= fresh
        detour_bytes = sum(self._sizes[block] for block in self._order[:last] if block not in self._asked)
        if detour_bytes > DETOUR_SHARE * self._input_bytes and self._reorderings < MOST_REORDERINGS:
            self._order, self._reorderings = better, self._reorderings + 1

    def _find_the_lagging(self, now: float) -> None:
        """A wait is no stall, but an item must not wait at a crawling link while a node that has its blocks is idle."""
        live = self._roster.live
        has_idle = self._may_move_items and any(m.heard.has_inputs and m.is_idle and not m.is_doubted for m in live)
        self._idle_since = min(self._idle_since, now) if has_idle else inf
        if now - self._idle_since >= LAGGING_S:
            fetching = (member for member in live if not member.heard.has_inputs)
            self._lagging.update(m for m in fetching if self._left_s(m, now) > LAGGING_S + m.heard.longest_running_s)

    def _left_s(self, member: Member, now: float) -> float:
        if not (member.heard.status and (traffic := member.heard.status.traffic).model_received):
            return inf
        left = max(self._input_bytes - traffic.model_received - traffic.model_cached, max(self._sizes))
        return (now - member.joined_at) * left / traffic.model_received
