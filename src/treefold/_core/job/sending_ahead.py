"""Sends finished pieces to their siblings' nodes during the map, so that the last round has few left to move.

A piece is copied, and its first holder keeps it, so a copy that fails or is lost costs nothing. Siblings on one node
are added only if their sum is to go further, since the round merges them in passing.
"""

from collections import defaultdict
from typing import NamedTuple

from ..messages import Copy, NodeId, Peer
from ..tree import Span, children, parent, tile
from .layout import spans_of
from .member import Member
from .roster import Roster
from .rounds import weight

LEAST_TRANSFER_S = 0.02  # a smaller result's round is short with any number of pieces
MOST_LOAD = 1.25  # in results; the driver's link carries one in any case
MEMORY_SHARE = 1 / 4
"""A node whose pieces take so much of its memory makes and gets no more."""
LOOK_S_PER_NODE = 2e-3


class _Part(NamedTuple):
    """A longest span whose items are all at one node, or will be."""

    span: Span
    holder: Member
    weight: float
    signature: bytes
    """Empty unless it is finished, and all its pieces have this one."""


class _Transfer(NamedTuple):
    span: Span
    source: Member
    target: Member
    broken_serial: int
    """The target's, when this began."""


class SendingAhead:
    def __init__(self, count: int, roster: Roster) -> None:
        self._count, self._roster = count, roster
        self._sent_to: dict[Span, Member] = {}
        self._transfers: list[_Transfer] = []
        self._failed: set[tuple[Member, Member]] = set()
        self._next_look_at = float("-inf")

    def holders(self, live: list[Member]) -> dict[Span, Member]:
        """For each piece, the node whose copy is best used."""
        held = {span: member for member in sorted(live, key=lambda m: m.role != "slow") for span in member.pieces}
        return held | {span: to for span, to in self._sent_to.items() if to.live and span in to.pieces}

    def stop(self) -> None:
        for transfer in self._transfers:
            self._end(transfer)
        self._transfers = []

    def plan(self, live: list[Member], link_rate: float, now: float) -> None:
        self._transfers = [transfer for transfer in self._transfers if self._goes_on(transfer)]
        if now < self._next_look_at or len(live) == 1:
            return
        self._next_look_at = now + LOOK_S_PER_NODE * len(live)
        dense_bytes = max(member.work.dense_bytes for member in live)
        if dense_bytes > LEAST_TRANSFER_S * link_rate and any(member.pieces for member in live):
            self._begin_transfers(self._parts(live, dense_bytes), dense_bytes)

    def _goes_on(self, transfer: _Transfer) -> bool:
        span, source, target, broken_serial = transfer
        if span in target.pieces:
            self._sent_to[span] = target
        elif target.broken_serial > broken_serial or not (source.live and target.live) or self._is_lost(transfer):
            self._failed.add((source, target))
        else:
            if span in source.pieces and not target.copy:
                source.add, target.copy = None, Copy(span, Peer(source.id, source.address), source.pieces[span])
                self._roster.touched |= {source.id, target.id}
            return True
        self._end(transfer)
        return False

    def _is_lost(self, transfer: _Transfer) -> bool:
        start, stop = transfer.span
        return not tile((span for span in transfer.source.pieces if span[1] <= stop), stop, start)

    def _end(self, transfer: _Transfer) -> None:
        transfer.source.add = transfer.target.copy = None
        self._roster.touched |= {transfer.source.id, transfer.target.id}

    def _parts(self, live: list[Member], dense_bytes: int) -> dict[Span, _Part]:
        held = self.holders(live)
        parts = [
            _Part(span, member, weight(member.pieces[span]), member.pieces[span].signature)
            for span, member in held.items()
        ]
        for member in live:
            its_weight = min(member.work.partial_bytes / dense_bytes, 1.0)
            spans = (span for items in member.unfinished for span in spans_of(items, self._count))
            parts += (_Part(span, member, its_weight, b"") for span in spans)
        coming = {transfer.span: transfer.target for transfer in self._transfers}
        stack: list[_Part] = []
        for part in sorted(parts, key=lambda part: (part.span[0], -part.span[1])):
            if stack and part.span[0] < stack[-1].span[1]:
                continue
            while True:
                if part.span in coming:
                    part = _Part(part.span, coming[part.span], part.weight, b"")
                if not (stack and stack[-1].holder is part.holder):
                    break
                if (above := parent(part.span, self._count)) is None or children(above)[0] != stack[-1].span:
                    break
                left = stack.pop()
                signature = part.signature if part.signature == left.signature else b""
                part = _Part(above, part.holder, min(left.weight + part.weight, 1.0), signature)
            stack.append(part)
        return {part.span: part for part in stack}

    def _begin_transfers(self, parts: dict[Span, _Part], dense_bytes: int) -> None:
        loads: dict[NodeId, float] = defaultdict(float)
        for part in parts.values():
            # A round keeps a chain of merges on one node, so only its lowest operand costs a transfer.
            other = self._sibling(part.span)
            below = children(other) if other and other not in parts and other[1] - other[0] > 1 else ()
            if not any(child in parts and parts[child].holder is part.holder for child in below):
                loads[part.holder.id] += part.weight
        sending = {transfer.source for transfer in self._transfers}
        receiving = {transfer.target for transfer in self._transfers}
        taken: set[Span] = set()
        for part in sorted(parts.values(), key=lambda part: -loads[part.holder.id]):
            if loads[part.holder.id] <= MOST_LOAD:
                continue
            if not (other := self._sibling(part.span)) or other not in parts or other in taken:
                continue
            sent, to = self._direction(part, parts[other], parts)
            is_free = sent.holder not in sending and to.holder not in receiving
            if sent.signature and is_free and self._may_send(sent.holder, to.holder, dense_bytes):
                self._begin(sent.span, sent.holder, to.holder)
                sending.add(sent.holder)
                receiving.add(to.holder)
                taken.add(part.span)

    def _direction(self, part: _Part, other: _Part, parts: dict[Span, _Part]) -> tuple[_Part, _Part]:
        """Which of two siblings goes to which. They meet where the next operand is, if they can."""
        above = parent(part.span, self._count)
        next_operand = parts.get(self._sibling(above) or above) if above else None
        is_met_here = next_operand and next_operand.holder is part.holder and other.signature
        return (other, part) if is_met_here else (part, other)

    def _may_send(self, source: Member, target: Member, dense_bytes: int) -> bool:
        def is_able(member: Member) -> bool:
            held_bytes = sum(form.nbytes for form in member.pieces.values())
            has_room = held_bytes + dense_bytes <= MEMORY_SHARE * member.memory
            return has_room and member.state == "ready" and member.role != "slow" and not member.is_doubted

        is_cut = target.id in source.cut_from or (source, target) in self._failed
        return is_able(source) and is_able(target) and not is_cut

    def _begin(self, span: Span, source: Member, target: Member) -> None:
        self._transfers.append(transfer := _Transfer(span, source, target, target.broken_serial))
        if span not in source.pieces:
            source.add = span
            self._roster.touched.add(source.id)
        if not self._goes_on(transfer):
            self._transfers.pop()

    def _sibling(self, span: Span) -> Span | None:
        above = parent(span, self._count)
        return next(child for child in children(above) if child != span) if above else None
