"""Checks that two attempts at an item never overlap while both nodes answer. It reads none of the engine's state."""

from collections import defaultdict
from typing import TYPE_CHECKING

from treefold._core.messages import JobId
from treefold._core.node.commands import Task

from .clock import Clock
from .values import Violation

if TYPE_CHECKING:
    from .node import Node
    from .workers import Worker
    from .world import World

GAP_S = 1.4
"""A longer gap between messages, in either direction, is a lapse."""
GRACE_S = 2.0
"""After a lapse, for the driver to learn who runs what and to stop one of them."""
RECHECK_S = 0.25


class Contacts:
    """When each host has heard from each other."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._last: dict[tuple[str, str], float] = {}
        self._lapsed: dict[tuple[str, str], float] = defaultdict(lambda: float("-inf"))

    def note(self, sender: str, receiver: str) -> None:
        way, now = (sender, receiver), self._clock.now
        if now - self._last.get(way, 0.0) > GAP_S:
            self._lapsed[way] = now
        self._last[way] = now

    def are_steady(self, one: str, other: str, for_s: float) -> bool:
        now, ways = self._clock.now, [(one, other), (other, one)]
        return all(now - self._last.get(way, 0.0) <= GAP_S and now - self._lapsed[way] > for_s for way in ways)


class Overlaps:
    def __init__(self, world: "World") -> None:
        self._world = world
        self._running: dict[Worker, tuple[Node, Task]] = {}
        self._by_job: dict[JobId, dict[Worker, None]] = defaultdict(dict)

    def began(self, node: "Node", worker: "Worker", task: Task) -> None:
        if task.kind == "map" and not self._world.specs[task.job].speculate:
            start, stop = task.span
            for other in self._by_job[task.job]:
                if (theirs := self._running[other])[1].span[0] < stop and start < theirs[1].span[1]:
                    self._world.clock.after(0, self._check, {worker: (node, task), other: theirs})
            self._running[worker], self._by_job[task.job][worker] = (node, task), None

    def ended(self, worker: "Worker") -> None:
        if attempt := self._running.pop(worker, None):
            del self._by_job[attempt[1].job][worker]

    def _check(self, pair: dict["Worker", tuple["Node", Task]]) -> None:
        world = self._world
        if not all(self._running.get(worker) == attempt and attempt[0].alive for worker, attempt in pair.items()):
            return
        (one, task), (other, _) = pair.values()
        driver = world.drivers[world.specs[task.job].driver].id
        if task.job in world.ended:
            return
        if one is other or all(world.contacts.are_steady(node.id, driver, GRACE_S) for node in (one, other)):
            raise Violation(f"overlap: {one.id} and {other.id} both run {task.span} of {task.job}")
        world.clock.after(RECHECK_S, self._check, pair)
