"""The rows of the table of attempts: one attempt, all those at one item or merge, and all those on one node."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from treefold._engine.core import ranges
from treefold._engine.core.job.goals import Verdict
from treefold._engine.core.job.leases import Lease
from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import FailedAttempt
from treefold._engine.core.timings import FIRST_TRIAL_S, MOST_TRIAL_S, RETRY_S, STALL_TRIAL_S
from treefold._engine.core.tree import Span

WAVES = 3
"""A node is failing after so many failures in a row. Those that overlap count once, as they may have one cause."""
SICK_SHARE = 0.25
"""Of its attempts, for a node that fails only now and then."""
DOUBTFUL_SHARE = 0.01
"""From this on, its word alone is no verdict while a node that has stood in for it is silent."""
MOST_REOPENINGS = 4
"""Of one item, since it may be what kills the nodes."""


@dataclass(eq=False)
class Attempt:
    member: Member
    failure: FailedAttempt
    at: float
    is_first: bool
    """At its work. A later one says nothing against its node unless the work proves sound."""
    is_sound: bool = False
    """The work has succeeded somewhere else."""
    stalled_s: float = 0.0
    is_excused: bool = False
    """Before the work succeeded, it failed on a node that can map items, so its trouble may have been its own."""
    was_idle: bool = False
    """For most of its stall, so it is likelier to have hung than to be slow."""
    spell: int = 0
    """Failures with no success between them share this number."""
    has_company: bool = False
    """Other items failed in its spell."""
    follows_success: bool = False
    """It began after an earlier failure of its work was confirmed, so no one outage can have caused both."""
    is_void: bool = False
    """Its node has been shown to fail at sound items, so it does not count against its work."""
    is_unsettled: bool = False
    """Under `on_error`, nothing could show whether the item or its node is at fault."""

    @property
    def is_confirmed(self) -> bool:
        """`fn` has returned on its node since."""
        return self.member.heard.work.last_mapped > self.failure.serial

    @property
    def summary(self) -> str:
        return str(self).partition(". It last wrote")[0]

    @property
    def verdict(self) -> Verdict:
        return Verdict(self.failure.exception, self.member.address, f"on node {self.member.address}, {self}")

    def __str__(self) -> str:
        (start, stop), work = self.failure.span, self.failure.work
        what = f"item {start}" if stop - start == 1 else f"the {work} of items {start} to {stop - 1}"
        return f"{what} {self.failure.text}"


@dataclass(eq=False)
class WorkRecord:
    span: Span
    attempts: list[Attempt] = field(default_factory=list)
    runner: Member | None = None
    reopened_for: list[Member] = field(default_factory=list)
    was_confirmed: bool = False
    """Whether a failure was, when it was last handed out."""
    handed_out_at: dict[Member, float] = field(default_factory=dict)
    spent_s: float = 0.0
    """On its retries that have failed."""
    lost_tries: int = 0
    """How often it was handed to a node that went before the try had ended."""
    deaths: Counter[str] = field(default_factory=Counter)
    """By address, the nodes that have died while they ran it."""

    @property
    def killed(self) -> set[str]:
        """The addresses at which that has happened more than once. There it counts as a try."""
        return {address for address, deaths in self.deaths.items() if deaths > 1}

    @property
    def failures(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.failure.kind not in ("stalled", "too large")]

    @property
    def may_reopen(self) -> bool:
        """Once, but a node that was lost before it tried the item does not count."""
        return len(self.reopened_for) < MOST_REOPENINGS and not any(map(self.tries_on, self.reopened_for))

    def tries_on(self, member: Member) -> int:
        return sum(attempt.member is member for attempt in self.attempts) + (member.address in self.killed)

    def tries_on_its_like(self, member: Member) -> int:
        """Each stall doubles the next wait, so those on nodes that have mapped nothing count so for all such nodes."""
        if member.heard.work.returned:
            return self.tries_on(member)
        stalls = sum(
            bool(a.stalled_s) and not (a.member is member or a.member.heard.work.returned) for a in self.attempts
        )
        return self.tries_on(member) + (1 << stalls) - 1


@dataclass
class NodeRecord:
    acknowledged: int = 0
    last_serial: int = 0
    """Of its failures and stalls."""
    recalls: int = 0
    failures: int = 0
    recent: list[Attempt] = field(default_factory=list)
    """Its failures at items since it last mapped one."""
    forgiven: list[Attempt] = field(default_factory=list)
    """Those that a recall has taken out of `recent`."""
    streak: int = 0
    """How many waves of those count against it."""
    against: list[Attempt] = field(default_factory=list)
    """Its failures at work that proved sound."""
    faults: int = 0
    """How often that work failed, here or anywhere."""
    void_spells: set[int] = field(default_factory=set)
    """In each of these an item failed that has since succeeded here."""
    has_stood_in: bool = False
    """It has succeeded where another node failed."""
    stand_in: Member | None = None
    """Where its items were last retried. Neighbours that go to one node make one piece."""
    trial_item: Span | None = None
    failed_trials: int = 0
    """Since it last mapped an item."""
    lease: Lease = field(default_factory=Lease)

    @property
    def since_success(self) -> list[Attempt]:
        return [attempt for attempt in self.forgiven if not attempt.is_confirmed] + self.recent

    def has_rested(self, now: float) -> bool:
        """Since a probe last failed."""
        return all(now >= attempt.at + RETRY_S for attempt in self.recent if attempt.failure.work == "probe")

    def review(self, member: Member) -> None:
        if member.recalls != self.recalls:
            self.forgiven = self.since_success
            self.recalls, self.recent, self.against = member.recalls, [], []
        if any(attempt.is_sound for attempt in self.recent):
            for attempt in self.recent:
                attempt.is_void = True
        self.recent = [attempt for attempt in self.recent if not attempt.is_confirmed]
        self.failed_trials *= bool(self.recent)
        self.streak = _waves(attempt for attempt in self.recent if attempt.is_first or attempt.is_sound)
        # One that came late may be given only retries, and must not have to fail them all before it is doubted.
        has_had_its_turn = not member.heard.work.returned and (member.is_idle or self.keeps_failing)
        member.is_failing = self.is_held or (bool(self.recent) and has_had_its_turn)

    @property
    def keeps_failing(self) -> bool:
        """At any items, retried ones too."""
        return _waves(self.recent) >= WAVES

    @property
    def is_held(self) -> bool:
        """Whether it should begin no more items for now. One stall is enough, since each costs so much."""
        return self.streak >= WAVES or any(attempt.stalled_s for attempt in self.recent)

    def has_met_only_one_item(self, member: Member) -> bool:
        """It has mapped nothing, and all its failures may be that item's."""
        if member.heard.work.returned or member.recalls or not self.recent:
            return False
        return self.recent[0].failure.work == "item" and not (self.recent[0].has_company or self.is_held)

    def proof_of_sickness(self, member: Member) -> Attempt | None:
        if self.has_met_only_one_item(member) and all(attempt.is_excused for attempt in self.recent):
            return None
        is_beyond_doubt = member.is_failing and (self.streak >= WAVES or not member.heard.work.returned)
        if is_beyond_doubt and (proof := next((attempt for attempt in self.recent if attempt.is_sound), None)):
            return proof
        return self.against[0] if self.fails_often(member, SICK_SHARE) else None

    def fails_often(self, member: Member, share: float) -> bool:
        """At sound work: in several spells, and in that share of its attempts."""
        is_frequent = len(self.against) >= share * (len(self.against) + member.heard.work.returned)
        return is_frequent and len({each.spell for each in self.against}) >= WAVES

    def trial(self, member: Member, now: float) -> Span | None:
        """A failing node tries one more of its items after longer and longer pauses, since its trouble may pass."""
        if not (self.trial_item and ranges.contains(member.outstanding, self.trial_item)):
            pause_s = min(FIRST_TRIAL_S * 2 ** min(self.failed_trials, 10), MOST_TRIAL_S)
            last = self.recent[-1]
            is_due = member.unstarted and now >= last.at + (STALL_TRIAL_S if last.stalled_s else pause_s)
            self.trial_item = (first := member.unstarted[0][0], first + 1) if is_due else None
        return self.trial_item

    def is_on_trial(self, member: Member) -> bool:
        return self.trial_item is not None and ranges.contains(member.heard.mapping, self.trial_item)


def _waves(attempts: Iterable[Attempt]) -> int:
    waves = serial = 0
    for failure in sorted((attempt.failure for attempt in attempts), key=lambda failure: failure.serial):
        if failure.task > serial:
            waves, serial = waves + 1, failure.serial
    return waves
