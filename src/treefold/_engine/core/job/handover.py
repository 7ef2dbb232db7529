"""Moves the finished pieces of a node that is leaving to nodes that stay, and then lets it go.

A piece's new node is its *heir*. It is given the piece's items too, so it merges the piece with its own partials as if
it had mapped them. Otherwise pieces would pile up in a job whose nodes are replaced many times over.
"""

import functools
from dataclasses import dataclass, field

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Ending, Pieces, Transfer
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Peer, Status
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import HEIRS_PATIENCE_S, LAST_ITEMS_S, LAST_RESULTS_S, MOST_PATIENCE_S, REDIAL_S
from treefold._engine.core.tree import Span, children, length, parent

NAMED_HEIRS, NAME_HEIRS_S = 4, 2.0


@dataclass
class _Leaver:
    busy_since: float
    """Since when it has had work to hand over, and a node to take it."""
    arrived_at: list[float] = field(default_factory=list)
    """When each piece has reached its heir since then."""
    transfers: dict[Span, Transfer] = field(default_factory=dict)
    given: set[Span] = field(default_factory=set)
    """Those whose heirs were given the items. One is not if others were, while the leaving node was silent."""
    retry_at: float = 0.0
    piece_count: int = 0
    merged_at: float = 0.0
    """When that last changed."""


