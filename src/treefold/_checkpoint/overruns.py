"""Tells by the clock that a stage would put off the saves, as when quick items are followed by slow ones.

A stage has no value until all its items have one. So such a stage is given up, and its items go into shorter ones.
"""

from collections import deque

from treefold._checkpoint import sizing
from treefold._core import ranges
from treefold._core.job.coordinator import Coordinator
from treefold._core.messages import Running

LOOK_S = 1.0
OVERDUE_S = 10.0
"""A stage is judged once it is so late, by its pace over as long a time."""
_HANDOVER = 4


class Overrun:
    """One stage's clock. It runs only while items are being mapped, since an outage adds nothing that can be lost."""

    def __init__(self, expected_s: float, meant_s: float) -> None:
        """Stages are meant to be long if saves are slow."""
        self._usual_s = max(meant_s, sizing.LONGEST_S)
        self._due_s = min(expected_s + OVERDUE_S, self._usual_s)
        self._begun: ranges.Ranges = []
        self._age_s, self._looks = 0.0, deque[tuple[float, int]]()
        """The age at each, and how many items had begun since the one before."""
        self.item_s = 0.0
        """What an item takes now, once the stage is too late."""

    def is_too_late(self, stage: Coordinator, at_once: int) -> bool:
        """It is asked every `LOOK_S`. `at_once` counts the running items of all the call's stages."""
        tasks, begun = running_maps(stage), begun_items(stage)
        new, self._begun = ranges.size(ranges.subtract(begun, self._begun)), begun
        if not (tasks or new):
            return False
        self._age_s = age_s = self._age_s + LOOK_S
        self._looks.append((age_s, new))
        while self._looks[0][0] <= age_s - OVERDUE_S:
            self._looks.popleft()
        slots = sum(member.slots for member in stage.members.values() if member.holds)
        # Other workers will soon take the items behind it, unless memory lets only one run.
        is_one_long_item = len(tasks) == 1 and not new and slots > 1 and tasks[0].item_s < _HANDOVER * OVERDUE_S
        if age_s < self._due_s or is_one_long_item:
            return False
        at_once, lately = max(at_once, 1), sum(items for _, items in self._looks) + len(tasks)
        self.item_s = max(at_once * OVERDUE_S / max(lately, 1), min((task.item_s for task in tasks), default=0.0))
        left_s = (stage.admit.count - ranges.size(begun)) * self.item_s / at_once
        most_s = 2 * self._usual_s
        # Only long items get a stage far beyond that, and then it is not given up for less than it has cost.
        return left_s > (max(most_s - age_s, OVERDUE_S) if age_s < most_s + OVERDUE_S else age_s)


def running_maps(stage: Coordinator) -> list[Running]:
    return [task for member in stage.members.values() if member.holds for task in member.heard.running if task.is_map]


def begun_items(stage: Coordinator) -> ranges.Ranges:
    in_tasks = ((task.span[0], max(task.item or 0, task.span[0]) + 1) for task in running_maps(stage))
    done = (member.heard.done for member in stage.members.values() if member.holds)
    return ranges.intersect(ranges.union(in_tasks, *done), [(0, stage.admit.count)])
