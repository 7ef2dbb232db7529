"""What the live page shows of a cluster's status. The template escapes all of it."""

import functools
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import jinja2

from treefold._report.job_status import failed_shares, longest_tasks, name_of_task, time_left, waits_of
from treefold._report.runs import Run, in_words, runs_in
from treefold._report.status import Node, RunningJob, busy_workers, ended_jobs, running_jobs, usage
from treefold._report.watch import REFRESH_S
from treefold._report.words import count, duration, first_few, natural_order
from treefold._sizes import format_size

MOST_CARDS = 24
"""Beyond so many nodes, each is a small square."""
MOST_CALLERS, MOST_CALLS, MOST_TROUBLES = 3, 60, 20
PARTS = {
    "math": ("math",),
    "transfer": ("transfer",),
    "building": ("building",),
    "idle": ("idle workers", "waiting for nodes"),
    "other": ("checks", "preparing"),
}
"""The report's parts of a call's time, by their colour here."""

EndedJob = Mapping[str, Any]


class Cell(NamedTuple):
    address: str
    health: str
    lines: list[str]
    load: float = 0.0
    memory: float = 0.0


@dataclass
class User:
    jobs: list[RunningJob] = field(default_factory=list)
    runs: list[Run] = field(default_factory=list)
    calls: dict[str, list[EndedJob]] = field(default_factory=dict)
    """Oldest first, for each of the user's latest callers."""


def render_view(nodes: Sequence[Node], nonce: str) -> str:
    nodes = sorted(nodes, key=lambda node: natural_order(node["address"]))
    live, jobs = [node for node in nodes if node.get("workers")], running_jobs(nodes)
    ended = [*{job["id"]: job for job in ended_jobs(nodes)}.values()]  # Several nodes have heard of each.
    busy, memory, _ = usage(live)
    return _template().render(
        nonce=nonce,
        nodes=nodes,
        now=time.strftime("%T"),
        headline=f"{count(len(live), 'node')}, {busy} workers busy, {memory} of memory used",
        cells=[*map(_cell, nodes)],
        has_cards=len(nodes) <= MOST_CARDS,
        users=_users(jobs, runs_in(nodes), ended),
        troubles=[*_troubles(nodes, jobs, ended)][:MOST_TROUBLES],
    )


@functools.cache
def _template() -> jinja2.Template:
    loader = jinja2.PackageLoader(__package__, ".")
    environment = jinja2.Environment(loader=loader, autoescape=True, undefined=jinja2.StrictUndefined, trim_blocks=True)
    helpers = duration, format_size, in_words, longest_tasks, name_of_task, parts_of, time_left, waits_of
    environment.globals |= {each.__name__: each for each in helpers} | {"PARTS": PARTS, "REFRESH_S": REFRESH_S}
    return environment.get_template("page.html")


def parts_of(call: EndedJob) -> dict[str, float]:
    """In seconds. It is empty if its caller has not said."""
    costs_s = call["costs_s"]
    return {part: sum(costs_s.get(cost, 0) for cost in costs) for part, costs in PARTS.items()} if costs_s else {}


def _cell(node: Node) -> Cell:
    if "error" in node:
        return Cell(node["address"], "down", ["does not answer"])
    if not node["workers"]:
        return Cell(node["address"], "head", ["the head"])
    busy, memory, _ = usage([node])
    trouble = "leaving" if node["leaving"] else "sits a job out" if any(it["failure"] for it in node["jobs"]) else ""
    lines = [f"{busy} workers busy", memory, *filter(None, [trouble])]
    shares = busy_workers(node) / node["workers"], node["memory_used_bytes"] / node["memory_bytes"]
    return Cell(node["address"], "unwell" if trouble else "well", lines, *(min(share, 1) for share in shares))


def _users(jobs: list[RunningJob], runs: list[Run], ended: list[EndedJob]) -> dict[str, User]:
    """Those with a running job come first."""
    users = defaultdict[str, User](User)

    def user(owner: str) -> User:
        return users[owner.partition("@")[0]]

    for job in jobs:
        user(job.facts["owner"]).jobs.append(job)
    for run in runs:
        user(run["owner"]).runs.append(run)
    for owner in dict.fromkeys(call["owner"] for call in reversed(ended)):
        if len(calls := user(owner).calls) < MOST_CALLERS:
            calls[owner] = [call for call in ended if call["owner"] == owner][-MOST_CALLS:]
    return users


def _troubles(nodes: Sequence[Node], jobs: list[RunningJob], ended: list[EndedJob]) -> Iterator[tuple[str, str, str]]:
    """When, what and why, the latest first. Nodes with one cause share a row, and so do a loop's calls."""
    for why, names in _by_cause([node for node in nodes if "error" in node], "error"):
        yield "now", names, f"no answer: {why}"
    for job in jobs:
        for why, names in _by_cause(failed_shares(job), "failure"):
            yield "now", _title(job.facts), f"{names} sat out: {why}"
    seen = set()
    for call in reversed(ended):
        for why in [call["outcome"]] * (call["outcome"] != "succeeded") + call["absences"]:
            if (key := (call["owner"], call["name"], why)) not in seen:
                seen.add(key)
                yield f"{duration(max(round(call['ago_s']), 1))} ago", _title(call), why


def _by_cause(rows: Sequence[Node], field: str) -> list[tuple[str, str]]:
    addresses = defaultdict(list)
    for row in rows:
        addresses[row[field]].append(row["address"])
    return [(why, first_few(its)) for why, its in addresses.items()]


def _title(job: Mapping[str, Any]) -> str:
    return f"{job['name']}, of {job['owner']}"
