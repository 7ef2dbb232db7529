"""Sends finished pieces to their siblings' nodes during the map, so that the last round has few left to move.

A piece is copied, and its first holder keeps it, so a copy that fails or is lost costs nothing. Siblings on one node
are added only if their sum is to go further, since the round merges them in passing.
"""

from collections import defaultdict
from typing import NamedTuple

from .. import ranges
from ..form import Form
from ..messages import Copy, Peer
from ..ranges import Ranges
from ..tree import Span, children, length, parent, tile
from .layout import spans_of
from .member import Member
from .roster import Roster
from .rounds import weight

LEAST_TRANSFER_S = 0.02  # a smaller result's round is short with any number of pieces
MOST_LOAD = 1.25  # in results; the driver's link carries one in any case
MEMORY_SHARE = 1 / 4
"""A node whose pieces take so much of its memory makes and gets no more."""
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
        self._gone: dict[Member, set[Span]] = defaultdict(set)
        """Pieces that another node has, or is getting, a copy of."""
        self._known: dict[Member, _Known] = {}
        self._transfers: list[_Transfer] = []
        self._failed: set[tuple[Member, Member]] = set()
        self._next_look_at = float("-inf")

    def holders(self, live: list[Member]) -> dict[Span, Member]:
        """For each piece, the node whose copy is best used."""
        held = {span: member for member in sorted(live, key=lambda m: m.role != "slow") for span in member.heard.pieces}
        return held | {span: to for span, to in self._sent_to.items() if to.live and span in to.heard.pieces}

    def stop(self) -> None:
        for transfer in self._transfers:
            self._end(transfer)
        self._transfers = []

    def plan(self, live: list[Member], link_rate: float, now: float) -> None:
        self._transfers = [transfer for transfer in self._transfers if self._goes_on(transfer)]
        if now < self._next_look_at or len(live) == 1:
            return
        self._next_look_at = now + LOOK_S_PER_NODE * len(live)
        dense_bytes = max(member.heard.work.dense_bytes for member in live)
        if dense_bytes > LEAST_TRANSFER_S * link_rate and any(member.heard.pieces for member in live):
            self._begin_transfers(live, dense_bytes)

    def _goes_on(self, transfer: _Transfer) -> bool:
        span, source, target, broken_serial = transfer
        if span in target.heard.pieces:
            self._gone[target].discard(span)
            self._sent_to[span] = target
        elif target.heard.broken_serial > broken_serial or not (source.live and target.live) or self._is_lost(transfer):
            self._failed.add((source, target))
            self._gone[source].discard(span)
        else:
            if span in source.heard.pieces and not target.ordered.copy:
                source.ordered.add, target.ordered.copy = (
                    None,
                    Copy(span, Peer(source.id, source.address), source.heard.pieces[span]),
                )
                self._note_change(transfer)
            return True
        self._end(transfer)
        return False

    def _is_lost(self, transfer: _Transfer) -> bool:
        start, stop = transfer.span
        return not tile((span for span in transfer.source.heard.pieces if span[1] <= stop), stop, start)

    def _end(self, transfer: _Transfer) -> None:
        transfer.source.ordered.add = transfer.target.ordered.copy = None
        self._note_change(transfer)

    def _note_change(self, transfer: _Transfer) -> None:
        for member in (transfer.source, transfer.target):
            self._roster.touched.add(member.id)
            self._known.pop(member, None)

    def _parts_of(self, member: Member, dense_bytes: int) -> list[_Subtree]:
        """They are worked out only when they may have changed, since a look at all nodes has to be cheap."""
        known = self._known.get(member)
        if known and known.pieces is member.heard.pieces and known.wanted is member.ordered.wanted:
            return known.parts
        pieces = ((span, form) for span, form in member.heard.pieces.items() if span not in self._gone[member])
        parts = [_Subtree(span, member, weight(form), form.signature) for span, form in pieces]
        coming = [transfer.span for transfer in self._transfers if transfer.target is member]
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

    def _begin_transfers(self, live: list[Member], dense_bytes: int) -> None:
        each = {member: self._parts_of(member, dense_bytes) for member in live}
        if not (crowded := [m for m, own in each.items() if sum(part.weight for part in own) > MOST_LOAD]):
            return
        parts = {part.span: part for own in each.values() for part in own}
        loads = {member: load for member in crowded if (load := self._load(each[member], parts)) > MOST_LOAD}
        sending = {transfer.source for transfer in self._transfers}
        receiving = {transfer.target for transfer in self._transfers}
        taken: set[Span] = set()
        for part in (part for member in sorted(loads, key=loads.__getitem__, reverse=True) for part in each[member]):
            if not (other := self._sibling(part.span)) or other not in parts or other in taken:
                continue
            sent, to = self._direction(part, parts[other], parts)
            is_free = sent.holder not in sending and to.holder not in receiving
            if sent.signature and is_free and self._may_send(sent.holder, to.holder, dense_bytes):
                self._begin(sent.span, sent.holder, to.holder)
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
            held_bytes = sum(form.nbytes for form in member.heard.pieces.values())
            has_room = held_bytes + dense_bytes <= MEMORY_SHARE * member.memory
            return has_room and member.heard.may_map and member.role != "slow" and not member.is_doubted

        is_cut = target.id in source.cut_from or (source, target) in self._failed
        return is_able(source) and is_able(target) and not is_cut

    def _begin(self, span: Span, source: Member, target: Member) -> None:
        self._transfers.append(transfer := _Transfer(span, source, target, target.heard.broken_serial))
        self._gone[source] |= {span, *(each for each in source.heard.pieces if ranges.contains([span], each))}
        source.ordered.add = None if span in source.heard.pieces else span
        self._note_change(transfer)
        if not self._goes_on(transfer):
            self._transfers.pop()

    def _sibling(self, span: Span) -> Span | None:
        above = parent(span, self._count)
        return next(child for child in children(above) if child != span) if above else None
