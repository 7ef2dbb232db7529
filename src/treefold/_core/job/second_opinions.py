"""Under `on_error`, another node tries the items for which `fn` has raised, before their stand-ins count.

A worker replaces such an item at once, and its node holds the map's partial back. A *witness* then calls `fn` for all
of that map's failed items in one task, until one returns. If none does, the partial counts, and no piece has moved.
If one does, the items go to the witness, and the first node has failed at sound work.

Where a fault has kept some node from being a witness, `fn` first has to return on one of those that failed. If it does
not, the job fails: they may all be sick. If it does, they may have recovered, so the items are mapped once more.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from math import inf

from .. import ranges
from ..messages import Doubt, FailedAttempt, Opinion, RetryPlan, Running, Status, WorkKind
from ..node.doubts import MOST_IN_A_SEARCH
from ..ranges import Ranges
from ..stand_ins import StandIns
from ..timings import BLIND_OVERDUE_S, BLOCKED_S, OUTAGE_S, RETRY_S
from ..tree import Span
from .census import Census
from .member import Member
from .records import Attempt, WorkRecord
from .standing import Cause

LEAST_RELAPSES = 2
MOST_EXPIRED_PROBES = 3


@dataclass(eq=False)
class _Case:
    holder: Member
    doubt: Doubt
    work: WorkRecord
    """It has an attempt for the holder, and one for each witness that has failed too."""
    items: StandIns
    """Those that the next witness is to try."""
    witness: Member | None = None
    number: int = 0
    asked_at: float = 0.0
    breakdowns: Counter[Member] = field(default_factory=Counter)
    skips_a_stall: bool = False
    """`items` leave out one that hung, and so has yet to fail a second time."""
    hung: set[Member] = field(default_factory=set)
    """Witnesses that kept stalling. They are not asked again, and use up no try."""
    failed_at: dict[Member, int] = field(default_factory=dict)
    """The serials of the witnesses' failures."""
    too_busy: set[Member] = field(default_factory=set)
    unproven_since: float = inf
    """Since when nothing has been under way that could show those that failed to be sound."""
    awaits_proof: bool = False
    is_tainted: bool = False
    """Its holder has since failed at a sound item, so a success there shows only that it has recovered."""
    is_agreed: bool = False
    """A witness with a clean record has failed at all the items, so no further one is asked."""
    is_upheld: bool = False
    is_void: bool = False
    """Its items are to be mapped again."""

    def failure_at(self, item: int, work: WorkKind = "probe") -> FailedAttempt:
        """To the table of attempts it is a probe's, which counts against a node and not against any item."""
        doubt = self.doubt
        text = f"raised {doubt.items.errors_by_item()[item]}"
        return FailedAttempt(doubt.serial, doubt.task, (item, item + 1), work, "raised", text)

    def note_failure_on(self, member: Member, now: float) -> None:
        attempts = self.work.attempts
        failure = attempts[0].failure if attempts else self.failure_at(self.items.items()[0])
        attempts.append(Attempt(member, failure, now, is_first=not attempts))


