"""A job's map alone: the real `Assignment` over nodes that are only a heap of workers.

It is some twenty times as quick as a `World`, and leaves out memory, merges, transfers and the round.
"""

import heapq
from collections import deque
from collections.abc import Sequence

from treefold._engine.core import ranges
from treefold._engine.core.job.assignment import Assignment
from treefold._engine.core.job.attempts import Attempts
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.goals import Goals
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Admit, Orders, Running, Status, Traffic, Work
from treefold._engine.core.node.backlog import Backlog
from treefold._engine.core.timings import PATIENCE_S, beat_s

from .scenario import JobSpec

BETWEEN_ITEMS_S = 0.002
STEPS_A_BEAT = 4


class PlainNode:
    def __init__(self, job: JobSpec, workers: int, slowdown: float) -> None:
        self._job, self._workers, self._slowdown = job, workers, slowdown
        self._backlog, self._queue, self._begun = Backlog(job.count), deque(), []
        self._timings, self._work = [], Work()
        self._serial, self._item_s, self._progress_at = 0, 0.0, 0.0
        self._reported, self._report_at = None, 0.0
        self.running: list[tuple[float, float, int]] = []
        """Each item's end, its start and itself."""

    def obey(self, orders: Orders, now: float) -> None:
        self._backlog.obey(orders)
        self._backlog.refill(ranges.union(self._begun), None)
        self._queue, self._serial = deque(self._backlog.queue), orders.serial
        self._start(now)

    def work_until(self, now: float) -> None:
        while self.running and self.running[0][0] <= now:
            end, began, item = heapq.heappop(self.running)
            self._timings.append((item, item + 1, seconds := end - began))
            self._work.items, self._work.busy_s = self._work.items + 1, self._work.busy_s + seconds
            self._work.returned += 1
            self._work.longest_task_s = max(self._work.longest_task_s, seconds)
            self._work.partial_bytes = self._job.partial_bytes
            self._item_s += (seconds - self._item_s) * (0.3 if self._item_s else 1)
            self._progress_at = end
            self._start(end)

    def report(self, now: float, beat: float) -> Status | None:
        news = self._serial, bool(self._queue), bool(self.running)
        if news == self._reported and now < self._report_at:
            return None
        self._reported, self._report_at, self._begun = news, now + beat, ranges.union(self._begun)
        running = [Running((item, item + 1), now - began, True) for _, began, item in self.running]
        mapping, timings, self._timings = ranges.union(task.span for task in running), self._timings, []
        return Status(
            job="job",
            serial=self._serial,
            clock=now,
            state="admitted",
            may_map=True,
            has_inputs=True,
            pieces=[],
            unstarted=ranges.subtract(self._backlog.wanted, self._begun),
            mapping=mapping,
            done=ranges.subtract(self._begun, mapping),
            running=running,
            item_s=max(self._item_s, sum(task.age_s for task in running) / max(len(running), 1)),
            quiet_s=now - self._progress_at if running else 0.0,
            failed=[],
            broken=[],
            failure=None,
            traffic=Traffic(),
            work=self._work.__copy__(),
            timings=timings,
        )

    def _start(self, now: float) -> None:
        if not self.running:
            self._progress_at = now
        while self._queue and len(self.running) < self._workers:
            item, stop = self._queue.popleft()
            if item + 1 < stop:
                self._queue.appendleft((item + 1, stop))
            seconds = (self._job.elapsed_s[item + 1] - self._job.elapsed_s[item]) * self._slowdown
            heapq.heappush(self.running, (now + seconds + BETWEEN_ITEMS_S, now, item))
            self._begun.append((item, item + 1))


def play_map(
    job: JobSpec, workers: int, slowdowns: list[float], link_rate: float, lost: Sequence[int], lost_at: float
) -> tuple[float, list[Member]]:
    """When the last item ended, and the nodes that were left."""
    beat, roster = beat_s(len(slowdowns)), Roster(Goals(job.count))
    admit = Admit("job", job.count, [0], 0, 0, 0, b"", beat_s=beat)
    sections = Sections(admit, roster, Pieces(roster), Costs(job.count, job.costs), None)
    assignment = Assignment(admit, roster, Attempts(0, roster), sections, Policy(costs=job.costs), link_rate)
    nodes = {f"{at:04}": PlainNode(job, workers, slowdown) for at, slowdown in enumerate(slowdowns)}
    for name in nodes:
        roster.add(Member(name, f"host{name}", workers, 0.0, PATIENCE_S))
    doomed, now = [f"{at:04}" for at in lost], 0.0
    while doomed or any(node.running for node in nodes.values()) or ranges.size(roster.done()) < job.count:
        now += beat / STEPS_A_BEAT
        for name, node in nodes.items():
            node.work_until(now)
            if (now < lost_at or name not in doomed) and (status := node.report(now, beat)):
                roster.members[name].update(status, [], now)
                assignment.heard(roster.members[name])
        while doomed and now > lost_at + PATIENCE_S:
            del nodes[name := doomed.pop()]
            roster.mark(roster.members[name], Cause.SILENT, now)
        assignment.plan(roster.live, now)
        assignment.help_the_late(roster.live, now)
        for name in sorted(roster.touched & nodes.keys()):
            nodes[name].obey(roster.members[name].orders("job", roster.goals, now), now)
        roster.changed = False
        roster.touched.clear()
    return now, roster.live
