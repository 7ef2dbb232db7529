"""Which nodes have which pieces, and which copies are on their way.

Policies such as `handover` and `sending_ahead` choose what to copy. This orders the copy, and tells them how it ended.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from typing import Literal

from .. import ranges
from ..form import Form
from ..messages import Broken, Copy, Peer
from ..tree import Span, length, tile
from .member import Member
from .roster import Roster

MEMORY_SHARE = 1 / 4
"""A node whose pieces take so much of its memory should get no more."""

Ending = Literal["arrived", "broke", "void"]
"""A copy is void once either node no longer counts, the source has lost the piece, or its policy has called it off."""


@dataclass(eq=False)
class Transfer:
    copy: Copy
    source: Member
    target: Member
    on_end: Callable[["Transfer", Ending, float], None]


class Pieces:
    def __init__(self, items: int, roster: Roster) -> None:
        self._count, self._roster = items, roster
        self._holders: dict[Span, list[Member]] = {}
        self._held_items = 0
        self.changed = False
        """Since the reduction last looked."""
        self.preferred: dict[Span, Member] = {}
        """Whose copy of a piece a round should use."""
        self.failures: dict[Member, Counter[Member]] = defaultdict(Counter)
        """How often copies have broken, by their source and their target."""
        self._inbound: dict[Member, list[Transfer]] = {}
        self._serials = count(1)

    # Who has what

    def note(self, member: Member, pieces: dict[Span, Form]) -> None:
        """These are now all that it has."""
        earlier, member.heard.pieces, self.changed = member.heard.pieces, pieces, True
        for span in pieces.keys() - earlier.keys():
            self._held_items += length(span) * (span not in self._holders)
            self._holders.setdefault(span, []).append(member)
        for span in earlier.keys() - pieces.keys():
            self._holders[span].remove(member)
            if not self._holders[span]:
                del self._holders[span]
                self._held_items -= length(span)

    def holders(self, span: Span) -> list[Member]:
        """Those whose copies count."""
        return [member for member in self._holders.get(span, ()) if member.holds]

    def tiling(self) -> list[Span] | None:
        """The fewest pieces that count and hold each item once, in order, or None if an item is missing."""
        return tile(filter(self.holders, self._holders), self._count) if self._held_items >= self._count else None

    def best_holders(self, spans: list[Span]) -> dict[Span, Member]:
        """A node that is slow or leaving is the last resort."""
        ranks = {member: (member.role != "slow", at) for at, member in enumerate(self._roster.holding)}

        def best(span: Span) -> Member:
            return max(self.holders(span), key=lambda m: (m.live and m is self.preferred.get(span), ranks[m]))

        return {span: best(span) for span in spans}

    def has_room(self, member: Member, nbytes: int) -> bool:
        """For a further piece, beside those that it has and is getting."""
        forms = (*member.heard.pieces.values(), *(copy.form for copy in member.ordered.copies))
        return sum(form.nbytes for form in forms) + nbytes <= MEMORY_SHARE * member.memory

    # Copies

    def copy(
        self,
        span: Span,
        source: Member,
        target: Member,
        patience_s: float,
        on_end: Callable[[Transfer, Ending, float], None],
        *,
        via_driver: bool = False,
    ) -> Transfer:
        """The source keeps its piece. `on_end` is called once."""
        peer = Peer(source.id, source.address, via_driver)
        copy = Copy(span, peer, source.heard.pieces[span], next(self._serials), patience_s)
        transfer = Transfer(copy, source, target, on_end)
        self._order(target, [*self._inbound.get(target, ()), transfer])
        return transfer

    def end(self, transfer: Transfer, ending: Ending, now: float) -> None:
        self._order(transfer.target, [each for each in self._inbound[transfer.target] if each is not transfer])
        transfer.on_end(transfer, ending, now)

    def broke(self, target: Member, broken: Broken, now: float) -> None:
        """A transfer outside any round has. The copies that wait behind it, from the same node, end too."""
        if transfers := [each for each in self._inbound.get(target, ()) if each.source.id == broken.peer]:
            self.failures[transfers[0].source][target] += 1
        for transfer in transfers:
            self.end(transfer, "broke", now)

    def review(self, now: float) -> None:
        for transfer in [each for transfers in self._inbound.values() for each in transfers]:
            copy, source, target = transfer.copy, transfer.source, transfer.target
            if target.live and ranges.contains(target.heard.done, copy.span):
                self.end(transfer, "arrived", now)
            elif not (source.holds and target.live and source.heard.pieces.get(copy.span) == copy.form):
                self.end(transfer, "void", now)

    def _order(self, target: Member, transfers: list[Transfer]) -> None:
        # A source may be killed at any moment, so the most work goes first.
        target.ordered.copies = sorted((each.copy for each in transfers), key=lambda copy: -length(copy.span))
        self._roster.touched.add(target.id)
        if transfers:
            self._inbound[target] = transfers
        else:
            del self._inbound[target]
