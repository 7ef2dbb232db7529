"""Sends finished pieces to their siblings' nodes during the map, so that the last round has few left to move.

A piece is copied, and its first holder keeps it, so a copy that fails or is lost costs nothing. Siblings on one node
are added only if their sum is to go further, since the round merges them in passing.
"""

from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.job.layout import spans_of
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Ending, Pieces, Transfer
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.rounds import weight
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import MOST_PATIENCE_S
from treefold._engine.core.tree import Span, children, length, parent, tile

LEAST_TRANSFER_S = 0.02  # a smaller result's round is short with any number of pieces
MOST_LOAD = 1.25  # in results; the driver's link carries one in any case
LOOK_S_PER_NODE = 2e-3


class _Subtree(NamedTuple):
    """A longest span whose items are all at one node, or will be."""

    span: Span
    holder: Member
    weight: float
    signature: bytes
    """Empty unless it is finished, and all its pieces have this one."""


class _Known(NamedTuple):
    pieces: dict[Span, Form]
    wanted: Ranges
    parts: list[_Subtree]


@dataclass(eq=False)
class _Sending:
    span: Span
    source: Member
    target: Member
    transfer: Transfer | None = None
    """None while the source adds up its pieces of the span."""


def easiest_to_free_first(members: list[Member], count: int) -> list[Member]:
    """The first have one piece, whose sibling is on a node that is not among them.

    They can send it there while they map a broken round's lost items, and then have only one partial for the next.
    """
    pieces = {span: member for member in members if len(member.heard.pieces) == 1 for span in member.heard.pieces}
    pairs = (children(above) for span in pieces if (above := parent(span, count)))
    first = {pieces[left] for left, right in pairs if left in pieces and right in pieces}
    return sorted(members, key=lambda member: member not in first)


