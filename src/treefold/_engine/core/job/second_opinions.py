"""Under `on_error`, another node tries the items for which `fn` has raised, before their stand-ins count.

A worker replaces such an item at once, and its node holds the map's partial back. A *witness* then calls `fn` for all
of that map's failed items in one task, until one returns. If one does, the items go to the witness, and the first node
has failed at sound work.

If none does, all those nodes may share an outage. So `fn` has to return on one of them, which is then asked in the same
way. If the items raise there again, no one outage explains it: the partial counts, and no piece has moved.
If `fn` returns on none of them, the job fails. An error that is retried gets all its retries too, in fresh workers.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Container
from itertools import count
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.cases import Case
from treefold._engine.core.job.census import Census
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.records import Attempt, WorkRecord
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Doubt, FailedAttempt, Opinion, RetryPlan, Running, Status
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import BLIND_OVERDUE_S, BLOCKED_S, OUTAGE_S, RETRY_S
from treefold._engine.core.tree import Span

LEAST_RELAPSES = 2


class SecondOpinions:
    def __init__(
        self, census: Census, bad_kinds: Container[str], blame: Callable[[Member, FailedAttempt, Member, float], None]
    ) -> None:
        self._census, self._roster, self._bad_kinds, self._blame = census, census.roster, bad_kinds, blame
        self._cases: dict[Member, dict[int, Case]] = {}
        self._numbers = count(1)
        self._load: Counter[Member | None] = Counter()
        self._witnesses = max(census.retries, 1)
        self._last_doubted: dict[Member, int] = {}
        """A task with a higher number shows that `fn` has returned there since it last raised."""
        self._taken: dict[Member, Ranges] = defaultdict(list)
        self._given: dict[Member, Ranges] = defaultdict(list)
        self.put_off: Ranges = []
        """Items that have raised, and are mapped again once `fn` has returned for any. A node can hold only so many."""
        self._put_off_among: set[Member] = set()
        self._has_started_again = False
        self._relapses: Counter[tuple[Span, int]] = Counter()
        """How often an item has raised on a node that got it as a witness, and has then returned on another."""

        # These hold for one decision.
        self.unproven: dict[Member, int] = {}
        """Stand-ins wait for `fn` to return on these nodes, in a task with a higher number."""
        self.unsettled: Attempt | None = None
        """A failure on which no verdict can be had."""
        self._can_probe = self._is_at_work = False

    @property
    def are_due(self) -> bool:
        return bool(self._cases or self.put_off)

    def has_failed_on(self, member: Member, items: Span) -> bool:
        return member in self._taken and bool(ranges.intersect([items], self._taken[member]))

    def heard(self, member: Member, status: Status, now: float) -> None:
        earlier = self._cases.pop(member, {})
        for doubt in status.doubts:
            if not (case := earlier.get(doubt.serial)):
                case = Case(member, doubt, WorkRecord(doubt.items.span), doubt.items)
                case.note_failure_on(member, _last_failing_task(doubt), now)
                case.retries_left = self._census.retries if doubt.items.has_any_of(self._bad_kinds) else None
                self._last_doubted[member] = max(self._last_doubted.get(member, 0), _last_failing_task(doubt))
            self._cases.setdefault(member, {})[doubt.serial] = case

    def stop(self, member: Member, task: Running, now: float) -> bool:
        """If this task, which has stalled, is a witness's."""
        case = next((case for case in self._all() if case.witness is member and case.work.span == task.span), None)
        if case and task.is_map:
            self._weigh(case, member, Opinion("broke", task.item), now, has_stalled=True)
        return bool(case and task.is_map)

    def decide(self, now: float, *, can_probe: bool) -> None:
        unasked, self.unproven, self.unsettled, self._can_probe = [], {}, None, can_probe
        live = self._roster.live
        if self.put_off and (can_probe or self._put_off_among != {*live} or not any(map(self._foremost, live))):
            self.put_off, self._roster.has_loose_items = [], True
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
            self._census.is_waiting |= bool(case.witness and case.too_busy)
            unasked += [case] * (not case.witness)
        if unasked := [case for case in unasked if case.is_open]:
            self._go_on_with(unasked, now)

    def _go_on_with(self, unasked: list[Case], now: float) -> None:
        live, in_hand = self._roster.live, self.in_hand()
        self._load = Counter(case.witness for case in self._all())
        is_void = any(case.is_void and case.holder.live for case in self._all())
        self._is_at_work = is_void or self._roster.has_loose_items or any(self._load) or any(map(_has_items, live))
        has_a_proven_node = any(map(self._is_proven, live))
        for case in (case for case in unasked if case.is_open):
            if ranges.intersect([case.work.span], in_hand):
                if case.awaits_proof:  # One of its own items may be the probe, which has to stand.
                    self._conclude(case, now, may_ask=False)
                continue
            # In an outage all nodes are full of cases, and to seek a witness costs time for every node.
            if case.awaits_proof and case.unproven_since == inf and (case.is_agreed or not has_a_proven_node):
                self._conclude(case, now)
            else:
                self._go_on(case, now)
            if case.witness:
                in_hand = ranges.union(in_hand, [case.work.span])

    def add_to(self, plans: dict[Member, RetryPlan]) -> None:
        for member in filter(self._foremost, self._cases):
            plans[member].searches = True
        for case in self._all():
            if case.is_upheld:
                plans[case.holder].upheld.append(case.doubt.serial)
            elif case.witness:
                plans[case.witness].asked[case.number] = case.items

    def has_a_case(self, item: Span) -> bool:
        return any(ranges.contains([case.work.span], item) for case in self._all())

    def sound_items(self) -> Ranges:
        """In partials that are held back. A job may have no others to probe with."""
        return ranges.union(*(ranges.intersect([case.work.span], case.holder.heard.sound) for case in self._all()))

    def _all(self) -> list[Case]:
        return [case for cases in self._cases.values() for case in cases.values()]

    def in_hand(self) -> Ranges:
        """The items for which some node may be calling `fn`."""
        held = {member: ranges.union(c.work.span for c in cases.values()) for member, cases in self._cases.items()}
        members = [member for member in self._roster.members.values() if member.answers]
        probes = [span for member in members for span in member.may_be_trying]
        probes += [case.work.span for case in self._all() if case.witness]
        for member in members:  # A probe that was withdrawn may still be running.
            running = ranges.union(task.span for task in member.heard.running if task.is_map)
            probes += ranges.intersect(running, member.heard.mapping) if member in held else []
        return ranges.union(probes, *(ranges.subtract(each.may_be_mapping, held.get(each, [])) for each in members))

    def fruitless(self, member: Member) -> Ranges:
        """Its maps that only a success of some other item can make count."""
        cases = () if self._can_probe else self._cases.get(member, {}).values()
        return ranges.union(case.work.span for case in cases if case.awaits_proof and case.is_open)

    def _foremost(self, member: Member) -> Case | None:
        """Of its cases that await proof. That one seeks further witnesses for all, and fails the job in the end."""
        return next((case for case in self._cases.get(member, {}).values() if case.awaits_proof and case.is_open), None)

    def _go_on(self, case: Case, now: float) -> None:
        """Ask a witness, wait for one, or do without."""
        census, work, witness = self._census, case.work, self._best_witness(case)
        asked = [attempt.member for attempt in work.attempts[1:]]
        # Nodes that may share the fault must not use up the tries.
        is_owed = asked and witness and self._is_credible(witness) and not any(map(self._is_credible, asked))
        is_spare = witness in case.too_busy and any(map(self._is_credible, asked))
        if (len(asked) >= self._witnesses and not is_owed) or is_spare or case.is_agreed:
            needs_more = not (self._conclude(case, now) or is_spare)
            is_worth_it = witness and self._is_proven(witness) and not case.is_agreed
            is_a_last_resort = case.unproven_since < inf and (self._can_probe or not case.has_outlasted_an_outage)
            if needs_more and witness and (is_worth_it or is_a_last_resort):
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
            self._conclude(case, now)

    def _ask(self, case: Case, witness: Member, now: float) -> None:
        case.witness, case.number, case.asked_at, case.unproven_since = witness, next(self._numbers), now, inf
        self._load[witness] += 1

    def _conclude(self, case: Case, now: float, *, may_ask: bool = True) -> bool:
        """False if the nodes that failed have yet to prove themselves.

        Where a fault has kept some node from being a witness, `fn` has to return after the second failure too.
        """
        proven = [member for member, after in case.failed_at.items() if self._has_returned(member, after)]
        case.failed_again = {member for member in case.failed_again if not self._has_failed_a_probe(member)}
        is_spent = case.failed_again and not case.retries_left
        if is_spent and (case.failed_again.intersection(proven) or not self._lacks_a_witness(case)):
            case.is_upheld = True
            return True
        able = [member for member in case.failed_at if _can_try(member) and member not in case.hung]
        unproven = [member for member in able if member not in proven]
        again = min((member for member in able if member in proven), key=case.too_busy.__contains__, default=None)
        if again and not (again in case.too_busy and any(map(self._may_yet_return, unproven))):
            if may_ask and again in case.too_busy and (other := self._best_witness(case)):
                again = again if other in case.too_busy else other
            if may_ask and self._load[again] <= 2 * again.slots:  # After an outage, the first answer voids the rest.
                self._ask(case, again, now)
            return True
        case.awaits_proof = True
        is_probing = any(member.ordered.retry_plan.probe for member in unproven)
        if is_probing or not any(self._will_soon_show(case, member, now) for member in unproven):
            for member in unproven:
                after = max(case.failed_at[member], self._last_doubted.get(member, 0))
                self.unproven[member] = max(self.unproven.get(member, 0), after)
        if case is self._foremost(case.holder):
            self._time_the_proof(case, unproven, now)
        elif not self._can_probe and _is_full(case.holder):
            self.put_off, self._put_off_among = ranges.union(self.put_off, [case.work.span]), {*self._roster.live}
            self._void(case)
        return case.is_void

    def _void(self, case: Case) -> None:
        case.is_void, case.witness = True, None
        self._roster.take(case.holder, [case.work.span])

    def _will_soon_show(self, case: Case, member: Member, now: float) -> bool:
        """Whether its own items will, so that no finished one has to be mapped again as a probe."""
        has_begun = any(task.is_map and task.task > case.failed_at[member] for task in member.heard.running)
        is_in_time = now < case.work.attempts[-1].at + _patience_with(member) and not member.is_failing
        return is_in_time and (has_begun or (bool(member.unstarted) and not _is_full(member)))

    def _time_the_proof(self, case: Case, unproven: list[Member], now: float) -> None:
        goals, is_under_way = self._roster.goals, any(map(self._may_yet_return, unproven))
        if not (is_under_way or self._can_probe):
            goals.needs_more |= not (goals.are_all_known or goals.undealt or all(m.unstarted for m in unproven))
            is_under_way = self._is_at_work
        case.unproven_since = inf if is_under_way else min(case.unproven_since, now)
        if is_under_way or self.unsettled:
            return
        is_coming = self._can_probe and not all(member.heard.may_map for member in self._candidates(case))
        if is_coming or any(map(self._census.expiries, unproven)):  # Links and other jobs cost time, not the result.
            self._census.is_waiting, case.unproven_since = True, now
        elif now > case.unproven_since + self._patience_s(case):
            self._give_up(case, now)

    def _give_up(self, case: Case, now: float) -> None:
        """Without a probe, only the failed items can show that an outage has ended. So first all are mapped again."""
        if self._can_probe or self._has_started_again or case.has_outlasted_an_outage:
            failure = case.failure_at(case.doubt.items.items()[0], "item")
            self.unsettled = Attempt(case.holder, failure, now, is_first=True, is_unsettled=True)
            return
        self._has_started_again = True
        for each in self._all():
            if each.is_open:
                self._void(each)

    def _patience_s(self, case: Case) -> float:
        """A failure hands a job that has had no success to nodes of another kind, if it has any."""
        roster, goals = self._roster, self._roster.goals
        has_other_kind = any(member.cause is Cause.UNLIKE for member in roster.members.values())
        is_hurried = has_other_kind or self._has_started_again
        may_change = goals.undealt or not goals.are_all_known or self._lacks_a_witness(case)
        return OUTAGE_S if self._can_probe or (may_change and not is_hurried) else RETRY_S

    def _lacks_a_witness(self, case: Case) -> bool:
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
        is_hindered = self._census.expiries(member) or self._has_failed_a_probe(member)
        return (_has_items(member) or self._can_probe) and not is_hindered

    def _has_failed_a_probe(self, member: Member) -> bool:
        """Or any other sound item, since `fn` last returned there."""
        return any(attempt.is_sound for attempt in self._census.records[member].recent)

    def _recall_for(self, work: WorkRecord, now: float) -> bool:
        """A node that fails at many items may yet be the only one that can map others."""
        sick = (m for m in self._roster.set_aside() if m.cause is Cause.SICK and not work.tries_on(m))
        self._roster.recall(useful := [member for member in sick if self._given[member]], now)
        return bool(useful) or self._census.recall_the_restarted(now)

    def _candidates(self, case: Case) -> list[Member]:
        tried = {attempt.member for attempt in case.work.attempts} | case.hung
        return [member for member in self._roster.live if member not in tried and _can_try(member)]

    def _best_witness(self, case: Case) -> Member | None:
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

    def _is_too_busy(self, case: Case, witness: Member, now: float) -> bool:
        """Whether another that is as good should be asked in its place, or the case may do without."""
        has_begun = any(task.span == case.work.span for task in witness.heard.running)
        if has_begun or now < case.asked_at + _patience_with(witness):
            return False
        case.asked_at, case.too_busy = now, {witness} if witness in case.too_busy else case.too_busy | {witness}
        return self._best_witness(case) is not witness or any(
            self._is_credible(a.member) for a in case.work.attempts[1:]
        )

    def _weigh(self, case: Case, witness: Member, opinion: Opinion, now: float, *, has_stalled: bool = False) -> None:
        had_all, case.witness, case.items = case.items is case.doubt.items, None, case.doubt.items
        skipped_a_stall, case.skips_a_stall = case.skips_a_stall and not had_all, has_stalled
        if opinion.outcome == "returned":
            assert opinion.item is not None
            self._overturn(case, witness, opinion.item, now)
        elif opinion.outcome == "raised":
            if not skipped_a_stall:
                case.note_failure_on(witness, opinion.serial, now)
            is_enough = had_all and witness is not case.holder and not case.retries_left
            case.is_agreed |= is_enough and self._is_proven(witness)
        else:
            case.breakdowns[witness] += 1
            is_spent = case.breakdowns[witness] > self._witnesses
            if has_stalled and is_spent:
                case.hung.add(witness)
            elif is_spent or (witness.is_failing and not has_stalled):
                begun = [witness.heard.work.last_mapped, *(task.task for task in witness.heard.running)]
                case.note_failure_on(witness, max(self._last_doubted.get(witness, 0), *begun), now)
            elif opinion.item is not None:  # It may break every worker, and must not keep the others from their try.
                case.items = case.items.without([(0, opinion.item + 1)]) or case.items

    def _overturn(self, case: Case, witness: Member, item: int, now: float) -> None:
        holder, moved = case.holder, case.work.span
        has_recovered = witness in case.failed_at
        if has_recovered or ranges.intersect([moved], self._given[holder]):  # Perhaps no one node can map them all.
            self._relapses[moved, item] += 1
            if self._relapses[moved, item] > max(self._census.retries, LEAST_RELAPSES):
                case.is_upheld = True
                return
            moved = item, item + 1
        if has_recovered:  # An outage has ended, which says nothing against any node.
            for each in self._cases[holder].values():
                if each is case or (each.awaits_proof and each.is_open and not each.witness):
                    self._void(each)
            return
        self._blame(holder, case.failure_at(item), witness, now)
        self._taken[holder] = ranges.union(self._taken[holder], [moved])
        self._given[witness] = ranges.union(self._given[witness], [moved])
        self._roster.take(holder, [moved], has_other_holder=witness.live)
        if witness.live:
            self._roster.give(witness, moved)


def _last_failing_task(doubt: Doubt) -> int:
    """Its own task speaks for a node only if that ended with a success."""
    return doubt.serial if doubt.items.items()[-1] + 1 == doubt.items.span[1] else doubt.task - 1


def _patience_with(member: Member) -> float:
    return max(BLIND_OVERDUE_S, 2 * member.heard.longest_task_s)


def _is_full(member: Member) -> bool:
    return bool(member.heard.status and member.heard.status.is_full_of_doubts)


def _has_items(member: Member) -> bool:
    return member.heard.runs_a_map or (bool(member.unstarted) and not member.ordered.retry_plan.only_retried)


def _can_try(member: Member) -> bool:
    return member.live and not (member.is_stuck or (member.heard.status and member.heard.status.dying_s >= BLOCKED_S))