class SecondOpinions:
    def __init__(self, census: Census, blame: Callable[[Member, FailedAttempt, Member, float], None]) -> None:
        self._census, self._roster, self._blame = census, census.roster, blame
        self._cases: dict[Member, dict[int, _Case]] = {}
        self._numbers = count(1)
        self._load: Counter[Member | None] = Counter()
        self._witnesses = max(census.retries, 1)
        self._last_doubted: dict[Member, int] = {}
        """A task with a higher number shows that `fn` has returned there since it last raised."""
        self._taken: dict[Member, Ranges] = defaultdict(list)
        self._given: dict[Member, Ranges] = defaultdict(list)
        self._mapped_again: Ranges = []
        """Since `fn` has returned where they failed."""
        self._relapses: Counter[tuple[Span, int]] = Counter()
        """How often an item has raised on a node that got it as a witness, and has then returned on another."""

        # These hold for one decision.
        self.unproven: dict[Member, int] = {}
        """Stand-ins wait for `fn` to return on these nodes, in a task with a higher number."""
        self.unsettled: Attempt | None = None
        """A failure on which no verdict can be had."""
        self._can_probe = False

    @property
    def are_due(self) -> bool:
        return bool(self._cases)

    def has_failed_on(self, member: Member, items: Span) -> bool:
        return member in self._taken and bool(ranges.intersect([items], self._taken[member]))

    def heard(self, member: Member, status: Status, now: float) -> None:
        earlier = self._cases.pop(member, {})
        for doubt in status.doubts:
            if not (case := earlier.get(doubt.serial)):
                case = _Case(member, doubt, WorkRecord(doubt.items.span), doubt.items)
                case.note_failure_on(member, now)
                self._last_doubted[member] = max(self._last_doubted.get(member, 0), _last_failing_task(doubt))
            self._cases.setdefault(member, {})[doubt.serial] = case

    def stop(self, member: Member, task: Running, now: float) -> bool:
        """If this task, which has stalled, is a witness's."""
        case = next((case for case in self._all() if case.witness is member and case.work.span == task.span), None)
        if case and task.is_map:
            self._weigh(case, member, Opinion("broke", task.item), now, has_stalled=True)
        return bool(case and task.is_map)

    def taint(self, member: Member) -> None:
        for case in self._cases.get(member, {}).values():
            case.is_tainted = True

    def decide(self, now: float, *, can_probe: bool) -> None:
        unasked, self.unproven, self.unsettled, self._can_probe = [], {}, None, can_probe
        for case in self._all():
            witness = case.witness
            if case.is_void:  # They may have been dealt back to it before it had dropped their partial.
                self._roster.take(case.holder, ranges.intersect(case.holder.ordered.wanted, [case.work.span]))
            if not (case.holder.live and ranges.contains(case.holder.ordered.wanted, case.work.span)):
                case.witness = None
                continue
            if witness and witness.heard.status and (opinion := witness.heard.status.opinions.get(case.number)):
                self._weigh(case, witness, opinion, now)
                if opinion.outcome == "returned":
                    continue
            elif witness and (not _can_try(witness) or self._is_too_busy(case, witness, now)):
                case.witness = None
            unasked += [case] * (not (case.witness or case.is_upheld))
        in_hand = self.in_hand() if unasked else []
        self._load = Counter(case.witness for case in self._all())
        for case in unasked:
            is_probed = any(
                ranges.contains([case.work.span], span) for a in case.work.attempts for span in a.member.may_be_probing
            )
            if is_probed and case.awaits_proof and self._lacks_a_witness(case):  # That probe has to stand.
                self._uphold(case, now)
            elif not ranges.intersect([case.work.span], in_hand) and self._go_on(case, now):
                in_hand = ranges.union(in_hand, [case.work.span])

    def add_to(self, plans: dict[Member, RetryPlan]) -> None:
        for member in self.unproven:
            plans[member].searches = not self._can_probe
        for case in self._all():
            if case.is_upheld:
                plans[case.holder].upheld.append(case.doubt.serial)
            elif case.witness:
                plans[case.witness].asked[case.number] = case.items

    def sound_items(self) -> Ranges:
        """In partials that are held back. A job may have no others to probe with."""
        return ranges.union(*(ranges.intersect([case.work.span], case.holder.heard.sound) for case in self._all()))

    def _all(self) -> list[_Case]:
        return [case for cases in self._cases.values() for case in cases.values()]

    def in_hand(self) -> Ranges:
        """The items for which some node may be calling `fn`."""
        held = {member: ranges.union(c.work.span for c in cases.values()) for member, cases in self._cases.items()}
        members = [member for member in self._roster.members.values() if member.answers]
        probes = [span for member in members for span in member.may_be_probing]
        for member in members:  # A probe that was withdrawn may still be running.
            running = ranges.union(task.span for task in member.heard.running if task.is_map)
            probes += ranges.intersect(running, member.heard.mapping) if member in held else []
        return ranges.union(probes, *(ranges.subtract(each.may_be_mapping, held.get(each, [])) for each in members))

    def _go_on(self, case: _Case, now: float) -> bool:
        """Ask a witness, wait for one, or do without. True if one is asked."""
        census, work, witness = self._census, case.work, self._best_witness(case)
        asked = [attempt.member for attempt in work.attempts[1:]]
        # Nodes that may share the fault must not use up the tries.
        is_owed = asked and witness and self._is_credible(witness) and not any(map(self._is_credible, asked))
        is_spare = witness in case.too_busy and any(map(self._is_credible, asked))
        if (len(asked) >= self._witnesses and not is_owed) or is_spare or case.is_agreed:
            needs_more = not (self._uphold(case, now) or is_spare)
            is_worth_it = witness and self._is_proven(witness) and not case.is_agreed
            if needs_more and witness and (is_worth_it or case.unproven_since < inf):
                self._ask(case, witness, now)
        elif witness:
            # Sick nodes fail sooner than sound ones succeed.
            if not self._is_untested(witness) or len(self._candidates(case)) == 1:
                self._ask(case, witness, now)
        elif not (
            census.awaits_another_node(work)
            or census.awaits_a_restart(work, work.attempts[0].at, now)
            or (census.lacks_agreement(work) and self._recall_for(work, now))
        ):
            self._uphold(case, now)
        return case.witness is not None

    def _ask(self, case: _Case, witness: Member, now: float) -> None:
        case.witness, case.number, case.asked_at = witness, next(self._numbers), now
        case.unproven_since, case.awaits_proof = inf, False
        self._load[witness] += 1

    def _uphold(self, case: _Case, now: float) -> bool:
        """Or has its items mapped again. False if the nodes that failed have yet to prove themselves."""
        failed = {attempt.member: self._last_doubted.get(attempt.member, 0) for attempt in case.work.attempts}
        failed |= case.failed_at | {case.holder: _last_failing_task(case.doubt)}
        proven = {member for member, after in failed.items() if self._has_returned(member, after)}
        lacks_a_witness = self._lacks_a_witness(case)
        may_have_recovered = proven and lacks_a_witness and case.doubt.items.without(self._mapped_again)
        if may_have_recovered or (proven == {case.holder} and case.is_tainted):
            case.is_void, self._mapped_again = True, ranges.union(self._mapped_again, [case.work.span])
            self._roster.take(case.holder, [case.work.span])
        elif proven or not lacks_a_witness:
            case.is_upheld = True
        else:
            case.awaits_proof = True
            for member in (member for member in failed if member.live):
                after = max(failed[member], self._last_doubted.get(member, 0))
                self.unproven[member] = max(self.unproven.get(member, 0), after)
            is_under_way = any(member.live and self._may_yet_return(member) for member in failed)
            if not (is_under_way or self._can_probe or (goals := self._roster.goals).are_all_known):
                goals.needs_more |= not goals.undealt and any(m.live and not m.unstarted for m in failed)
            case.unproven_since = inf if is_under_way else min(case.unproven_since, now)
            if now > case.unproven_since + self._patience_s() and not self.unsettled:
                failure = case.failure_at(case.doubt.items.items()[0], "item")
                self.unsettled = Attempt(case.holder, failure, now, is_first=True, is_unsettled=True)
        return case.is_upheld or case.is_void

    def _patience_s(self) -> float:
        """A failure hands a job that has had no success to nodes of another kind, if it has any."""
        has_other_kind = any(member.cause is Cause.UNLIKE for member in self._roster.members.values())
        return RETRY_S if has_other_kind and not self._can_probe else OUTAGE_S

    def _lacks_a_witness(self, case: _Case) -> bool:
        """Whether a node that has not tried the items is silent, lost, out or held up."""
        tried = {attempt.member for attempt in case.work.attempts}
        away = {member for member in self._roster.members.values() if member.cause not in (None, Cause.UNFIT)}
        if any(member.heard.work.returned for member in tried):  # Their kind works, so others sit out by no fault.
            away = {member for member in away if member.cause is not Cause.UNLIKE}
        stuck = {member for member in self._roster.live if not _can_try(member)}
        addresses = self._roster.away_since.keys() | self._roster.unreached
        has_gone = addresses - {member.address for member in (*tried, *self._roster.live)}
        return bool(has_gone or (away | stuck | case.hung | case.too_busy) - tried)

    def _has_returned(self, member: Member, after: int) -> bool:
        """With nothing left to try there, an earlier success has to do."""
        work = member.heard.work
        return work.last_mapped > after or bool(work.returned and member.is_idle and not self._can_probe)

    def _may_yet_return(self, member: Member) -> bool:
        """It has begun items of its own or will, or has yet to fail a probe."""
        is_held = member.ordered.retry_plan.only_retried or len(self._cases.get(member, ())) >= MOST_IN_A_SEARCH
        record = self._census.records[member]
        has_failed_a_probe = record.expired_probes > MOST_EXPIRED_PROBES or any(each.is_sound for each in record.recent)
        return (
            bool(member.heard.runs_a_map or (member.unstarted and not is_held) or self._can_probe)
            and not has_failed_a_probe
        )

    def _recall_for(self, work: WorkRecord, now: float) -> bool:
        """A node that fails at many items may yet be the only one that can map others."""
        sick = (m for m in self._roster.set_aside() if m.cause is Cause.SICK and not work.tries_on(m))
        self._roster.recall(useful := [member for member in sick if self._given[member]], now)
        return bool(useful) or self._census.recall_the_restarted(now)

    def _candidates(self, case: _Case) -> list[Member]:
        tried = {attempt.member for attempt in case.work.attempts} | case.hung
        return [member for member in self._roster.live if member not in tried and _can_try(member)]

    def _best_witness(self, case: _Case) -> Member | None:
        def rank(member: Member) -> tuple[int, ...]:
            standing = (member.is_failing, not self._is_proven(member), not self._is_credible(member))
            record = (not self._is_untested(member), self._census.has_a_past(member), member in self._last_doubted)
            wait = (member in case.too_busy, not member.heard.may_map, self._load[member] // member.slots)
            return (*standing, *record, case.breakdowns[member], *wait)

        return min(self._candidates(case), key=rank, default=None)

    def _is_credible(self, member: Member) -> bool:
        """`fn` has returned there, and for no item only elsewhere."""
        return member.heard.work.returned > 0 and not (member.is_failing or self._census.has_a_past(member))

    def _is_proven(self, member: Member) -> bool:
        """And that was since it last raised."""
        return self._is_credible(member) and member.heard.work.last_mapped > self._last_doubted.get(member, 0)

    def _is_untested(self, member: Member) -> bool:
        """Its first items have yet to end."""
        has_a_record = member.heard.work.returned or member in self._last_doubted or member.is_failing
        return not (has_a_record or member.is_idle or member.is_blocked(BLIND_OVERDUE_S))

    def _is_too_busy(self, case: _Case, witness: Member, now: float) -> bool:
        """Whether another that is as good should be asked in its place, or the case may do without."""
        patience_s = max(BLIND_OVERDUE_S, 2 * witness.heard.longest_task_s)
        if now < case.asked_at + patience_s or any(task.span == case.work.span for task in witness.heard.running):
            return False
        case.asked_at, case.too_busy = now, {witness} if witness in case.too_busy else case.too_busy | {witness}
        return self._best_witness(case) is not witness or any(
            self._is_credible(a.member) for a in case.work.attempts[1:]
        )

    def _weigh(self, case: _Case, witness: Member, opinion: Opinion, now: float, *, has_stalled: bool = False) -> None:
        had_all, case.witness, case.items = case.items is case.doubt.items, None, case.doubt.items
        skipped_a_stall, case.skips_a_stall = case.skips_a_stall and not had_all, has_stalled
        if opinion.outcome == "returned":
            assert opinion.item is not None
            self._overturn(case, witness, opinion.item, now)
        elif opinion.outcome == "raised":
            if not skipped_a_stall:
                case.note_failure_on(witness, now)
                case.failed_at[witness] = opinion.serial
            case.is_agreed = had_all and self._is_proven(witness)
            case.is_upheld = case.is_agreed and not self._lacks_a_witness(case)
        else:
            case.breakdowns[witness] += 1
            is_spent = case.breakdowns[witness] > self._witnesses
            if has_stalled and is_spent:
                case.hung.add(witness)
            elif is_spent or (witness.is_failing and not has_stalled):
                case.note_failure_on(witness, now)
            elif opinion.item is not None:  # It may break every worker, and must not keep the others from their try.
                case.items = case.items.without([(0, opinion.item + 1)]) or case.items

    def _overturn(self, case: _Case, witness: Member, item: int, now: float) -> None:
        holder, moved = case.holder, case.work.span
        if ranges.intersect([moved], self._given[holder]):  # Perhaps no one node can map them all.
            self._relapses[moved, item] += 1
            if self._relapses[moved, item] > max(self._census.retries, LEAST_RELAPSES):
                case.is_upheld = True
                return
            moved = item, item + 1
        self._blame(holder, case.failure_at(item), witness, now)
        self._taken[holder] = ranges.union(self._taken[holder], [moved])
        self._given[witness] = ranges.union(self._given[witness], [moved])
        self._roster.take(holder, [moved], has_other_holder=witness.live)
        if witness.live:
            self._roster.give(witness, moved)


def _last_failing_task(doubt: Doubt) -> int:
    """Its own task speaks for a node only if that ended with a success."""
    return doubt.serial if doubt.items.items()[-1] + 1 == doubt.items.span[1] else doubt.task - 1


def _can_try(member: Member) -> bool:
    return member.live and not (member.is_stuck or (member.heard.status and member.heard.status.dying_s >= BLOCKED_S))