class Handover:
    def __init__(self, count: int, roster: Roster, pieces: Pieces, now: float) -> None:
        self._count, self._roster, self._pieces = count, roster, pieces
        self._leavers: dict[Member, _Leaver] = {}
        self._name_heirs_at = now + NAME_HEIRS_S

    def heard(self, member: Member, status: Status, was_silent: bool, now: float) -> None:
        roster = self._roster
        if status.is_leaving and Cause.LEFT not in member.causes:
            if member not in self._leavers:
                self._leavers[member] = _Leaver(now)
                roster.mark(member, Cause.LEAVING, now)
            # During a silence others may have begun the items that it is running.
            kept = status.done if was_silent else ranges.union(status.done, status.mapping)
            if left := ranges.subtract(member.ordered.wanted, kept):
                roster.take(member, left)
                roster.left_items = ranges.union(roster.left_items, left)
            if not (status.done or status.mapping):  # it does not wait to be told
                self._release(member, now)

    def heard_while_winding_down(self, member: Member, status: Status, now: float) -> None:
        """No piece is needed any more, so a leaving node does not wait for the items that others have begun."""
        is_at_work = member.heard.tasks or status.mapping or member.to_map_again
        if status.is_leaving and not is_at_work and self._roster.is_up_to_date(member):
            if Cause.LEFT not in member.causes:
                self._roster.touched.add(member.id)
            self._roster.mark(member, Cause.LEFT, now)

    def plan(self, now: float, *, is_reducing: bool) -> None:
        """Call it after the leaving nodes' unstarted items have been given out, since pieces follow those.

        A node stays for a round that it has a part in, or each departure would have that planned again.
        """
        if now >= self._name_heirs_at:
            self._name_heirs(now)
        if not self._leavers:
            return
        roster = self._roster
        safe = ranges.union(*(member.heard.done for member in roster.live))
        roster.needs_more_nodes |= not roster.live
        for member, leaver in list(self._leavers.items()):
            for span in [span for span in leaver.transfers if ranges.contains(safe, span)]:  # another node has it
                self._pieces.end(leaver.transfers[span], "void", now)
            at_risk = ranges.subtract(member.heard.done, safe) if member.holds else []
            if not (at_risk and roster.live):
                leaver.busy_since, leaver.arrived_at = now, []
            if Cause.GONE in member.causes:
                del self._leavers[member]
            elif member.answers and not (at_risk or member.heard.mapping):
                if not (is_reducing and member.ordered.round):
                    self._release(member, now)
            elif self._is_quicker_to_redo(member, leaver, now):
                self._release(member, now, f", and {ranges.size(at_risk)} of its items were mapped again")
            elif at_risk and now >= leaver.retry_at:
                self._begin_transfers(member, leaver, self._due(member, leaver, at_risk, now))

    def _name_heirs(self, now: float) -> None:
        """For a node that has to leave while the driver is away. They lie far apart, since neighbours go together."""
        self._name_heirs_at, members = now + NAME_HEIRS_S, self._roster.members
        able = [member for member in self._roster.live if member.heard.may_map]
        count = min(NAMED_HEIRS, len(able) - 1)
        for at, member in enumerate(able):
            if sum(members[heir.id].live for heir in member.ordered.heirs) < count:
                heirs = (able[(at + turn * len(able) // (count + 1)) % len(able)] for turn in range(1, count + 1))
                member.ordered.heirs = [Peer(heir.id, heir.address) for heir in heirs]
                self._roster.touched.add(member.id)

    def _is_quicker_to_redo(self, member: Member, leaver: _Leaver, now: float) -> bool:
        """If the handover stands still, or has come to pieces that each take longer to send than to make."""
        if now - max([leaver.busy_since, *leaver.arrived_at]) > max(MOST_PATIENCE_S, self._roster.redo_s(member)):
            return True
        busy_s = now - min(leaver.arrived_at, default=now)
        if busy_s < LAST_ITEMS_S or member.heard.mapping or not leaver.transfers:
            return False
        return _worth_s(member, max(leaver.transfers, key=length)) / member.slots < busy_s / len(leaver.arrived_at)

    def _release(self, member: Member, now: float, detail: str = "") -> None:
        for transfer in list(self._leavers.pop(member).transfers.values()):
            self._pieces.end(transfer, "void", now)
        self._roster.mark(member, Cause.LEFT, now, detail)
        self._roster.touched.add(member.id)

    def _ended(self, leaver: _Leaver, transfer: Transfer, ending: Ending, now: float) -> None:
        span, heir = transfer.copy.span, transfer.target
        del leaver.transfers[span]
        if ending == "arrived":
            leaver.arrived_at.append(now)
            heir.inherited_s += _worth_s(transfer.source, span)
        elif ending == "broke":
            leaver.retry_at = now + REDIAL_S * (self._pieces.failures[transfer.source].total() > 1)
        if span in leaver.given and not ranges.contains(heir.heard.done, span):  # or it would map them
            self._roster.take(heir, [span])
        leaver.given.discard(span)

    def _due(self, member: Member, leaver: _Leaver, at_risk: Ranges, now: float) -> list[Span]:
        """Its longest pieces, but not those that it is about to merge, for as long as its merges are quick."""
        if len(member.heard.pieces) != leaver.piece_count:
            leaver.piece_count, leaver.merged_at = len(member.heard.pieces), now
        open_items, spans = ranges.subtract(at_risk, ranges.union(leaver.transfers)), []
        for span in sorted(member.heard.pieces, key=length, reverse=True) if open_items else ():
            if ranges.intersect([span], open_items):
                open_items, above = ranges.subtract(open_items, [span]), self._roster.goals.parent(span)
                will_merge = (
                    above and ranges.contains(member.heard.done, above) and not member.heard.pieces[span].joinable
                )
                if not will_merge or now >= leaver.merged_at + LAST_RESULTS_S:
                    spans.append(span)
        return spans

    def _begin_transfers(self, member: Member, leaver: _Leaver, spans: list[Span]) -> None:
        heirs = [heir for heir in self._roster.live if heir.heard.state == "admitted"]
        if not (spans and heirs):
            return
        others = (other for other in self._roster.members.values() if other is not member and other.answers)
        claimed = ranges.union(*(ranges.union(other.ordered.wanted, other.heard.mapping) for other in others))
        for span in reversed(spans):  # a short piece lies beside unstarted items, and the longer ones beside it
            heir = self._heir_of(span, member, heirs)
            is_cut = member.id in heir.cut_from or len(self._pieces.failures[member]) > 1
            on_end = functools.partial(self._ended, leaver)
            leaver.transfers[span] = self._pieces.copy(span, member, heir, HEIRS_PATIENCE_S, on_end, via_driver=is_cut)
            if not ranges.intersect([span], claimed):
                leaver.given.add(span)
                heir.ordered.wanted = ranges.union(heir.ordered.wanted, [span])

    def _heir_of(self, span: Span, member: Member, heirs: list[Member]) -> Member:
        above = parent(span, self._count)
        next_item = span[0] - 1 if above and children(above)[1] == span else span[1]

        def rank(heir: Member) -> tuple[int, ...]:
            is_full = not self._pieces.has_room(heir, member.heard.pieces[span].nbytes)
            failures = self._pieces.failures[member][heir]
            trouble = (failures, member.id in heir.cut_from, heir.is_doubted, heir.role == "slow")
            is_beside = ranges.contains(heir.ordered.wanted, (next_item, next_item + 1))
            return (*trouble, is_full, not is_beside, len(heir.ordered.copies), len(heir.heard.pieces))

        return min(heirs, key=rank)


def _worth_s(member: Member, piece: Span) -> float:
    return member.worth_s * length(piece) / max(ranges.size(member.heard.done), 1)
