"""`Cluster.status()` as tables."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

from treefold._report.words import count, natural_order
from treefold._sizes import format_size

_Node = Mapping[str, Any]


def format_status(nodes: Sequence[_Node]) -> str:
    nodes = sorted(nodes, key=lambda node: natural_order(node["address"]))
    live = [node for node in nodes if "error" not in node]
    rows = [[node["address"], *_usage([node]), node["processor"]] for node in live]
    if len(live) != 1:
        rows.append([count(len(live), "node"), *_usage(live), ""])
    sections = [
        _table(["NODE", "WORKERS BUSY", "MEMORY USED", "CACHE", "PROCESSOR"], rows),
        "\n".join(f"{node['address']} does not answer: {node['error']}" for node in nodes if "error" in node),
        _jobs(live),
    ]
    return "\n\n".join(filter(None, sections))


def _usage(nodes: Sequence[_Node]) -> list[str]:
    def total(field: str) -> int:
        return sum(node[field] for node in nodes)

    busy = sum(job["running"] for node in nodes for job in node["jobs"])
    return [
        f"{busy} of {total('workers')}",
        f"{format_size(total('memory_used_bytes'))} of {format_size(total('memory_bytes'))}",
        format_size(total("cache_bytes")),
    ]


def _jobs(nodes: Sequence[_Node]) -> str:
    """Each node knows only its own share of a job."""
    shares_by_job = defaultdict(list)
    for node in nodes:
        for share in node["jobs"]:
            shares_by_job[share["id"]].append(share)
    rows = []
    for job_id, shares in shares_by_job.items():
        items = shares[0]["items"]
        done = min(items, sum(share["items_done"] for share in shares))  # an item may be mapped on two nodes
        workers = sum(share["running"] for share in shares)
        states = Counter(share["state"] for share in shares).most_common()
        where = ", ".join(f"{state} on {count(number, 'node')}" for state, number in states)
        rows.append([str(job_id), shares[0]["owner"], f"{done:,} of {items:,}", str(workers), where])
    return _table(["JOB", "OWNER", "ITEMS DONE", "WORKERS", "STATE"], rows) if rows else "No jobs."


def _table(header: list[str], rows: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in [header, *rows])
