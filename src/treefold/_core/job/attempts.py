"""The table of attempts that have failed or stalled, by item and by node. It alone says who is to blame.

Work is at fault only if it fails on nodes that go on to map other items. A node is at fault if what fails there
succeeds elsewhere. Until one or the other is known, the work is tried on the node with the best record.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from .. import ranges
from ..messages import FailedAttempt, Probe, Rulings, Running, Status
from ..ranges import Ranges
from ..tree import Span
from .member import BLOCKED_S, Member
from .roster import Roster
from .stalls import Stalls
from .standing import Cause

WAVES = 3
"""Failures one after another that make a node ailing. Those that overlap count once, as they may have one cause."""
SICK_SHARE = 0.25
"""Of its attempts, for a node that fails only now and then."""
SILENT_S = 10.0
"""How long a verdict waits for a node that has gone silent."""
RETRY_S = 1.0
"""Between tries on ailing nodes, while a better one is awaited."""


@dataclass(eq=False)
class Attempt:
    member: Member
    failure: FailedAttempt
    is_first: bool
    """At its work. A later one says nothing against its node unless the work proves sound."""
    is_sound: bool = False
    """The work has succeeded somewhere else."""

    @property
    def is_confirmed(self) -> bool:
        """Its node has mapped an item since."""
        return self.member.work.last_mapped > self.failure.serial

    def __str__(self) -> str:
        (start, stop), work = self.failure.span, self.failure.work
        what = f"item {start}" if stop - start == 1 else f"the {work} of items {start} to {stop - 1}"
        return f"{what} {self.failure.text}"


@dataclass(eq=False)
class _Work:
    """An item or a merge."""

    span: Span
    attempts: list[Attempt] = field(default_factory=list)
    runner: Member | None = None

    @property
    def failures(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.failure.kind != "stalled"]

    def tries_on(self, member: Member) -> int:
        return sum(attempt.member is member for attempt in self.attempts)


@dataclass
class _Record:
    """A node's."""

    acknowledged: int = 0
    recalls: int = 0
    failures: int = 0
    recent: list[Attempt] = field(default_factory=list)
    """Its failures at items since it last mapped one."""
    against: list[Attempt] = field(default_factory=list)
    """Its failures at work that proved sound."""
    has_stood_in: bool = False
    """It has succeeded where another node failed."""
    stand_in: Member | None = None
    """Where its items were last retried. Neighbours that go to one node make one piece."""

    def forgive(self, recalls: int) -> None:
        if recalls != self.recalls:
            self.recalls, self.recent, self.against = recalls, [], []

    @property
    def streak(self) -> int:
        return _waves(attempt for attempt in self.recent if attempt.is_first or attempt.is_sound)


def _waves(attempts: Iterable[Attempt]) -> int:
    waves = serial = 0
    for failure in sorted((attempt.failure for attempt in attempts), key=lambda failure: failure.serial):
        if failure.task > serial:
            waves, serial = waves + 1, failure.serial
    return waves


