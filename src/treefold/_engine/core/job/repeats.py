"""A begun item runs to its end, even if it is no longer wanted. It may be rewriting what its first attempt wrote.

If it is cut short all the same, or its node is lost, the item is mapped once more before the job succeeds.
"""

from collections import Counter
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.cuts import Cuts
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import TERMS, Cause
from treefold._engine.core.messages import RetryPlan
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import ABSENCE_S, NO_NODES_S, OUTAGE_S, PATIENCE_S, RETRY_S, STOP_S


class Repeats:
    def __init__(self, roster: Roster, cuts: Cuts, retries: int) -> None:
        self._roster, self._cuts, self._retries = roster, cuts, retries
        self._awaited: list[Member] = []
        """Once the job needs no more items: the nodes that may still be at some."""
        self._needs_items, self._is_called_off = True, False
        self._failures = Counter[Member]()
        self._retry_at, self._failing_since, self._why = 0.0, inf, ""
        self.loss = ""
        """Why the job must fail, once all repeats have ended."""

    def hold_up_the_end(self, now: float) -> bool:
        """For any thread."""
        return bool(self._may_run_on(now) or self._cuts.items())

    def _may_run_on(self, now: float) -> list[Member]:
        members = [*self._roster.members.values()]
        return [each for each in members if (each.answers or now - each.heard.at < PATIENCE_S) and _may_map(each)]

    def under_way(self) -> Ranges:
        """The finished, undelivered items that a node that answers may be mapping again, other than as a probe."""
        if not any(each.may_share_items for each in self._roster.members.values()):
            return []
        members = (each for each in self._roster.members.values() if each.answers)
        begun = ranges.union(
            *(ranges.subtract(each.may_have_begun, ranges.union(each.may_be_trying)) for each in members)
        )
        return begun and ranges.subtract(ranges.intersect(begun, self._roster.done()), self._roster.goals.delivered)

    def moved_from(self, member: Member) -> Ranges:
        """The items that it has to stop at once, since another node may be at them."""
        was_away = Cause.SILENT in member.past_causes or not self._needs_items
        begun = member.may_have_begun if was_away else member.heard.mapping
        if not (unwanted := ranges.subtract(begun, member.ordered.wanted)):
            return []
        others = [each for each in self._roster.members.values() if each is not member]
        if self._needs_items:
            moved = ranges.subtract(unwanted, self._roster.done())
        else:
            moved = ranges.intersect(unwanted, ranges.union(*(each.ordered.retry_plan.again for each in others)))
        if was_away and self._needs_items:  # Two may both be repeating what a third has finished.
            repeated = ranges.union(*(each.repeating for each in others if each.answers))
            self._cuts.add(twice := ranges.subtract(ranges.intersect(member.repeating, repeated), moved))
            return ranges.union(moved, twice)
        return moved

    def wind_down(self, now: float, *, is_called_off: bool) -> None:
        """Nodes begin no more items."""
        self._awaited, self._needs_items, self._is_called_off = self._may_run_on(now), False, is_called_off
        self._cuts.close(is_called_off=is_called_off)
        for member in self._roster.members.values():
            member.take(member.ordered.wanted)
            member.ordered.retry_plan = RetryPlan(member.ordered.retry_plan.acknowledged)
            member.ordered.unattended, member.ordered.copies, member.ordered.round = [], [], None
            member.ordered.add = member.ordered.merge = None

    def have_ended(self, allowances_s: tuple[float, float], now: float) -> bool:
        for member in self._awaited:
            if _is_lost(member, now):
                self._cuts.add(member.may_have_begun)
                self._cuts.put_back(ranges.subtract(member.ordered.retry_plan.again, member.heard.work.mapped_again))
                self._order_again(member, [])
            elif member.ordered.retry_plan.again and self._roster.is_up_to_date(member):
                self._review(member, allowances_s, now)
        woken = (each for each in self._may_run_on(now) if each.heard.runs_a_map)
        awaited = dict.fromkeys((*self._awaited, *woken))
        self._awaited = [each for each in awaited if not _is_lost(each, now) and self._is_at_work(each)]
        if self._awaited or self.loss or not (items := self._cuts.items()):
            return not self._awaited
        if now >= self._retry_at:
            self._map_again(items, now)
        return False

    def _is_at_work(self, member: Member) -> bool:
        """The node itself stops an item that hangs. A worker that it cannot stop is not waited for."""
        is_mapping = any(task.is_map and task.stopping_s < STOP_S for task in member.heard.running)
        return is_mapping or bool(member.ordered.retry_plan.again) or not self._roster.is_up_to_date(member)

    def _review(self, member: Member, allowances_s: tuple[float, float], now: float) -> None:
        """Takes its items back, once it has mapped them or will not."""
        status, (idle_s, busy_s) = member.heard.status, allowances_s
        assert status
        if left := ranges.subtract(member.ordered.retry_plan.again, status.work.mapped_again):
            hangs = any(not it.stopping_s and (it.idle_s >= idle_s or it.item_s >= busy_s) for it in status.running)
            if hangs or (status.awaits_items and not status.running and status.quiet_s >= NO_NODES_S):
                self.loss = self._cuts.explain(left[0][0])
            elif _can_map(member) and not status.failed:
                return
            self._failures[member] += 1
            self._retry_at, self._failing_since = now + RETRY_S, min(self._failing_since, now)
            self._why = f". Its last attempt {status.failed[0].text}" if status.failed else ""
            self._cuts.put_back(left)
        self._order_again(member, [])

    def _map_again(self, items: Ranges, now: float) -> None:
        members = [each for each in self._roster.members.values() if each.heard.status]
        present = [each for each in members if not _is_lost(each, now)]
        may_be_an_outage = self._retries and not self._is_called_off and now < self._failing_since + OUTAGE_S
        able = [it for it in present if _can_map(it) and (may_be_an_outage or self._failures[it] <= self._retries)]
        may_answer = not (present or self._is_called_off) and any(Cause.GONE not in each.causes for each in members)
        if not (able or may_answer):
            self.loss = self._cuts.explain(items[0][0]) + self._why
        if not (able := [*filter(self._roster.is_up_to_date, able)]):
            return
        fewest = min(map(self._doubts, able))
        able = [each for each in able if self._doubts(each) == fewest]
        most = -(-ranges.size(items) // len(able))
        shares = [(at, min(at + most, stop)) for start, stop in items for at in range(start, stop, most)]
        self._awaited = able[: len(shares)]
        self._cuts.remove(items)
        for at, member in enumerate(self._awaited):
            self._order_again(member, ranges.union(shares[at :: len(able)]))
        self._roster.touched.update(each.id for each in members if each.may_have_begun)  # in case it wakes

    def _doubts(self, member: Member) -> tuple[int, bool, bool]:
        return self._failures[member], bool(member.causes) or member.is_doubted, self._cuts.has_any_on(member)

    def _order_again(self, member: Member, items: Ranges) -> None:
        failed = [each.serial for each in member.heard.status.failed] if member.heard.status else []
        member.ordered.retry_plan = RetryPlan(max([member.ordered.retry_plan.acknowledged, *failed]), again=items)
        self._roster.touched.add(member.id)


def _may_map(member: Member) -> bool:
    heard, in_force = member.heard, [orders for orders, _ in member.ordered.in_force]
    if not (heard.status and (heard.may_map or heard.runs_a_map)) or Cause.GONE in member.causes:
        return False
    has_trials = any(orders.retry_plan.probe or orders.retry_plan.asked for orders in in_force)
    known = in_force[0].wanted if in_force and in_force[0].serial <= heard.acknowledged else []
    has_new_items = any(ranges.subtract(orders.wanted, known) for orders in in_force)
    return heard.runs_a_map or bool(heard.status.unstarted) or has_trials or has_new_items


def _is_lost(member: Member, now: float) -> bool:
    return Cause.GONE in member.causes or now - member.quiet_since > max(ABSENCE_S, member.patience_s)


def _can_map(member: Member) -> bool:
    """Going by its status, since nothing judges a node once the job needs no more items."""
    status = member.heard.status
    if not (status and status.may_map) or status.is_leaving or any(it.stopping_s >= STOP_S for it in status.running):
        return False
    return all(cause is Cause.SILENT or TERMS[cause].recallable for cause in member.causes)
