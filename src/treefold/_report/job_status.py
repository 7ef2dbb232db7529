"""`treefold status --job`: how far a job is, and what holds it up."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from treefold._report.status import Node, RunningJob, as_text, ended_jobs, ended_table, running_jobs, table
from treefold._report.words import count, duration, first_few

MOST_JOBS = MOST_TASKS = 10
OVERDUE_TIMES = 3
_CAUSES = {"memory": "memory", "items": "items from its caller", "cores": "cores"}


def format_job(nodes: Sequence[Node], id_or_name: str) -> str:
    """All running jobs of that name, and then those that have ended. It is empty if there are none."""
    running = [job for job in running_jobs(nodes) if id_or_name in (job.facts["id"], job.facts["name"])]
    ended = [job for job in ended_jobs(nodes) if id_or_name in (job["id"], job["name"])]
    sections = [section for job in running[:MOST_JOBS] for section in (_summary(job, nodes), _longest(job))]
    more = f"{len(running) - MOST_JOBS:,} more have that name." * (len(running) > MOST_JOBS)
    silent = [as_text(node["address"]) for node in nodes if "error" in node]
    unheard = f"Nothing is known of {first_few(silent)}, which did not answer." * bool(silent and running)
    return "\n\n".join(filter(None, [*sections, more, unheard, ended_table(ended)]))


def _summary(job: RunningJob, nodes: Sequence[Node]) -> str:
    facts, told, mean_s = job.facts, job.progress, _mean_item_s(job)
    lines = [
        ("Job", f"{facts['id']}, of {facts['owner']}, at priority {facts['priority']}"),
        ("Name", facts["name"]),
        ("State", job.state + (f"; {count(told['nodes_lost'], 'node')} lost" if told.get("nodes_lost") else "")),
        ("Done", f"{job.items} items" + (f" after {duration(told['elapsed_s'])}" if told else "")),
        ("Workers", f"{job.workers:,}" + f"; an item has taken {duration(mean_s)} on average" * bool(mean_s)),
        ("Time left", time_left(job)),
        *(("Waits for", each) for each in waits_of(job, nodes) or ["nothing but its own work"]),
        *(("Sat out", f"{each['address']}: {each['failure']}") for each in failed_shares(job)[:3]),
    ]
    return "\n".join(f"{label:<11}{as_text(text)}".rstrip() for label, text in lines)


def failed_shares(job: RunningJob) -> list[dict[str, Any]]:
    return [share for share in job.shares if share["failure"]]


def _mean_item_s(job: RunningJob) -> float:
    items = sum(share["items_done"] for share in job.shares)
    return float(sum(share["busy_s"] for share in job.shares) / items) if items else 0.0


def longest_tasks(job: RunningJob) -> list[dict[str, Any]]:
    tasks = (task | {"address": share["address"]} for share in job.shares for task in share["longest"])
    return sorted(tasks, key=lambda task: -task["seconds"])[:MOST_TASKS]


def time_left(job: RunningJob) -> str:
    """The caller goes by its pace so far, which says nothing of an item that is unlike the others."""
    left_s, mean_s = job.progress.get("remaining_s"), _mean_item_s(job)
    if job.progress.get("phase") == "reduce":
        return "that of the reduction"
    for task in longest_tasks(job)[:1] if mean_s else ():
        if task["seconds"] > max(OVERDUE_TIMES * mean_s, left_s or 0, 1):
            times = task["seconds"] / mean_s
            return f"unknown, since {name_of_task(task)} has run {times:,.0f} times as long as the average"
    return "unknown" if left_s is None or job.progress["waiting_for"] else f"about {duration(left_s)}"


def waits_of(job: RunningJob, nodes: Sequence[Node]) -> list[str]:
    if job.is_silent:
        return ["its caller, which is paused, cut off or gone"]
    waits = [job.progress.get("waiting_for", "")]
    for cause, words in _CAUSES.items():
        if short := [share["address"] for share in job.shares if share["waiting"].get(cause)]:
            waits.append(f"{words} on {first_few(short)}{_rivals(job, nodes, short) * (cause != 'items')}")
    if fetching := [share["address"] for share in job.shares if share["state"] == "fetching"]:
        waits.append(f"its inputs to reach {first_few(fetching)}")
    if queued := [share["address"] for share in job.shares if share["state"] in ("asked", "waiting")]:
        waits.append(f"its turn on {first_few(queued)}{_rivals(job, nodes, queued)}")
    if job.progress.get("phase") == "reduce":
        waits.append("the nodes to combine their results, and send them to its caller")
    elif not job.shares and not waits[0]:
        waits.append("its caller's earlier jobs" if job.state == "queued" else "nodes to join the cluster")
    elif job.workers and not any(share["items_waiting"] for share in job.shares) and not fetching:
        return ["the items that are running, since it has no others to begin"]
    return [*filter(None, waits)]


def _rivals(job: RunningJob, nodes: Sequence[Node], addresses: list[str]) -> str:
    workers, chosen = Counter[str](), {*addresses}
    for other in (other for node in nodes if node["address"] in chosen for other in node["jobs"]):
        workers[other["owner"].partition("@")[0]] += other["running"] * (other["id"] != job.facts["id"])
    users = [f"{user} ({count(number, 'worker')})" for user, number in (+workers).most_common()]
    return f", beside other jobs of {first_few(users)}" * bool(users)


def _longest(job: RunningJob) -> str:
    rows = [
        [
            name_of_task(task),
            task["address"],
            duration(task["seconds"]),
            duration(task["idle_s"]) * bool(task["idle_s"]),
        ]
        for task in longest_tasks(job)
    ]
    return table(["RUNNING LONGEST", "NODE", "FOR", "NO CPU OR I/O FOR"], rows) if rows else ""


def name_of_task(task: dict[str, Any]) -> str:
    start, stop = task["items"]
    items = f"item {start}" if stop == start + 1 else f"items {start} to {stop - 1}"
    return items if task["kind"] == "map" else f"op on {items}"
