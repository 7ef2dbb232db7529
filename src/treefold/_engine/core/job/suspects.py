"""Under `on_error`, the items that the table of attempts has found at fault, until each is replaced.

While some node has not tried one, its stand-in waits until the rest of its goal is mapped: the nodes on which it
failed may yet prove to be at fault. Its node cannot merge across it meanwhile, so later items that raise its kind of
error go to `second_opinions` instead.
"""

from collections.abc import Iterable

from treefold._engine.core import ranges
from treefold._engine.core.job.census import Census
from treefold._engine.core.job.goals import Verdict
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.records import Attempt, WorkRecord
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.stand_ins import kind_of
from treefold._engine.core.tree import Span

MOST_SPARE_TRIES = 8
"""A section ends too soon for other items to show that the nodes on which one has failed share a fault."""
FIRST_KEPT_VERDICTS = 32
"""A repair gives `on_error` the exceptions of these. The partials of a `persist` are small, so holes cost it little."""
OF_A_LOCK = ("raised BlockingIOError", "raised sqlite3.OperationalError: database is locked")
_NEVER_TRIES = {Cause.UNFIT, Cause.FAILED, Cause.GONE, Cause.LEFT}


class Suspects:
    def __init__(self, census: Census, items: dict[Span, WorkRecord], *, keeps: bool) -> None:
        """`items` are the table's. A suspect leaves them, and goes back if it is tried again."""
        self._items, self._least_judged = items, FIRST_KEPT_VERDICTS * keeps
        self._census, self._roster = census, census.roster
        self.waiting: dict[Span, tuple[WorkRecord, Attempt]] = {}
        """Each with its typical failure."""
        self.verdicts: dict[int, Verdict] = dict(self._roster.goals.verdicts)
        """Of the items that are replaced, by their indexes. They are final."""
        self.replaced = ranges.union((item, item + 1) for item in self.verdicts)
        self.bad_kinds: dict[str, None] = {}
        """See `RetryPlan`."""
        self._settling_since: dict[Span, float] = {}
        """When only suspects were left of each goal."""
        self._spare_tries_left = MOST_SPARE_TRIES
        self._spare_tries: dict[Span, Attempt] = {}
        """The suspects that are out on one."""
        self._too_busy: set[Member] = set()
        """To begin a spare try."""

    def add(self, work: WorkRecord, typical: Attempt) -> None:
        """Its failures no longer count against their nodes."""
        del self._items[work.span]
        self._spare_tries.pop(work.span, None)
        self.waiting[work.span] = work, typical
        is_common = len(self.waiting) + len(self.verdicts) > self._least_judged
        if is_common and typical.failure.kind == "raised" and not typical.failure.text.startswith(OF_A_LOCK):
            self.bad_kinds[kind_of(typical.failure.text.removeprefix("raised "))] = None
        have_all_tried = all(work.tries_on(m) or m.causes.keys() & _NEVER_TRIES for m in self._roster.members.values())
        if have_all_tried and not self._census.may_be_tried_after_a_restart(work):
            self._replace([work.span])
        for member in {attempt.member for attempt in work.attempts}:
            record = self._census.records[member]
            record.recent = [attempt for attempt in record.recent if attempt not in work.attempts]
            record.review(member)

    def decide(self, done: Ranges, now: float) -> None:
        self._take_back_spare_tries()
        goals = self._roster.goals
        for span in [span for span in self.waiting if goals.delivered and ranges.contains(goals.delivered, span)]:
            del self.waiting[span]  # a spare copy has succeeded
        for goal in goals.open if self.waiting else ():
            left = ranges.subtract([goal], done)
            if ranges.size(left) <= len(self.waiting) and not _within(goal, self._items):
                suspects = _within(goal, self.waiting)
                if suspects and not ranges.subtract(left, ranges.union(suspects)):
                    self._settle(goal, done, now)

    def _settle(self, goal: Span, done: Ranges, now: float) -> None:
        """One that has failed on a node that has since proved at fault is first tried elsewhere.

        So is any, if a node has been away and so has had no chance to show such a fault.
        """
        census, works = self._census, [self.waiting[span][0] for span in _within(goal, self.waiting)]
        since = self._settling_since.setdefault(goal, now)
        if any(census.awaits_another_node(work) or census.awaits_a_restart(work, since, now) for work in works):
            return
        del self._settling_since[goal]
        if any(work.may_reopen and census.lacks_agreement(work) for work in works):
            census.recall_the_restarted(now)
        healers = sorted((m for m in self._roster.live if not m.is_failing), key=census.has_a_past)
        for work in works:
            doubted = [attempt for attempt in work.attempts if attempt.is_void or census.has_a_past(attempt.member)]
            is_owed = census.lacks_agreement(work)  # Otherwise it does not wait for other jobs to end.
            untried = (m for m in healers if not work.tries_on(m) and (is_owed or not census.expiries(m)))
            healer = next(
                (m for m in untried if doubted or m.is_newcomer or m.recalls or Cause.SILENT in m.past_causes), None
            )
            if ranges.contains(done, work.span):  # a spare copy has succeeded
                del self.waiting[work.span]
            elif healer and work.may_reopen:
                for attempt in doubted:
                    attempt.is_void = True
                work.reopened_for.append(healer)
                self._reopen(work.span, healer)
        if self._roster.goals.has_sections and not _within(goal, self._items):
            self._spend_a_spare_try(_within(goal, self.waiting), healers)
        if not _within(goal, self._items):
            self._replace(_within(goal, self.waiting))

    def _reopen(self, span: Span, healer: Member) -> Attempt:
        work, typical = self.waiting.pop(span)
        self._items[span], work.runner = work, healer
        self._roster.give(healer, span)
        return typical

    def _spend_a_spare_try(self, suspects: list[Span], healers: list[Member]) -> None:
        """On a node where nothing has failed. A success there shows the others' fault for later sections too."""
        records = self._census.records
        clean = (member for member in healers if not (member in records and records[member].failures))
        healer = next((m for m in clean if not (m in self._too_busy or self._census.expiries(m))), None)
        if healer and self._spare_tries_left and suspects:
            self._spare_tries[min(suspects)] = self._reopen(min(suspects), healer)
            self._spare_tries_left -= 1

    def _take_back_spare_tries(self) -> None:
        """The item has had all the tries that it is owed, so it does not wait for other jobs to end."""
        for span in list(self._spare_tries):
            if span not in self._items:  # it has succeeded
                del self._spare_tries[span]
            elif (runner := self._items[span].runner) and runner.is_blocked(self._census.spare_patience_s):
                self._too_busy.add(runner)
                self._roster.take(runner, [span])
                self.waiting[span] = self._items.pop(span), self._spare_tries.pop(span)

    def _replace(self, suspects: list[Span]) -> None:
        """They are handed out as any other items are."""
        self.verdicts |= {span[0]: self.waiting.pop(span)[1].verdict for span in suspects}
        self.replaced = ranges.union(self.replaced, suspects)
        self._roster.has_loose_items = True


def _within(goal: Span, items: Iterable[Span]) -> list[Span]:
    return [span for span in items if goal[0] <= span[0] < goal[1]]
