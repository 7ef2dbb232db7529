"""Keeps a second copy of finished work on another node, in a job that is losing nodes.

Each node publishes its work a few seconds at a time, and each such piece is copied once. Both holders merge siblings,
and drop what lies within a longer piece of their own, so a node has about as many pieces as the tree has levels.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from itertools import islice

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Ending, Pieces, Transfer
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import HEIRS_PATIENCE_S
from treefold._engine.core.tree import Span, children, floor_power_of_two, length

MOST_CANDIDATES = 64
MOST_OUTBOUND, MOST_INBOUND = 2, 3  # copies at a time; the pieces that wait may merge meanwhile
MOST_UNMERGED = 32  # of a node's own pieces, where only the driver would join them


class Spares:
    def __init__(self, roster: Roster, pieces: Pieces) -> None:
        self._roster, self._pieces = roster, pieces
        self._transfers: dict[Span, Transfer] = {}
        self._buddies: dict[Member, Member] = {}
        self._has_machines = False

    def keep_in_pieces(self, period_s: float, in_round: set[Span]) -> None:
        """Has each node publish its work so often."""
        live = self._roster.live
        in_use = in_round | {copy.span for member in live for copy in member.ordered.copies}
        for member in live:
            self._order(member, period_s, in_use)

    def copy(self, most_items: Callable[[Member, Ranges], float], leaving_soon: set[Span]) -> None:
        """`most_items` says how many a node may be left with, of those that are in pieces that no other has."""
        live = self._roster.live
        self._has_machines = len({_host(member) for member in live}) > 1
        done: dict[str, Ranges] = defaultdict(list)
        for member in live:
            done[self._place(member)] += member.heard.done
        safe = ranges.union(ranges.overlaps(map(ranges.union, done.values())), self._transfers, leaving_soon)
        able = [m for m in live if m.heard.has_inputs and m.role != "slow" and not m.is_doubted]
        turns = deque(sorted(able, key=lambda member: len(member.heard.pieces) + len(member.ordered.copies)))
        edges: dict[int, list[Member]] = defaultdict(list)
        for member in able:
            for items in ranges.union(
                member.heard.done, member.ordered.wanted, (c.span for c in member.ordered.copies)
            ):
                for edge in items:
                    edges[edge].append(member)
        outbound = Counter(transfer.source for transfer in self._transfers.values())
        for source in live:
            at_risk = ranges.subtract(ranges.union(source.heard.pieces), safe)
            most = most_items(source, at_risk) if at_risk else 0
            for span in sorted(source.heard.pieces, key=length, reverse=True) if at_risk else ():
                if ranges.size(at_risk) <= most or outbound[source] >= MOST_OUTBOUND:
                    break
                if ranges.intersect([span], at_risk) and (target := self._target(span, source, edges, turns)):
                    at_risk = ranges.subtract(at_risk, [span])
                    self._transfers[span] = self._pieces.copy(span, source, target, HEIRS_PATIENCE_S, self._ended)
                    outbound[source] += 1
                    for edge in span:
                        edges[edge].append(target)

    def _place(self, member: Member) -> str:
        """Nodes on one machine go together, and they are neighbours in the tree."""
        return _host(member) if self._has_machines else member.id

    def _order(self, member: Member, period_s: float, in_use: set[Span]) -> None:
        ordered, status = member.ordered, member.heard.status
        before = ordered.piece_items, ordered.surplus
        if status and status.item_s:
            count = self._roster.goals.count
            items = min(period_s * member.cores / status.item_s, 2 * count)
            if any(form.joinable for form in member.heard.pieces.values()):
                items = max(items, count / len(self._roster.live) / MOST_UNMERGED)
            if not items / 2.5 < ordered.piece_items <= max(1.25 * items, 1):
                ordered.piece_items = floor_power_of_two(items)
        if self._roster.is_up_to_date(member):
            ordered.surplus = []
        reached, pieces = 0, dict(member.heard.pieces)
        for span in sorted(pieces, key=lambda span: (span[0], -span[1])):
            if span[1] <= reached and span not in in_use and not (ordered.round and not ordered.round.chunk_bytes):
                ordered.surplus = [*ordered.surplus, span]
                del pieces[span]
            reached = max(reached, span[1])
        if before != (ordered.piece_items, ordered.surplus):
            self._pieces.note(member, pieces)
            self._roster.touched.add(member.id)

    def _target(
        self, span: Span, source: Member, edges: dict[int, list[Member]], turns: deque[Member]
    ) -> Member | None:
        """Where its sibling is, if that can be, so that the two become one piece."""

        def can_take(member: Member) -> bool:
            is_cut = member.id in source.cut_from or self._pieces.failures[source][member] > 1
            is_free = member.live and len(member.ordered.copies) < MOST_INBOUND
            is_free &= self._place(member) != self._place(source)
            is_new = not ranges.intersect([span], member.ordered.wanted)
            return is_free and is_new and not is_cut and self._pieces.has_room(member, source.heard.pieces[span].nbytes)

        above = self._roster.goals.parent(span)
        edge = span[0] if above and children(above)[1] == span else span[1]
        is_own = ranges.contains(source.ordered.wanted, span)
        buddy = [self._buddies[source]] if is_own and source in self._buddies else []
        if not (target := next(filter(can_take, (*edges[edge], *buddy)), None)):
            candidates = sorted(islice(turns, MOST_CANDIDATES), key=lambda member: member.rack == source.rack)
            if target := next(filter(can_take, candidates), None):
                turns.remove(target)
                turns.append(target)
        if target and is_own:
            self._buddies[source] = target
        return target

    def _ended(self, transfer: Transfer, _: Ending, __: float) -> None:
        del self._transfers[transfer.copy.span]


def _host(member: Member) -> str:
    return member.address.rsplit(":", 1)[0]
