"""Finds tasks that have outrun their allowance. A long item is no error, so each stop doubles its allowance."""

from collections import defaultdict

from .. import ranges
from ..messages import Running
from ..tree import Span, length
from .member import Member
from .roster import Roster

TIMES_LONGEST = 10
IDLE_S = 30.0
"""The least allowance of a task that uses no processor time and does no I/O, once some item has finished."""
BUSY_S = 600.0
NEARLY_DONE = 0.99
"""Until this share of the items is done, a busy task is left alone."""
FEWEST_DONE = 9  # fewer say too little of how long an item may take
LOOK_S = 0.5


class Stalls:
    def __init__(self, count: int) -> None:
        self._nearly_all = max(int(NEARLY_DONE * count), FEWEST_DONE)
        self._stops: dict[Span | int, list[tuple[float, int]]] = defaultdict(list)
        """When each was, and by what it multiplies the allowance of tasks that begin later."""
        self._stopped: set[tuple[Member, int]] = set()
        self._look_at = 0.0

    def find(self, roster: Roster, now: float) -> list[tuple[Member, Running]]:
        """Each is returned once."""
        if now < self._look_at:
            return []
        self._look_at = now + LOOK_S
        long = [(member, task) for member in roster.live for task in member.running if task.item_s >= IDLE_S]
        if not long:
            return []
        works = [member.work for member in roster.members.values()]
        longest_item_s = max(work.longest_item_s for work in works)
        longest_task_s = max(work.longest_task_s for work in works)
        done = ranges.size(roster.done())
        stalled = []
        for member, task in long:
            work = task.span if task.item is None else task.item
            usual_s = TIMES_LONGEST * (longest_item_s if task.is_map else longest_task_s)
            times = max((times for at, times in self._stops[work] if at <= now - task.item_s), default=1)
            idle_s = max(usual_s, IDLE_S if longest_item_s else BUSY_S) * times
            busy_s = max(usual_s, BUSY_S) * times
            held_up = length(task.span) - 1 if task.is_map else 0  # the rest of its task cannot be done before it
            is_over = task.idle_s >= idle_s or (task.item_s >= busy_s and done + held_up >= self._nearly_all)
            if is_over and not task.stopping_s and (member, task.task) not in self._stopped:
                self._stopped.add((member, task.task))
                self._stops[work].append((now, 2 * times))
                stalled.append((member, task))
        return stalled