class SendingAhead:
    def __init__(self, count: int, roster: Roster, pieces: Pieces) -> None:
        self._count, self._roster, self._pieces = count, roster, pieces
        self._gone: dict[Member, set[Span]] = defaultdict(set)
        """Pieces that another node has, or is getting, a copy of."""
        self._known: dict[Member, _Known] = {}
        self._sendings: dict[Member, _Sending] = {}
        """By source."""
        self._next_look_at = float("-inf")

    def stop(self, now: float) -> None:
        for sending in list(self._sendings.values()):
            self._call_off(sending, now)

    def plan(self, live: list[Member], link_rate: float, now: float) -> None:
        for sending in list(self._sendings.values()):
            self._advance(sending, now)
        if now < self._next_look_at or len(live) == 1:
            return
        self._next_look_at = now + LOOK_S_PER_NODE * len(live)
        dense_bytes = max(member.heard.work.dense_bytes for member in live)
        if dense_bytes > LEAST_TRANSFER_S * link_rate and any(member.heard.pieces for member in live):
            self._begin_transfers(live, dense_bytes, now)

    def _advance(self, sending: _Sending, now: float) -> None:
        (start, stop), source, target = sending.span, sending.source, sending.target
        is_lost = not tile((span for span in source.heard.pieces if span[1] <= stop), stop, start)
        if is_lost or not (source.live and target.live):
            self._call_off(sending, now)
        elif sending.span in source.heard.pieces and not sending.transfer:
            sending.transfer = self._pieces.copy(sending.span, source, target, MOST_PATIENCE_S, self._copy_ended)
            self._order_sum(sending, None)

    def _call_off(self, sending: _Sending, now: float) -> None:
        if sending.transfer:
            self._pieces.end(sending.transfer, "void", now)
        else:
            self._end(sending, "void")

    def _copy_ended(self, transfer: Transfer, ending: Ending, _: float) -> None:
        self._end(self._sendings[transfer.source], ending)

    def _end(self, sending: _Sending, ending: Ending) -> None:
        del self._sendings[sending.source]
        self._gone[sending.target if ending == "arrived" else sending.source].discard(sending.span)
        if ending == "arrived":
            self._pieces.preferred[sending.span] = sending.target
        self._order_sum(sending, None)

    def _order_sum(self, sending: _Sending, span: Span | None) -> None:
        sending.source.ordered.add = span
        for member in (sending.source, sending.target):
            self._roster.touched.add(member.id)
            self._known.pop(member, None)

    def _parts_of(self, member: Member, dense_bytes: int) -> list[_Subtree]:
        """They are worked out only when they may have changed, since a look at all nodes has to be cheap."""
        known = self._known.get(member)
        if known and known.pieces is member.heard.pieces and known.wanted is member.ordered.wanted:
            return known.parts
        pieces = ((span, form) for span, form in member.heard.pieces.items() if span not in self._gone[member])
        parts = [_Subtree(span, member, weight(form), form.signature) for span, form in pieces]
        coming = [sending.span for sending in self._sendings.values() if sending.target is member]
        unfinished = (span for items in member.unfinished for span in spans_of(items, self._count))
        usual_weight = min(member.heard.work.partial_bytes / dense_bytes, 1.0)
        parts += (_Subtree(span, member, usual_weight, b"") for span in (*unfinished, *coming))
        stack: list[_Subtree] = []
        for part in sorted(parts, key=lambda part: (part.span[0], -part.span[1])):
            if stack and part.span[0] < stack[-1].span[1]:
                continue
            while stack and stack[-1].span == self._sibling(part.span):
                left = stack.pop()
                signature = part.signature if part.signature == left.signature else b""
                part = _Subtree((left.span[0], part.span[1]), member, min(left.weight + part.weight, 1.0), signature)
            stack.append(part)
        if member.heard.work.partial_bytes:
            self._known[member] = _Known(member.heard.pieces, member.ordered.wanted, stack)
        return stack

    def _load(self, own: list[_Subtree], parts: dict[Span, _Subtree]) -> float:
        """A round keeps a chain of merges on one node, so only its lowest operand costs a transfer."""

        def is_above_own(part: _Subtree) -> bool:
            other = self._sibling(part.span)
            below = children(other) if other and other not in parts and length(other) > 1 else ()
            return any(child in parts and parts[child].holder is part.holder for child in below)

        return sum(part.weight for part in own if not is_above_own(part))

    def _begin_transfers(self, live: list[Member], dense_bytes: int, now: float) -> None:
        each = {member: self._parts_of(member, dense_bytes) for member in live}
        if not (crowded := [m for m, own in each.items() if sum(part.weight for part in own) > MOST_LOAD]):
            return
        parts = {part.span: part for own in each.values() for part in own}
        loads = {member: load for member in crowded if (load := self._load(each[member], parts)) > MOST_LOAD}
        sending = set(self._sendings)
        receiving = {each.target for each in self._sendings.values()}
        taken: set[Span] = set()
        for part in (part for member in sorted(loads, key=loads.__getitem__, reverse=True) for part in each[member]):
            if not (other := self._sibling(part.span)) or other not in parts or other in taken:
                continue
            sent, to = self._direction(part, parts[other], parts)
            is_free = sent.holder not in sending and to.holder not in receiving
            if sent.signature and is_free and self._may_send(sent.holder, to.holder, dense_bytes):
                self._begin(sent.span, sent.holder, to.holder, now)
                sending.add(sent.holder)
                receiving.add(to.holder)
                taken.add(part.span)

    def _direction(self, part: _Subtree, other: _Subtree, parts: dict[Span, _Subtree]) -> tuple[_Subtree, _Subtree]:
        """Which of two siblings goes to which. They meet where the next operand is, if they can."""
        above = parent(part.span, self._count)
        next_operand = parts.get(self._sibling(above) or above) if above else None
        is_met_here = next_operand and next_operand.holder is part.holder and other.signature
        return (other, part) if is_met_here else (part, other)

    def _may_send(self, source: Member, target: Member, dense_bytes: int) -> bool:
        def is_able(member: Member) -> bool:
            has_room = self._pieces.has_room(member, dense_bytes)
            return has_room and member.heard.may_map and member.role != "slow" and not member.is_doubted

        is_cut = target.id in source.cut_from or target in self._pieces.failures[source]
        return is_able(source) and is_able(target) and not is_cut

    def _begin(self, span: Span, source: Member, target: Member, now: float) -> None:
        sending = self._sendings[source] = _Sending(span, source, target)
        self._gone[source] |= {span, *(each for each in source.heard.pieces if ranges.contains([span], each))}
        self._order_sum(sending, span)
        self._advance(sending, now)

    def _sibling(self, span: Span) -> Span | None:
        above = parent(span, self._count)
        return next(child for child in children(above) if child != span) if above else None
