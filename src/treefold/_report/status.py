"""`Cluster.status()` as tables."""

import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from treefold._engine.core.messages import LOST_ITS_CALLER
from treefold._report.runs import Run, in_words, runs_in
from treefold._report.words import count, duration, natural_order
from treefold._sizes import format_size

MOST_ENDED = 10
Node = Mapping[str, Any]


@dataclass
class RunningJob:
    facts: Mapping[str, Any]
    shares: list[dict[str, Any]]
    """Each node knows only its own share of a job."""
    progress: Mapping[str, Any]
    """What its caller has lately said, if anything."""
    state: str

    @property
    def is_silent(self) -> bool:
        return all(each.get("caller_silent") for each in (self.facts, *self.shares))

    @property
    def workers(self) -> int:
        return sum(share["running"] for share in self.shares)

    @property
    def items_done(self) -> int:
        """Nodes' counts are fresher. But an item may be mapped on two of them, or on one that has left."""
        done = min((share["items_before"] for share in self.shares), default=self.facts["items_done"])
        done = max(done + sum(share["items_done"] for share in self.shares), self.progress.get("items_done", 0))
        return int(min(done, self.facts["items"]))

    @property
    def items(self) -> str:
        return f"{self.items_done:,} of {self.facts['items']:,}"


def format_status(nodes: Sequence[Node]) -> str:
    nodes = sorted(nodes, key=lambda node: natural_order(node["address"]))
    live = [node for node in nodes if node.get("workers")]
    heads = [node for node in nodes if "calls" in node]
    rows = [
        [node["address"] + " (leaving)" * node.get("leaving", False), *usage([node]), node["processor"]]
        for node in live
    ]
    if len(live) != 1:
        rows.append([count(len(live), "node"), *usage(live), ""])
    sections = [
        "\n".join(f"The head is at {as_text(head['address'])}." for head in heads),
        table(["NODE", "WORKERS BUSY", "MEMORY USED", "CACHE", "PROCESSOR"], rows),
        "\n".join(as_text(f"{node['address']} does not answer: {node['error']}") for node in nodes if "error" in node),
        _persisted_table(live),
        runs_table(runs_in(nodes)),
        _running_table(running_jobs(nodes)),
        ended_table(ended_jobs(nodes)),
    ]
    return "\n\n".join(filter(None, sections))


def runs_table(runs: Sequence[Run]) -> str:
    rows = [
        [
            *(run["id"], run["name"], run["owner"], time.strftime("%F %R", time.localtime(run["submitted_at"]))),
            *(str(run["attempt"]), format_size(run["saved_bytes"]), in_words(run)),
        ]
        for run in runs
    ]
    return table(["RUN", "SCRIPT", "OWNER", "SUBMITTED", "ATTEMPT", "SAVED", "STATE"], rows) if rows else ""


def busy_workers(node: Node) -> int:
    return sum(job["running"] for job in node["jobs"])


def usage(nodes: Sequence[Node]) -> list[str]:
    def total(field: str) -> int:
        return sum(node[field] for node in nodes)

    busy = sum(map(busy_workers, nodes))
    return [
        f"{busy} of {total('workers')}",
        f"{format_size(total('memory_used_bytes'))} of {format_size(total('memory_bytes'))}",
        format_size(total("cache_bytes")),
    ]


def _persisted_table(nodes: Sequence[Node]) -> str:
    by_owner = defaultdict(list)
    for held in (held for node in nodes for held in node.get("persisted", ())):
        by_owner[held["owner"]].append(held)
    rows = [
        [
            owner + " (silent)" * all(held["caller_silent"] for held in its),
            f"{sum(held['values'] for held in its):,}",
            *(format_size(sum(held[key] for held in its)) for key in ("bytes", "disk_bytes")),
            str(len(its)),
        ]
        for owner, its in by_owner.items()
    ]
    return table(["PERSISTED BY", "VALUES", "SIZE", "ON DISK", "NODES"], rows) if rows else ""


def running_jobs(nodes: Sequence[Node]) -> list[RunningJob]:
    """With those that only a head knows of."""
    told = {each["id"]: each for node in nodes for each in node.get("progress", ())}
    shares_by_job = defaultdict(list)
    for node in sorted(nodes, key=lambda node: natural_order(node["address"])):
        for share in node.get("jobs", ()):
            shares_by_job[share["id"]].append({**share, "address": node["address"]})
    jobs = {job: RunningJob(its[0], its, told.get(job, {}), _where(its)) for job, its in shares_by_job.items()}
    unplaced = "queued" if any(node.get("workers") for node in nodes) else "waiting for nodes"
    for call in (call for node in nodes for call in node.get("calls", ())):
        jobs.setdefault(call["id"], RunningJob(call, [], told.get(call["id"], {}), unplaced))
    for job in jobs.values():
        job.state = "its caller is silent" if job.is_silent else job.state
    return sorted(jobs.values(), key=lambda job: (not job.shares, -job.facts["priority"]))


def _running_table(jobs: list[RunningJob]) -> str:
    rows = [
        [*(str(job.facts[key]) for key in ("id", "name", "owner", "priority")), job.items, str(job.workers), job.state]
        for job in jobs
    ]
    return table(["JOB", "NAME", "OWNER", "PRIORITY", "ITEMS DONE", "WORKERS", "STATE"], rows) if rows else "No jobs."


def ended_jobs(nodes: Sequence[Node]) -> list[Mapping[str, Any]]:
    """Oldest first. A node that has lost a job's caller counts only if no other knows better."""
    told = sorted((job for node in nodes for job in node.get("ended", ())), key=lambda job: -job["ago_s"])
    known = {job["id"] for job in told if job["outcome"] != LOST_ITS_CALLER}
    known.update(job["id"] for node in nodes for job in node.get("jobs", ()))
    return [job for job in told if job["outcome"] != LOST_ITS_CALLER or job["id"] not in known]


def ended_table(jobs: Sequence[Mapping[str, Any]]) -> str:
    latest = {(job["owner"], job["name"], job["outcome"]): job for job in jobs}
    rows = [
        [
            *(job["id"], job["name"], job["owner"], f"{job['items']:,}", duration(job["seconds"])),
            f"{duration(max(round(job['ago_s']), 1))} ago",
            job["outcome"] + f" (the last of {job['calls']:,} such calls)" * (job["calls"] > 1),
        ]
        for job in sorted(latest.values(), key=lambda job: job["ago_s"])[:MOST_ENDED]
    ]
    return table(["ENDED JOB", "NAME", "OWNER", "ITEMS", "TOOK", "WHEN", "OUTCOME"], rows) if rows else ""


def _where(shares: list[dict[str, Any]]) -> str:
    states = Counter(_state(share) for share in shares)
    return ", ".join(f"{state} on {count(number, 'node')}" for state, number in states.most_common())


def _state(share: dict[str, Any]) -> str:
    if share["running"]:
        return "running"
    return "waiting" if share["state"] == "asked" or share["items_waiting"] else str(share["state"])


def as_text(text: str) -> str:
    """Others wrote some of what is shown, and a terminal would obey their control characters."""
    return text if text.isprintable() else ascii(text)


def table(header: list[str], rows: list[list[str]]) -> str:
    rows = [[*map(as_text, row)] for row in rows]
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in [header, *rows])
