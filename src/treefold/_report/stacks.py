"""`treefold status --job --stacks`."""

import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from treefold._report.job_status import MOST_TASKS, name_of_task
from treefold._report.status import Node, as_text
from treefold._report.words import duration, first_few

PATIENCE_S, POLL_S = 120.0, 0.3


def with_stacks(ask: Callable[[str], list[dict[str, Any]]]) -> list[dict[str, Any]]:
    """`ask` takes a name for this look, and gives the nodes' status."""
    look, deadline = secrets.token_hex(8), time.monotonic() + PATIENCE_S
    while _late(nodes := ask(look)) and time.monotonic() < deadline:
        time.sleep(POLL_S)
    return nodes


def format_stacks(nodes: Sequence[Node]) -> str:
    tasks = [(task, node["address"]) for node, job in _shares(nodes) for task in job["stacks"] or ()]
    tasks.sort(key=lambda each: -each[0]["seconds"])
    sections = [_lines(task, address, process) for task, address in tasks[:MOST_TASKS] for process in task["processes"]]
    if late := _late(nodes):
        sections.append(iter([f"No stacks have come from {first_few(late)}."]))
    return (
        "\n\n".join("\n".join(map(as_text, lines)) for lines in sections) or "No item is running, so none has a stack."
    )


def _shares(nodes: Sequence[Node]) -> list[tuple[Node, dict[str, Any]]]:
    return [(node, job) for node in nodes for job in node.get("jobs", ()) if "stacks" in job]


def _late(nodes: Sequence[Node]) -> list[str]:
    return [node["address"] for node, job in _shares(nodes) if job["stacks"] is None]


def _lines(task: dict[str, Any], address: str, process: dict[str, Any]) -> Iterator[str]:
    rank = "" if process["rank"] is None else f", rank {process['rank']}"
    yield f"{name_of_task(task)} on {address}{rank}, process {process['pid']}, for {duration(task['seconds'])}:"
    if "error" in process:
        yield f"  No stack, since {process['error']}"
    for number, thread in enumerate(threads := process.get("threads", ()), 1):
        if len(threads) > 1:
            yield f"  Thread {thread['name'] or number}:"
        for frame in thread["frames"]:
            yield f'    File "{frame["filename"]}", line {frame["line"]}, in {frame["name"]}'
