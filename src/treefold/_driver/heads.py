"""A driver's dealings with head nodes. It tells them which calls it has, and hears which nodes to expect."""

import asyncio
import itertools
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from treefold._driver.job import Job, fail
from treefold._driver.links import Link, Links
from treefold._engine.core.demand import Need
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.node.gpus import slots_of
from treefold._engine.core.timings import DIAL_S, PING_S
from treefold._engine.wire.protocol import CallsNeed, Demand, NodeSize, WasCancelled
from treefold._errors import JobCancelled
from treefold._launch.resources import available_memory

MOST_CALLS_TOLD = 1000


class Extent(NamedTuple):
    """The cluster that a job is laid out for. With a head, that includes the nodes that may yet join."""

    nodes: int
    workers: int
    memory: int
    """The largest node's."""
    expected: list[NodeSize]
    """While there is no node: the sizes that the heads have seen."""


class Heads:
    """Lives on the session's event loop."""

    def __init__(
        self, links: Links, warn: Callable[[str], None], coordinator_of: Callable[[str], Coordinator | None]
    ) -> None:
        self._coordinator_of = coordinator_of
        self._links, self._warn, self._loop = links, warn, asyncio.get_running_loop()
        self._calls: dict[Job[Any], CallsNeed] = {}
        self._has_warned = False
        self._told_at = 0.0

    def extent(self, links: list[Link], threads: int, gpus: float) -> Extent:
        """From any thread."""
        supplies = [head.supply for head in [*self._links.heads.values()]]
        expected = [] if links else [size for supply in supplies for size in supply.sizes]
        sizes = expected or [NodeSize(link.facts.workers, link.facts.memory, link.facts.gpus) for link in links]
        nodes = max(len(links), 1, *(supply.most_nodes for supply in supplies))
        slots = sum(slots_of(size.workers, size.gpus, threads, gpus) for size in sizes)
        # Until a node has been seen, it is taken to be like this machine. One that has gone may return with more.
        memory = max((size.memory for size in sizes), default=0) or (available_memory() if supplies else sys.maxsize)
        return Extent(nodes, max(slots * nodes // len(sizes), 1) if sizes else nodes, memory, expected)

    def add(self, job: Job[Any], need: CallsNeed) -> None:
        """From any thread."""
        job.add_done_callback(self._remove)
        self._calls[job] = need
        if self.are_alone:
            self._loop.call_soon_threadsafe(self._tell)

    def _remove(self, job: Any) -> None:
        self._calls.pop(job, None)

    def tick(self) -> None:
        for head in self._links.heads.values():
            if self._told_at > head.heard_at + PING_S + DIAL_S:  # After a partition, a new connection works sooner.
                head.wants_redial.set()
        self._told_at = self._loop.time()
        self._tell()

    def cancelled(self, message: WasCancelled) -> None:
        for job, need in self._calls.copy().items():
            if need.id == message.call:
                why = f"the job was stopped with `treefold cancel`: it was cancelled by {message.by}"
                fail(job, JobCancelled(why))

    def needs(self) -> list[Need]:
        """From any thread."""
        calls = itertools.starmap(self._updated, self._calls.copy().items())
        return [Need(it.items - it.items_done, it.threads, it.gpus, it.unfit, it.waits_for_its_loop) for it in calls]

    def _updated(self, job: Job[Any], need: CallsNeed) -> CallsNeed:
        run, links = self._coordinator_of(need.id), self._links.by_node.copy()
        need.items_done = job._progress.items_done if job._progress else 0
        need.waits_for_its_loop = bool(run and run.in_order and run.in_order.is_ahead)
        need.unfit = [link.facts.address for node, link in links.items() if not run.could_use(node)] if run else []
        return need

    @property
    def are_alone(self) -> bool:
        """Whether a head answers, and there is no node."""
        return not self._links.by_node and self._links.has_head()

    def _tell(self) -> None:
        calls = [*itertools.islice(self._calls.copy().items(), MOST_CALLS_TOLD)] if self._links.heads else []
        needs = [*itertools.starmap(self._updated, calls)]
        for head in self._links.heads.values():
            head.send(Demand(needs))
        is_waiting = bool(calls) and self.are_alone
        if is_waiting and not self._has_warned:
            self._warn("the cluster has only its head at present, so jobs wait for nodes to join it")
        self._has_warned = is_waiting
