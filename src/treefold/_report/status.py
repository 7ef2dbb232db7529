"""`Cluster.status()` as tables."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

from treefold._report.words import count, natural_order
from treefold._sizes import format_size

_Node = Mapping[str, Any]


def format_status(nodes: Sequence[_Node]) -> str:
    nodes = sorted(nodes, key=lambda node: natural_order(node["address"]))
    live = [node for node in nodes if node.get("workers")]
    heads = [node for node in nodes if "calls" in node]
    rows = [
        [node["address"] + " (leaving)" * node.get("leaving", False), *_usage([node]), node["processor"]]
        for node in live
    ]
    if len(live) != 1:
        rows.append([count(len(live), "node"), *_usage(live), ""])
    sections = [
        "\n".join(f"The head is at {head['address']}." for head in heads),
        _table(["NODE", "WORKERS BUSY", "MEMORY USED", "CACHE", "PROCESSOR"], rows),
        "\n".join(f"{node['address']} does not answer: {node['error']}" for node in nodes if "error" in node),
        _jobs(live, {call["id"]: call for head in heads for call in head["calls"]}),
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


def _jobs(nodes: Sequence[_Node], calls: Mapping[str, Any]) -> str:
    """Each node knows only its own share of a job, or of each stage of one that has a checkpoint."""
    shares_by_job = defaultdict(list)
    for node in nodes:
        for share in node["jobs"]:
            shares_by_job[share["id"]].append({**share, "address": node["address"]})
    rows = []
    for shares in sorted(shares_by_job.values(), key=lambda shares: -shares[0]["priority"]):
        job, workers = shares[0], sum(share["running"] for share in shares)
        done = min(share["items_before"] for share in shares) + sum(share["items_done"] for share in shares)
        items = f"{min(done, job['items']):,} of {job['items']:,}"  # an item may be mapped on two nodes
        rows.append([job["id"], job["name"], job["owner"], str(job["priority"]), items, str(workers), _where(shares)])
    for call in (call for call in calls.values() if call["id"] not in shares_by_job):
        state = "its caller is silent" if call["caller_silent"] else "queued" if nodes else "waiting for nodes"
        items = f"{call['items_done']:,} of {call['items']:,}"
        rows.append([call["id"], call["name"], call["owner"], str(call["priority"]), items, "0", state])
    return _table(["JOB", "NAME", "OWNER", "PRIORITY", "ITEMS DONE", "WORKERS", "STATE"], rows) if rows else "No jobs."


def _where(shares: list[dict[str, Any]]) -> str:
    if all(share.get("caller_silent") for share in shares):
        return "its caller is silent"
    by_node = {share["address"]: share for share in sorted(shares, key=lambda share: share["running"])}
    states = Counter(_state(share) for share in by_node.values())
    return ", ".join(f"{state} on {count(number, 'node')}" for state, number in states.most_common())


def _state(share: dict[str, Any]) -> str:
    if share["running"]:
        return "running"
    return "waiting" if share["state"] == "asked" or share["items_waiting"] else str(share["state"])


def _table(header: list[str], rows: list[list[str]]) -> str:
    rows = [[cell if cell.isprintable() else ascii(cell) for cell in row] for row in rows]  # others wrote some of it
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in [header, *rows])
