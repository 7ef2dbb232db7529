"""Under `on_error`, what the driver knows of one map in which `fn` has raised, until its stand-ins count."""

from collections import Counter
from dataclasses import dataclass, field
from math import inf

from treefold._engine.core.job.member import Member
from treefold._engine.core.job.records import Attempt, WorkRecord
from treefold._engine.core.messages import Doubt, FailedAttempt, WorkKind
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.timings import OUTAGE_S


@dataclass(eq=False)
class Case:
    holder: Member
    doubt: Doubt
    work: WorkRecord
    """It has an attempt for the holder, and one for each witness that has failed too."""
    items: StandIns
    """Those that the next witness is to try."""
    retries_left: int | None = None
    """They are owed where an error is one that is retried, and None for any other."""
    witness: Member | None = None
    number: int = 0
    asked_at: float = 0.0
    breakdowns: Counter[Member] = field(default_factory=Counter)
    skips_a_stall: bool = False
    """`items` leave out one that hung, and so has yet to fail a second time."""
    hung: set[Member] = field(default_factory=set)
    """Witnesses that kept stalling. They are not asked again, and use up no try."""
    failed_at: dict[Member, int] = field(default_factory=dict)
    """On each node where the items have failed, a task with a higher number began after they last did."""
    failed_again: set[Member] = field(default_factory=set)
    """The nodes on which they have failed both before and after `fn` returned there."""
    too_busy: set[Member] = field(default_factory=set)
    awaits_proof: bool = False
    """It has had the witnesses that it is owed, and `fn` had then yet to return on a node that failed."""
    unproven_since: float = inf
    """Since when nothing has been under way that could bring that about."""
    is_agreed: bool = False
    """A witness with a clean record has failed at all the items, so no further one is asked."""
    is_upheld: bool = False
    is_void: bool = False
    """Its items are to be mapped again."""

    @property
    def is_open(self) -> bool:
        return not (self.is_upheld or self.is_void)

    @property
    def has_outlasted_an_outage(self) -> bool:
        """By its witnesses' tries alone."""
        return (len(self.work.attempts) - 1) * self.holder.heard.longest_task_s >= OUTAGE_S

    def failure_at(self, item: int, work: WorkKind = "probe") -> FailedAttempt:
        """To the table of attempts it is a probe's, which counts against a node and not against any item."""
        doubt = self.doubt
        text = f"raised {doubt.items.errors_by_item()[item]}"
        return FailedAttempt(doubt.serial, doubt.task, (item, item + 1), work, "raised", text)

    def note_failure_on(self, member: Member, serial: int, now: float) -> None:
        attempts, self.retries_left = self.work.attempts, self.retries_left and self.retries_left - 1
        if member in self.failed_at:
            self.failed_again.add(member)
        else:
            failure = attempts[0].failure if attempts else self.failure_at(self.items.items()[0])
            attempts.append(Attempt(member, failure, now, is_first=not attempts))
        self.failed_at[member] = max(self.failed_at.get(member, 0), serial)
