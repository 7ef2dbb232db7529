"""The goals of `imap`: one for each run of items, added as the caller's loop takes the values. See `journal/imap.md`.

Values wait on their nodes, and only the next few in the caller. An item that fails becomes the job's end, and its
error waits until the loop has got there.
"""

from math import inf
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.direct_runs import DirectRuns, PullRun
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.records import Attempt
from treefold._engine.core.job.reduction import Reduction
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.job.stalls import FEWEST_DONE
from treefold._engine.core.node.sizing import WAITING_VALUES_BYTES
from treefold._engine.core.tree import Span, children, cover, first_span, floor_power_of_two, length

RUN_S, RUN_BYTES, RUN_ITEMS = 0.1, 16 << 20, 1 << 16
"""A run ends at the first of these. Each hides the millisecond or so that a run costs."""
MOST_RUN_BYTES = 4 * RUN_BYTES  # one that turns out larger is cut, even if it then has to be mapped again
RUNS_A_WAVE = 16  # at most, or a large cluster would wait for its rounds
MOST_RUNS = 1024  # each decision looks at them all
CALLERS_BYTES = 48 << 20
NODES_BYTES, NODES_SHARE = WAITING_VALUES_BYTES, 1 / 8  # of each one's memory
AHEAD_S, AHEAD_WAVES, LEAST_WAVES = 4.0, 8, 2
GROWTH = 8  # times the items that have been mapped, since a few say little of the others' sizes
LEAST_ITEM_BYTES = 64  # an object takes more than its pickle


class _Size(NamedTuple):
    nbytes: float
    items: int


class InOrder:
    def __init__(self, roster: Roster, pieces: Pieces, sections: Sections, reduction: Reduction) -> None:
        self._roster, self._goals = roster, roster.goals
        self._pieces, self._sections, self._reduction = pieces, sections, reduction
        self.direct = DirectRuns(roster, pieces)
        self.taken = 0
        """How many values the loop is done with. The driver keeps it up to date."""
        self.end = self._goals.count
        self.failure: Attempt | None = None
        """That of the item at `end`."""
        self._sizes: dict[Span, _Size] = {}
        """Of what has been mapped of each run, until the loop has taken it."""
        self._item_bytes: float = LEAST_ITEM_BYTES
        self._changed: set[Span] = set()

    @property
    def is_ahead(self) -> bool:
        """Whether the caller already has the run after the one that the loop is taking."""
        stop = next((stop for start, stop in [*self._sizes] if start == self.taken), None)
        return stop is not None and ranges.contains(self._goals.delivered, (self.taken, stop + 1))

    def note_pieces(self, runs: set[Span]) -> None:
        self._changed |= runs

    def end_at(self, attempt: Attempt, now: float) -> None:
        """A task that failed at no item is blamed on its last. Its node maps the others again in shorter tasks."""
        goals, item = self._goals, attempt.failure.span[1] - 1
        if ranges.contains(goals.delivered, (item, item + 1)):  # it lies beyond the end, or another attempt counts
            return
        self.end, self.failure = item, attempt
        while (run := goals.around((item, item + 1)))[0] < item:
            self._cut(run)
        for span in cover(goals.size, goals.count, goals.count):
            goals.add(span)
        for run in goals.touching([(item, goals.count)]):
            self._reduction.close(run)
            self._pieces.release(run, now)
            self._roster.release(run)
            self._sizes.pop(run, None)

    def plan(self) -> None:
        goals, changed, self._changed = self._goals, self._changed, set()
        for run in sorted(changed & goals.open.keys()):
            self._measure(run, self._pieces.sizes(run), MOST_RUN_BYTES)
        if items := sum(size.items for size in self._sizes.values()):
            self._item_bytes = sum(size.nbytes for size in self._sizes.values()) / items
        self._sizes = {run: size for run, size in self._sizes.items() if run[1] > self.taken}
        self._add_runs()

    def pull(self, now: float) -> list[PullRun]:
        """Once the tilings are up to date. A round may begin only if that leaves no pull under way."""
        direct, started = self.direct, []
        if now < direct.drained_at:  # a round that waits behind those bytes does not stand still
            self._reduction.moved(now)
        held = [run for run in self._sizes if run not in self._goals.open]
        held_bytes = sum(self._sizes[run].nbytes for run in held)
        # Beyond its limit, the caller gets only the run that the loop needs and the one after it.
        needed = 1 + next((stop for start, stop in held if start == self.taken), self.taken)
        for run in () if self._reduction.is_tiled else sorted(self._pieces.tiled()):
            is_full = held_bytes + direct.nbytes >= CALLERS_BYTES and run[0] >= needed
            has_room = not is_full and direct.has_room(self._reduction.link_rate or self._reduction.known_rate, now)
            if not has_room or sum(self._pieces.sizes(run).values()) > MOST_RUN_BYTES:
                break
            if run not in direct.pulls:
                started.append(direct.start(run, now))
        self._goals.horizon = 0 if direct.pulls else inf if held_bytes < CALLERS_BYTES else needed
        return started

    def _measure(self, run: Span, pieces: dict[Span, int], most_bytes: int) -> None:
        shares = {span: ranges.size(ranges.intersect([span], [run])) for span in pieces}
        nbytes = sum(max(pieces[span] / length(span), LEAST_ITEM_BYTES) * items for span, items in shares.items())
        if nbytes <= most_bytes or length(run) == 1:
            self._sizes[run] = _Size(nbytes, sum(shares.values()))
            return
        self._cut(run)
        for half in children(run):
            self._measure(half, {span: pieces[span] for span in pieces if shares[span]}, RUN_BYTES)

    def _cut(self, run: Span) -> None:
        self._reduction.close(run)
        self._sections.cut(run)
        self._sizes.pop(run, None)
        self._changed.update(children(run))
        self._roster.has_loose_items = True  # a piece of the whole run no longer counts

    def _add_runs(self) -> None:
        goals, live = self._goals, self._roster.live
        if goals.are_all_known or not (live or goals.needs_more):
            return
        slots, works = sum(m.slots for m in live), [m.heard.work for m in self._roster.members.values()]
        mapped = max(sum(work.items for work in works), self.taken)
        rate = slots * mapped / (sum(work.busy_s for work in works) or inf)
        room = sum(min(NODES_BYTES, NODES_SHARE * member.memory) for member in live)
        ahead = min(room / self._item_bytes, max(AHEAD_S * rate, AHEAD_WAVES * slots), GROWTH * mapped)
        ahead = max(ahead, LEAST_WAVES * slots, FEWEST_DONE + 3)  # with fewer, an item that spins is never stopped
        most = min(max(RUN_S * rate, slots / RUNS_A_WAVE), RUN_BYTES / self._item_bytes, RUN_ITEMS, ahead / 8)
        most = most if mapped else 2 * ahead / MOST_RUNS  # a value may have any size
        if goals.needs_more:  # A node holds back only so many tasks while it seeks a sound item.
            most = max(most, min((goals.size - self.taken) / GROWTH, RUN_ITEMS))
        while not goals.are_all_known:
            run = first_span(goals.size, goals.count, goals.count, floor_power_of_two(most))
            if (run[1] > self.taken + ahead or len(goals.open) >= MOST_RUNS) and not goals.needs_more:
                return
            goals.add(run)
