"""Finds tasks that have outrun their allowance. A long item is no error, so each stop doubles its allowance."""

from collections import defaultdict
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Running
from treefold._engine.core.timings import BUSY_STALL_S, IDLE_STALL_S, STALL_TIMES
from treefold._engine.core.tree import Span, length

NEARLY_DONE = 0.99
"""Until this share of the items is done, a busy task is left alone."""
FEWEST_DONE = 9  # fewer say too little of how long an item may take
FRESH_STARTS = 2
"""A stalled merge moves to so many other nodes before it is taken for slow, and its allowance grows there too."""
LOOK_S = 0.5


class _PastStop(NamedTuple):
    at: float
    member: Member
    times: int
    """By what it multiplies the allowance of tasks that begin later."""


class Stalls:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._stops: dict[Span | int, list[_PastStop]] = defaultdict(list)
        self._stopped: set[tuple[Member, int]] = set()
        self._look_at = 0.0

    def find(self, now: float) -> list[tuple[Member, Running]]:
        """Each task is returned once. A node whose own threads have stalled is set aside."""
        if now < self._look_at:
            return []
        self._look_at, roster = now + LOOK_S, self._roster
        long = [
            (member, task) for member in roster.holding for task in member.heard.running if task.item_s >= IDLE_STALL_S
        ]
        slow_nodes = [member for member in roster.live if _own_work_s(member) >= IDLE_STALL_S]
        if not (long or slow_nodes):
            return []
        works = [member.heard.work for member in roster.members.values()]
        longest_item_s = max(work.longest_item_s for work in works)
        longest_task_s = max(work.longest_task_s for work in works)
        longest_add_s = max(min(work.longest_task_s, work.added_s) for work in works)
        for member in slow_nodes:  # An item that was slow on another node says nothing of this one's adds.
            usual_s = max(member.heard.longest_task_s, longest_add_s)
            self._judge_own_work(member, max(STALL_TIMES * usual_s, IDLE_STALL_S), now)
        done = roster.done()
        stalled = []
        for member, task in long:
            stops = self._stops[task.span if task.item is None else task.item]
            times = _times([stop for stop in stops if stop.at <= now - task.item_s], member, task)
            longest_s = longest_item_s if task.is_map else longest_task_s
            idle_s, busy_s = (each * times for each in allowances_s(longest_s, has_mapped=longest_item_s > 0))
            spins = task.item_s >= busy_s and (self._is_nearly_done(done, task) or self._may_be_sick(member, done))
            is_over = task.idle_s >= idle_s or spins
            if is_over and not task.stopping_s and (member, task.task) not in self._stopped:
                self._stopped.add((member, task.task))
                stops.append(_PastStop(now, member, 2 * times))
                stalled.append((member, task))
        return stalled

    def _is_nearly_done(self, done: ranges.Ranges, task: Running) -> bool:
        """Whether the job is, or the section that the task holds up."""
        goals = self._roster.goals
        held_up = length(task.span) - 1 if task.is_map else 0  # the rest of its task cannot be done before it
        wholes = goals.scope, goals.touching([task.span])
        return ranges.size(done) + held_up >= FEWEST_DONE and any(
            ranges.size(ranges.intersect(items, done)) + held_up >= int(NEARLY_DONE * ranges.size(items))
            for items in wholes
        )

    def _may_be_sick(self, member: Member, done: ranges.Ranges) -> bool:
        """It has finished no item, while a node that has stands idle."""
        has_a_better = any(other.heard.work.returned and other.is_idle for other in self._roster.live)
        return has_a_better and not member.heard.work.returned and ranges.size(done) >= FEWEST_DONE

    def _judge_own_work(self, member: Member, allowance_s: float, now: float) -> None:
        """A thread cannot be stopped, so the only remedy is to map the node's items again."""
        roster, waited_s = self._roster, _own_work_s(member)
        if waited_s < max(allowance_s * 2**member.recalls, roster.redo_s(member)):
            return
        if not any(map(_can_take_over, roster.live)):
            # A failing node with no items left has no trials, so only a recall can show that it has recovered.
            unused = roster.set_aside() + [other for other in roster.live if other.is_failing]
            roster.recall([other for other in unused if _own_work_s(other) < IDLE_STALL_S], now)
        if any(map(_can_take_over, roster.live)):
            roster.mark(member, Cause.STALLED, now, f"{waited_s:.0f} s")
        else:
            roster.needs_more_nodes = True


def allowances_s(longest_s: float, *, has_mapped: bool) -> tuple[float, float]:
    """For an idle task, and for a busy one."""
    usual_s = STALL_TIMES * longest_s
    return max(usual_s, IDLE_STALL_S if has_mapped else BUSY_STALL_S), max(usual_s, BUSY_STALL_S)


def _own_work_s(member: Member) -> float:
    return member.heard.status.own_work_s if member.heard.status else 0.0


def _can_take_over(member: Member) -> bool:
    return not member.is_doubted and _own_work_s(member) < IDLE_STALL_S


def _times(earlier: list[_PastStop], member: Member, task: Running) -> int:
    if not task.is_map and len(earlier) <= FRESH_STARTS:
        earlier = [stop for stop in earlier if stop.member is member]
    return max((stop.times for stop in earlier), default=1)