class Attempts:
    def __init__(self, count: int, retries: int, roster: Roster) -> None:
        self._retries, self._roster, self._stalls = retries, roster, Stalls(count)
        self._items: dict[Span, _Work] = {}
        """Until they succeed."""
        self._merges: dict[Span, _Work] = {}
        self._undecided_merges: dict[_Work, None] = {}
        self._records: dict[Member, _Record] = defaultdict(_Record)
        self._is_due = False
        self._retry_at = 0.0
        self._available: list[Member] = []
        """Nodes that are not ailing, and are live or should soon be."""
        self._has_hope = False
        self._done: Ranges = []
        self._witnesses: dict[Member, int] = {}
        """Nodes that have yet to show that they can map an item, and after which of their failures."""
        self.fatal: Attempt | None = None

    @property
    def items(self) -> Ranges:
        """It places these itself."""
        return ranges.union(self._items)

    def has_failed_on(self, member: Member, items: Span) -> bool:
        return any(items[0] <= span[0] < items[1] and work.tries_on(member) for span, work in self._items.items())

    def note(self, member: Member) -> str:
        against = self._records[member].against if member in self._records else []
        return f"items that failed there succeeded elsewhere: {_first_line(against[0])}" if against else ""

    # Events

    def heard(self, member: Member, status: Status) -> None:
        for failure in status.failed:
            if failure.serial > self._records[member].acknowledged:
                self._records[member].acknowledged = failure.serial
                self._enter(member, failure)
        if record := self._records.get(member):
            record.forgive(member.recalls)
            self._is_due |= bool(record.recent)
            record.recent = [attempt for attempt in record.recent if not attempt.is_confirmed]
            has_only_failed = bool(record.recent) and not member.work.items and member.is_idle
            member.is_ailing = has_only_failed or record.streak >= WAVES

    def _enter(self, member: Member, failure: FailedAttempt) -> None:
        self._is_due, record, span = True, self._records[member], failure.span
        attempt = Attempt(member, failure, is_first=span not in self._items, is_sound=failure.work == "probe")
        record.failures += 1
        if not self._retries and failure.kind != "stalled":
            self.fatal = self.fatal or attempt
        if failure.work == "merge":
            self._merges.setdefault(span, _Work(span)).attempts.append(attempt)
            self._undecided_merges[self._merges[span]] = None
        elif failure.work != "span":
            record.recent.append(attempt)
        if failure.work == "item":
            work = self._items.setdefault(span, _Work(span))
            work.attempts.append(attempt)
            work.runner = None
            self._roster.take(member, [span])

    def _stop(self, member: Member, task: Running) -> None:
        """Entering it takes the item away, or holds the merge, and the node then kills the task."""
        start = task.item if task.item is not None and task.span[0] <= task.item < task.span[1] else task.span[0]
        span, probe = (start, start + 1) if task.is_map else task.span, member.rulings.probe
        is_probe = probe is not None and probe.item == task.span
        serial = max(member.work.last_mapped, *(each.task for each in member.running))
        text = f"was stopped after {task.item_s:.0f} s"
        work = "probe" if is_probe else "item" if task.is_map else "merge"
        self._enter(member, FailedAttempt(serial, task.task, span, work, "stalled", text))  # type: ignore[arg-type]

    # Decisions

    def decide(self, now: float) -> None:
        for member, task in self._stalls.find(self._roster, now):
            self._stop(member, task)
        if not (self._is_due or self._items or self._undecided_merges or self._roster.changed) or not self._records:
            return
        self._is_due, members = False, self._roster.members.values()
        self._done = ranges.union(*(member.done for member in self._roster.live))
        self._close_sound_items()
        self._set_the_sick_aside(now)
        self._roster.recall_if_needed(now)
        self._available, self._witnesses = [member for member in members if _is_available(member, now)], {}
        # A node that has succeeded where others failed is waited for, however long it is silent.
        self._has_hope = bool(self._available) or any(
            record.has_stood_in and member.cause is Cause.SILENT and not member.is_ailing
            for member, record in self._records.items()
        )
        in_hand = ranges.union(*(member.may_be_mapping for member in members if member.answers))
        for work in self._items.values():
            if not ranges.contains(in_hand, work.span) and self._is_worth_retrying(work):
                self._retry(work, now)
        for work in list(self._undecided_merges):
            if self._settles_merge(work, now):
                del self._undecided_merges[work]
        self._issue_rulings(ranges.subtract(self._done, in_hand))

    def _close_sound_items(self) -> None:
        for span in [span for span in self._items if ranges.contains(self._done, span)]:
            winner = next(member for member in self._roster.live if ranges.contains(member.done, span))
            self._roster.has_loose_items = True
            for attempt in self._items.pop(span).attempts:
                if attempt.member is not winner:
                    attempt.is_sound = self._records[winner].has_stood_in = True
                    self._records[attempt.member].against.append(attempt)

    def _set_the_sick_aside(self, now: float) -> None:
        for member, record in self._records.items():
            record.forgive(member.recalls)
            if not member.live or not (record.recent or record.against):
                continue
            member.is_ailing |= record.streak >= WAVES
            proof = [attempt for attempt in record.recent if attempt.is_sound] if member.is_ailing else []
            is_frequent = len(record.against) >= SICK_SHARE * (len(record.against) + member.work.items)
            if not proof and is_frequent and _waves(record.against) >= WAVES:
                proof = record.against
            if proof and self._roster.can_spare(member):
                self._roster.mark(member, Cause.SICK, now, _first_line(proof[0]))

    def _has_a_past(self, member: Member) -> bool:
        return member in self._records and bool(self._records[member].against)

    def _is_credible(self, attempt: Attempt, *, has_rival: bool) -> bool:
        """Whether a failure can count against its work. `has_rival`: a node with a clean record has yet to try it."""
        member = attempt.member
        if member.is_ailing or Cause.SICK in member.causes or (has_rival and self._has_a_past(member)):
            return False
        is_blocked = member.status and member.status.quiet_s > BLOCKED_S and not member.mapping
        return attempt.is_confirmed or (member.live and not is_blocked and bool(self._done or not member.is_idle))

    def _is_worth_retrying(self, work: _Work) -> bool:
        """Not if it is at fault, nor while the nodes on which it failed have yet to prove themselves."""
        if len(work.failures) <= self._retries:
            return True
        if not self._has_hope:
            self.fatal = self.fatal or _typical(work.failures)
            return False
        failed_on = {attempt.member for attempt in work.failures}
        untried = [member for member in self._available if member not in failed_on]
        has_rival = any(m.live and not (work.tries_on(m) or self._has_a_past(m)) for m in untried)
        has_rival &= len(work.failures) <= 2 * (self._retries + 1)  # or it may be too busy ever to try
        credible = [attempt for attempt in work.failures if self._is_credible(attempt, has_rival=has_rival)]
        if len(credible) <= self._retries:
            return True
        if not untried or sum(attempt.is_confirmed for attempt in credible) > self._retries:
            self.fatal = self.fatal or _typical(credible)
        for attempt in credible:
            self._call_witness(attempt)
        return False

    def _call_witness(self, attempt: Attempt) -> None:
        if not attempt.is_confirmed:
            self._witnesses[attempt.member] = max(self._witnesses.get(attempt.member, 0), attempt.failure.serial)

    def _retry(self, work: _Work, now: float) -> None:
        def rank(member: Member) -> tuple[int, ...]:
            failures = self._records[member].failures if member in self._records else 0
            standing = (member.is_ailing, work.tries_on(member), member.is_flapping, member.state != "ready")
            load = (len(member.rulings.retried), not member.has_free_slot, ranges.size(member.unstarted))
            return (*standing, not member.work.items, failures, *load)

        record, live = self._records[work.attempts[-1].member], self._roster.live
        best = record.stand_in
        if not (best and best.live and not any(rank(best)[:6])):
            best = record.stand_in = min(live, key=rank, default=None)
        if best is None or (best.is_ailing and not self._may_retry_in_vain(now)):
            return
        work.runner = best
        self._roster.give(best, work.span)

    def _may_retry_in_vain(self, now: float) -> bool:
        """An ailing node may recover. With no hope left, one try at a time soon brings the verdict."""
        if is_due := now >= self._retry_at:
            self._retry_at = now + (RETRY_S if self._has_hope else 1e-6)
        return is_due

    def _settles_merge(self, work: _Work, now: float) -> bool:
        """Its operands are where it failed, so it is tried there twice before that node's items go to others."""
        last, failures = work.attempts[-1], work.failures
        member = last.member
        if not member.live:
            return True
        if any(task.task == last.failure.task for task in member.running):
            return False
        untried = [other for other in self._available if not work.tries_on(other)]
        credible = [attempt for attempt in failures if not attempt.member.is_ailing]
        witnesses = {attempt.member for attempt in credible if attempt.is_confirmed and attempt.member.work.merges}
        if len(failures if not self._has_hope else credible) > self._retries and (len(witnesses) > 1 or not untried):
            self.fatal = self.fatal or _typical(credible or failures)
            return False
        if work.tries_on(member) < 2 or not (untried or member.is_ailing):
            return True
        if self._is_credible(last, has_rival=False) and not last.is_confirmed:
            self._call_witness(last)
            return False
        if not self._roster.can_spare(member):
            return self._may_retry_in_vain(now)
        self._roster.mark(member, Cause.MERGES_FAIL, now, _first_line(last))
        return True

    def _issue_rulings(self, sound: Ranges) -> None:
        """`sound` are items that have succeeded, and that no node is mapping."""
        rulings: dict[Member, Rulings] = defaultdict(Rulings)
        for member, record in self._records.items():
            rulings[member].acknowledged = record.acknowledged
        for span, work in self._items.items():
            if work.runner:
                rulings[work.runner].retried.append(span)
                crashes = sum(a.failure.kind == "crashed" and not a.member.is_ailing for a in work.attempts)
                if crashes >= max(self._retries, 2):
                    rulings[work.runner].alone.append(span)
            # Otherwise a sick node would hand all its items to the others one by one.
            rulings[work.attempts[0].member].only_retried = self._records[work.attempts[0].member].streak >= WAVES
        for work in self._undecided_merges:
            rulings[work.attempts[-1].member].held.append(work.span)
        for member, serial in self._witnesses.items():
            probe, recent = member.rulings.probe, self._records[member].recent
            serial = max([serial, *(attempt.failure.serial for attempt in recent)])
            if probe and probe.after == serial:
                rulings[member].probe = probe
            elif member.is_idle and sound and not probe:
                rulings[member].probe = Probe(item := (sound[0][0], sound[0][0] + 1), serial)
                sound = ranges.subtract(sound, [item])
        for member in self._roster.members.values():
            if member.rulings != rulings[member]:
                member.rulings = rulings[member]
                self._roster.touched.add(member.id)


def _is_available(member: Member, now: float) -> bool:
    is_missed = member.cause is Cause.SILENT and member.status is not None and now - member.heard_at < SILENT_S
    return not member.is_ailing and (member.cause in (None, Cause.WAITING) or is_missed)


def _typical(attempts: list[Attempt]) -> Attempt:
    """The first of the commonest kind, since a sick node may have added a failure of its own."""
    kinds = Counter(attempt.failure.kind for attempt in attempts)
    return max(attempts, key=lambda attempt: kinds[attempt.failure.kind])


def _first_line(attempt: Attempt) -> str:
    return str(attempt).partition(". It last wrote")[0]
