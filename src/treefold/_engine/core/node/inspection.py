"""What a job is doing on one node, for `treefold status --job`."""

import heapq
from collections.abc import Callable
from typing import Any

from treefold._engine.core.node.commands import Task, WorkerId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.workers import WorkerState, WorkerTable
from treefold._engine.core.tree import length

MOST_TASKS = 10
MOST_TASKS_OF_EACH = 3
"""When all jobs are described."""


def inspect(job: NodeJob, workers: WorkerTable, now: float, pid_of: Callable[[WorkerId], int]) -> dict[str, Any]:
    tasks = (_describe(it, it.task, now) | {"pid": pid_of(it.id)} for it in workers.working_for(job) if it.task)
    work = job.folding.work
    return {
        "longest": heapq.nlargest(MOST_TASKS, tasks, key=lambda task: task["seconds"]),
        "busy_s": work.busy_s - work.added_s,
        "waiting": dict(zip(("memory", "items", "cores"), job.waiting_slots, strict=True)) if job.may_map else {},
        "failure": job.failure and (job.failure.text or job.failure.kind),
    }


def _describe(worker: WorkerState, task: Task, now: float) -> dict[str, Any]:
    """A task of several items shows the one that it is on, once a sample has seen that."""
    (start, stop), seconds = task.span, now - worker.since
    if task.kind == "map" and length(task.span) > 1 and worker.item is not None:
        start, stop, seconds = worker.item, worker.item + 1, worker.item_s
    return {"kind": task.kind, "items": [start, stop], "seconds": seconds, "idle_s": worker.idle_s}
