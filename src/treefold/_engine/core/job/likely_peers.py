"""Foresees who will pull from whom in the last round, so that they can dial while the map ends."""

import functools
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.job.layout import spans_of
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.rounds import plan_round, stripe_bytes, stripe_period
from treefold._engine.core.job.sending_ahead import LEAST_TRANSFER_S, LOOK_S_PER_NODE
from treefold._engine.core.messages import DRIVER, NodeId, Peer, Round
from treefold._engine.core.tree import Span, tile

AHEAD_S = 2.0  # enough for a lost SYN; any sooner, and more items would yet move
MOST_TOLD = 150  # in one decision, since the last moves of the map wait behind those orders


class DialAhead(NamedTuple):
    """The driver will probably pull from these, each as often as it is listed."""

    peers: list[Peer]


class LikelyPeers:
    def __init__(self, count: int, roster: Roster) -> None:
        self._count, self._roster = count, roster
        self._next_look_at = float("-inf")
        self._untold: list[tuple[Member, Round]] = []

    def plan(self, live: list[Member], link_rate: float, now: float) -> DialAhead | None:
        """Once in a job. A wrong guess costs only a few handshakes."""
        self._tell_some()
        if now < self._next_look_at:
            return None
        self._next_look_at = now + LOOK_S_PER_NODE * len(live)
        dense_bytes = max(member.heard.work.dense_bytes for member in live)
        if dense_bytes <= LEAST_TRANSFER_S * link_rate or not all(map(_is_ending, live)):
            return None
        self._next_look_at = float("inf")
        parts = self._likely_round(live, dense_bytes)
        self._untold = [(member, parts[member.id]) for member in live if member.id in parts]
        self._tell_some()
        return DialAhead(_connections(parts[DRIVER])) if parts else None

    def _tell_some(self) -> None:
        some, self._untold = self._untold[:MOST_TOLD], self._untold[MOST_TOLD:]
        for member, part in some:
            member.ordered.likely_peers = [peer for peer in _connections(part) if peer.id not in member.cut_from]
            self._roster.touched.add(member.id)

    def _likely_round(self, live: list[Member], dense_bytes: int) -> dict[NodeId, Round]:
        held: dict[Span, tuple[Member, Form]] = {}
        for member in live:
            nbytes = member.heard.work.partial_bytes or dense_bytes
            spans = (span for items in member.unfinished for span in spans_of(items, self._count))
            held |= {span: (member, _likely_form(span[0] / self._count, nbytes, dense_bytes)) for span in spans}
            held |= {span: (member, form) for span, form in member.heard.pieces.items() if form.signature}
        start, stop = goal = next(reversed(self._roster.goals.open))
        if not (tiling := tile((span for span in held if span[1] <= stop), stop, start)):
            return {}
        chunk_bytes = stripe_bytes(dense_bytes, len(tiling), min(member.memory for member in live))
        period = stripe_period(len(tiling), dense_bytes // chunk_bytes)
        return plan_round(
            goal,
            {span: held[span][0].id for span in tiling},
            functools.partial(Round, 0, chunk_bytes, period, [], 0.0),
            lambda _, source: Peer(source, self._roster.members[source].address),
            {},
            {span: held[span][1] for span in tiling},
        )


def _likely_form(position: float, nbytes: int, dense_bytes: int) -> Form:
    """A Window tends to lie as far into the result as its items lie among all."""
    start = int(position * max(dense_bytes - nbytes, 0))
    blank = ranges.subtract([(0, dense_bytes)], [(start, start + nbytes)])
    return Form(nbytes, dense_bytes=dense_bytes, sparse=True, blank=tuple(blank))


def _is_ending(member: Member) -> bool:
    item_s = member.heard.status.item_s if member.heard.status else 0.0
    return not member.unstarted or 0 < ranges.size(member.unstarted) * item_s <= AHEAD_S * member.cores


def _connections(part: Round) -> list[Peer]:
    return list({(flow.peer, lane): flow.peer for flow in part.inbound for lane in range(flow.lanes)}.values())
