"""Brings the runs of `imap` without rounds, several at a time, for as long as that goes well. See `journal/imap.md`.

A node serves its pieces without orders, so a run that is ready can be pulled at once. Nothing here judges a node or a
link. A pull that breaks or takes long is given up, and rounds take over for a while, which find what is wrong.
"""

from dataclasses import dataclass
from math import inf

from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import Peer
from treefold._engine.core.tree import Span

QUICK_S = 0.5  # a pull that ends sooner allows one more at a time, and any other one fewer
OVERDUE_S = 2.0
FIRST_PAUSE_S, PAUSE_GROWTH, LONGEST_PAUSE_S = 0.5, 4, 160.0
"""A large cluster often has one node that is late, and rounds cannot keep up with it. So the first pause is short."""
SMALL_BYTES, SMALL_S = 1 << 20, 0.1  # so much may be on its way over any link, and over one whose rate is known
MOST_PULLS = 64


@dataclass(frozen=True, eq=False)
class PullRun:
    run: Span
    sources: dict[Span, Peer]
    sizes: dict[Span, int]
    began_at: float


@dataclass(frozen=True)
class StopPull:
    pull: PullRun


class DirectRuns:
    def __init__(self, roster: Roster, pieces: Pieces) -> None:
        self._roster, self._pieces = roster, pieces
        self.pulls: dict[Span, PullRun] = {}
        self.nbytes = 0
        """Of those."""
        self.delivered = 0
        self.drained_at = -inf
        """Until then, what was sent for pulls that were given up may still fill the link."""
        self._most = 1
        self._paused_until, self._pause_s = -inf, FIRST_PAUSE_S
        self._trusted_from = 0
        """Once so many runs have been delivered, the last pause is forgotten."""

    def has_room(self, link_rate: float, now: float) -> bool:
        most = MOST_PULLS if self.nbytes < max(SMALL_BYTES, SMALL_S * link_rate) else self._most
        return now >= self._paused_until and len(self.pulls) < most

    def start(self, run: Span, now: float) -> PullRun:
        holders = self._pieces.best_holders(self._pieces.tiling(run)).items()
        sizes = {span: member.heard.pieces[span].nbytes for span, member in holders}
        self.pulls[run] = PullRun(run, {span: Peer(member.id, member.address) for span, member in holders}, sizes, now)
        self.nbytes += sum(sizes.values())
        return self.pulls[run]

    def review(self, now: float) -> list[StopPull]:
        members, goals, stops = self._roster.members, self._roster.goals, []
        for pull in [*self.pulls.values()]:
            if now >= pull.began_at + OVERDUE_S:
                self.broke(pull, now)
            elif pull.run in goals.open and all(members[peer.id].holds for peer in pull.sources.values()):
                continue
            self._end(pull)
            self.drained_at = max(self.drained_at, now) + QUICK_S
            stops.append(StopPull(pull))
        return stops

    def accepts(self, pull: PullRun, now: float) -> bool:
        at_once = len(self.pulls)
        if not (self._end(pull) and pull.run in self._roster.goals.open):
            return False
        if now - pull.began_at >= QUICK_S:
            self._most = max(min(self._most, at_once) - 1, 1)
        elif at_once >= self._most:
            self._most = min(self._most + 1, MOST_PULLS)
        self.delivered += 1
        return True

    def broke(self, pull: PullRun, now: float) -> None:
        if self._end(pull) and now >= self._paused_until:
            recurs = self.delivered < self._trusted_from
            self._pause_s = min(PAUSE_GROWTH * self._pause_s, LONGEST_PAUSE_S) if recurs else FIRST_PAUSE_S
            self._paused_until, self._trusted_from, self._most = now + self._pause_s, self.delivered + 2 * MOST_PULLS, 1

    def _end(self, pull: PullRun) -> bool:
        """False if it had ended already."""
        if is_current := self.pulls.get(pull.run) is pull:
            self.nbytes -= sum(self.pulls.pop(pull.run).sizes.values())
        return is_current
