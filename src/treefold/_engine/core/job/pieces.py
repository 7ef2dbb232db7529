"""Which nodes have which pieces, and which copies are on their way.

Policies such as `handover` and `sending_ahead` choose what to copy. This orders the copy, and tells them how it ended.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import count
from typing import Literal

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import Broken, Copy, NodeId, Peer
from treefold._engine.core.tree import Span, ceil_power_of_two, length, tile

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
    began_at: float


@dataclass
class _OfGoal:
    holders: dict[Span, list[Member]] = field(default_factory=dict)
    items: int = 0
    """In all its pieces, which may overlap."""
    reached: int = 0
    """Where the search for a missing item goes on. Earlier ones were there, but may have been lost since."""


class Pieces:
    def __init__(self, roster: Roster) -> None:
        self._roster, self._goals = roster, roster.goals
        self._of: dict[Span, _OfGoal] = defaultdict(_OfGoal)
        self._tilings: dict[Span, list[Span]] = {}
        self._changed: set[Span] = set()
        """The goals whose tilings are out of date."""
        self.withheld: set[Span] = set()
        """The goals that have no tiling for now, whatever pieces there are."""
        self.preferred: dict[Span, Member] = {}
        """Whose copy of a piece a round should use."""
        self.failures: dict[Member, Counter[Member]] = defaultdict(Counter)
        """How often copies have broken, by their source and their target."""
        self._copies_s = deque[tuple[float, set[NodeId]]](maxlen=64)
        self._inbound: dict[Member, list[Transfer]] = {}
        self._serials, self._now = count(1), 0.0

    # Who has what

    def note(self, member: Member, pieces: dict[Span, Form]) -> set[Span]:
        """These are now all that it has. Gives the goals for which that is news."""
        earlier, member.heard.pieces, changed = member.heard.pieces, pieces, set()
        for span in pieces.keys() ^ earlier.keys():
            changed.add(goal := self._goals.around(span))
            of = self._of[goal]
            if span in pieces:
                of.items += length(span) * (span not in of.holders)
                of.holders.setdefault(span, []).append(member)
            elif len(of.holders[span]) > 1:
                of.holders[span].remove(member)
            else:
                of.items -= length(span)
                del of.holders[span]
        self._changed |= changed
        return changed

    def release(self, goal: Span, now: float) -> None:
        for transfer in self.transfers():
            if ranges.contains([goal], transfer.copy.span):
                self.end(transfer, "void", now)
        for span, members in self._of.pop(goal, _OfGoal()).holders.items():
            self.preferred.pop(span, None)
            for member in members:
                del member.heard.pieces[span]
        self._tilings.pop(goal, None)
        self._changed.discard(goal)

    def regroup(self, goal: Span) -> None:
        """It has been cut."""
        self._tilings.pop(goal, None)
        self._changed.discard(goal)
        for span, members in self._of.pop(goal, _OfGoal()).holders.items():
            if span == goal:
                for member in members:
                    del member.heard.pieces[span]
            else:
                self._changed.add(half := self._goals.around(span))
                self._of[half].holders[span] = members
                self._of[half].items += length(span)

    def holders(self, span: Span) -> list[Member]:
        """Those whose copies count."""
        return [member for member in self._of[self._goals.around(span)].holders.get(span, ()) if member.holds]

    def held(self, goal: Span, without: Collection[Member] = ()) -> list[Span]:
        """Its pieces that count."""
        holders = self._of[goal].holders.items()
        return [span for span, members in holders if any(each.holds and each not in without for each in members)]

    def withhold(self, goals: set[Span]) -> None:
        self._changed |= (goals ^ self.withheld) & self._of.keys()
        self.withheld = goals

    def retile(self, *, have_nodes_changed: bool) -> set[Span]:
        """Brings the tilings up to date, and gives the goals that it had to look at."""
        changed, self._changed = {*self._of} if have_nodes_changed else self._changed, set()
        for goal in changed:
            of = self._of[goal]
            self._tilings.pop(goal, None)
            if of.items >= length(goal) and goal not in self.withheld and not _finds_a_gap(of, goal):
                if tiling := tile(self.held(goal), goal[1], goal[0]):
                    self._tilings[goal] = tiling
                else:
                    of.reached = 0
        return changed

    def tiling(self, goal: Span) -> list[Span]:
        """The fewest pieces that count and hold each of its items once, in order, or none if an item is missing."""
        return self._tilings.get(goal, [])

    def tiled(self) -> Collection[Span]:
        return self._tilings

    def oldest_tiled(self) -> Span | None:
        goals = self._goals
        due = (goal for goal in self._tilings if goals.may_deliver and goal[0] < goals.horizon)
        return min(due, key=goals.ages.__getitem__, default=None)

    def sizes(self, goal: Span) -> dict[Span, int]:
        """Of its pieces, but for those that lie in another."""
        holders, sizes, reached = self._of[goal].holders, {}, 0
        for span in sorted(holders, key=lambda span: (span[0], -span[1])):
            if span[0] >= reached:
                sizes[span], reached = holders[span][0].heard.pieces[span].nbytes, span[1]
        return sizes

    def best_holders(self, spans: list[Span], quiet: Collection[Member] = ()) -> dict[Span, Member]:
        """A node that is quiet, slow or leaving is the last resort."""
        ranks = {member: (member.role != "slow", at) for at, member in enumerate(self._roster.holding)}

        def best(span: Span) -> Member:
            preferred = self.preferred.get(span)
            return max(self.holders(span), key=lambda m: (m not in quiet, m.live and m is preferred, ranks[m]))

        return {span: best(span) for span in spans}

    def has_room(self, member: Member, nbytes: int) -> bool:
        """For a further piece, beside those that it has and is getting."""
        forms = (*member.heard.pieces.values(), *(copy.form for copy in member.ordered.copies))
        return sum(form.nbytes for form in forms) + nbytes <= MEMORY_SHARE * member.memory

    # Copies

    def copy_s(self, without: Collection[NodeId] = ()) -> float:
        """What one takes, or 0 if that is not known. A lone one may have met a slow link."""
        times = [seconds for seconds, ends in self._copies_s if ends.isdisjoint(without)]
        return min(times) if len(times) > 1 else 0.0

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
        transfer = Transfer(copy, source, target, on_end, self._now)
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
        self._now = now
        for transfer in self.transfers():
            copy, source, target = transfer.copy, transfer.source, transfer.target
            if target.live and ranges.contains(target.heard.done, copy.span):
                self._copies_s.append((now - transfer.began_at, {source.id, target.id}))
                self.end(transfer, "arrived", now)
            elif not (source.holds and target.live and source.heard.pieces.get(copy.span) == copy.form):
                self.end(transfer, "void", now)

    def transfers(self) -> list[Transfer]:
        return [each for transfers in self._inbound.values() for each in transfers]

    def _order(self, target: Member, transfers: list[Transfer]) -> None:
        # A source may be killed at any moment, so the most work goes first.
        target.ordered.copies = sorted((each.copy for each in transfers), key=lambda copy: -length(copy.span))
        self._roster.touched.add(target.id)
        if transfers:
            self._inbound[target] = transfers
        else:
            del self._inbound[target]


def _finds_a_gap(of: _OfGoal, goal: Span) -> bool:
    """It stays at a missing item until that has come, so most news costs a few look-ups and no walk over all pieces."""
    of.reached = max(of.reached, goal[0])
    while of.reached < goal[1]:
        width = ceil_power_of_two(length(goal))
        while width:
            start = of.reached - of.reached % width
            span = start, min(start + width, goal[1])
            if span in of.holders and any(member.holds for member in of.holders[span]):
                break
            width >>= 1
        else:
            return True
        of.reached = span[1]
    return False
