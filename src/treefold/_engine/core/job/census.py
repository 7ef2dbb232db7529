"""Which nodes could try work that has failed, and which of them a verdict waits for."""

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.records import DOUBTFUL_SHARE, MOST_REOPENINGS, NodeRecord, WorkRecord
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.timings import ABSENCE_S, BLIND_OVERDUE_S, NO_NODES_S


class Census:
    def __init__(self, roster: Roster, records: dict[Member, NodeRecord], retries: int) -> None:
        self.roster, self.records, self.retries = roster, records, retries

        # These hold for one decision.
        self.present: list[Member] = []
        """Nodes that are live, or should soon be."""
        self.available: list[Member] = []
        """Those of them that are neither failing nor stuck."""
        self.missed: list[Member] = []
        """The silent nodes that a verdict waits for."""
        self.is_waiting = False
        """Whether any verdict does wait for a node."""
        self._restarting: set[str] = set()
        """The addresses of nodes that have lately gone, where none is present yet."""
        self.spare_patience_s = BLIND_OVERDUE_S
        """How long a try that an item is not owed waits for a core."""

    def take(self, now: float) -> None:
        self.is_waiting = False
        self.present = [member for member in self.roster.members.values() if _is_present(member, now)]
        self.available = [member for member in self.present if not (member.is_failing or member.is_stuck)]
        # A node that has succeeded where others failed is waited for, however long it is silent.
        hoped_for = {*self.available, *(member for member, record in self.records.items() if record.has_stood_in)}
        self.missed = [member for member in hoped_for if member.cause is Cause.SILENT and not member.is_failing]
        self._restarting = self.roster.lately_away(now) - self.roster.drained - {m.address for m in self.present}
        self.spare_patience_s = max([BLIND_OVERDUE_S, *(2 * member.heard.longest_task_s for member in self.present)])

    def recall_the_unasked(self, work: WorkRecord, now: float) -> bool:
        """A node that kept restarting, or failed in an earlier section, may be the only one that can map an item."""
        if work.lost_tries < MOST_REOPENINGS and self.lacks_agreement(work) and self.recall_the_restarted(now):
            return True
        failing = (m for m in self.roster.members.values() if m.cause is Cause.SICK or (m.live and m.is_failing))
        unasked = [m for m in failing if self.roster.goals.has_sections and m.is_idle and not m.recalls]
        if unasked := [member for member in unasked if not work.tries_on(member)]:
            self.roster.recall(unasked, now)
        return bool(unasked)

    def recall_the_restarted(self, now: float) -> bool:
        if restarted := [member for member in self.roster.set_aside() if member.cause is Cause.RESTARTING]:
            self.roster.recall(restarted, now)
        return bool(restarted)

    def expiries(self, member: Member) -> int:
        return self.records[member].lease.expiries if member in self.records else 0

    def has_a_past(self, member: Member) -> bool:
        """Whether something has failed there that succeeded elsewhere.

        One passing error says nothing of later sections. A fault that is repeated or shared does.
        """
        if not ((record := self.records.get(member)) and record.against):
            return False
        return record.faults > 1 or not ranges.contains(self.roster.goals.delivered, record.against[0].failure.span)

    def awaits_another_node(self, work: WorkRecord) -> bool:
        """One that has not tried it, and has only just gone silent or has stood in for nodes that keep failing.

        Or one that other jobs keep busy, if no two nodes with a clean record agree on the item.
        """
        failed_on = {attempt.member for attempt in work.failures}
        are_suspect = all(self.records[member].fails_often(member, DOUBTFUL_SHARE) for member in failed_on)
        # Only silences that began by the time of its due tries count, or one after another could put it off for ever.
        due_at = work.attempts[min(self.retries, len(work.attempts) - 1)].at
        may_wait = self.lacks_agreement(work)
        awaited = (
            m
            for m in self.missed
            if are_suspect or (m in self.available and (may_wait or m.quiet_since < due_at + ABSENCE_S))
        )
        if any(not work.tries_on(member) for member in awaited):
            self.is_waiting = True
            return True
        is_busy = any(member.cause is Cause.WAITING and member not in failed_on for member in self.available)
        is_awaited = is_busy and self.lacks_agreement(work) and len(failed_on) <= self.retries + 1
        self.roster.needs_more_nodes |= is_awaited
        self.is_waiting |= is_awaited
        return is_awaited

    def lacks_agreement(self, work: WorkRecord) -> bool:
        clean = {attempt.member for attempt in work.failures if not self.has_a_past(attempt.member)}
        return len(clean) < min(self.retries + 1, 2)

    def may_be_tried_after_a_restart(self, work: WorkRecord) -> bool:
        return bool(self._restarting - work.killed - {attempt.member.address for attempt in work.attempts})

    def awaits_a_restart(self, work: WorkRecord, since: float, now: float) -> bool:
        """A node that has not tried it gets one minute, unless two with a clean record agree on the item."""
        is_in_time = now < since + NO_NODES_S  # however often it restarts
        is_awaited = is_in_time and self.may_be_tried_after_a_restart(work) and self.lacks_agreement(work)
        self.is_waiting |= is_awaited
        return is_awaited


def _is_present(member: Member, now: float) -> bool:
    is_missed = member.cause is Cause.SILENT and not member.was_missing and now - member.quiet_since < ABSENCE_S
    return member.cause in (None, Cause.WAITING) or is_missed
