"""A cluster's status as gauges for Prometheus."""

from collections.abc import Callable, Sequence

from prometheus_client import CollectorRegistry, Gauge, generate_latest

from treefold._report.job_status import longest_tasks
from treefold._report.status import Node, RunningJob, busy_workers, running_jobs

_OF_A_NODE = {
    "workers": "Its workers",
    "memory_bytes": "Its memory",
    "memory_used_bytes": "Its memory in use, with the cache",
    "cache_bytes": "Its memory that holds inputs of earlier jobs",
    "gpus": "Its GPUs",
    "gpus_in_use": "Its GPUs that workers have",
}
_OF_A_JOB: dict[str, tuple[str, Callable[[RunningJob], float | None]]] = {
    "items": ("Its items", lambda job: job.facts["items"]),
    "items_done": ("Its items that are done", lambda job: job.items_done),
    "workers": ("The workers that are running its tasks", lambda job: job.workers),
    "nodes_lost": ("The nodes that it has lost", lambda job: job.progress.get("nodes_lost")),
    "remaining_seconds": ("Its time left, at the pace so far", lambda job: job.progress.get("remaining_s")),
    "longest_task_seconds": (
        "The age of its oldest running item or merge",
        lambda job: max((task["seconds"] for task in longest_tasks(job)), default=0),
    ),
}


def render_metrics(nodes: Sequence[Node]) -> bytes:
    registry, jobs = CollectorRegistry(), running_jobs(nodes)

    def of_nodes(name: str, text: str, values: dict[str, float]) -> None:
        gauge = Gauge(f"treefold_node_{name}", text, ["node"], registry=registry)
        for address, value in values.items():
            gauge.labels(address).set(value)

    live = {node["address"]: node for node in nodes if "error" not in node}
    of_nodes("up", "Whether it answers", {node["address"]: "error" not in node for node in nodes})
    of_nodes("workers_busy", "Its workers that have a task", {at: busy_workers(node) for at, node in live.items()})
    for field, text in _OF_A_NODE.items():
        of_nodes(field, text, {address: node[field] for address, node in live.items()})
    for name, (text, value_of) in _OF_A_JOB.items():
        gauge = Gauge(f"treefold_job_{name}", text, ["id", "name", "owner"], registry=registry)
        for job in jobs:
            if (value := value_of(job)) is not None:
                gauge.labels(*(job.facts[key] for key in ("id", "name", "owner"))).set(value)
    return generate_latest(registry)
