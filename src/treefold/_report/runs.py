"""Submitted runs in `treefold status`."""

from collections.abc import Mapping, Sequence
from typing import Any

Run = Mapping[str, Any]


def runs_in(nodes: Sequence[Mapping[str, Any]]) -> list[Run]:
    """Each as the best informed node has it, oldest first."""
    rows = [row for node in nodes for row in node.get("runs", ())]
    rows.sort(key=lambda row: (row["exit_status"] is not None, row["attempt"], not row["silent"]))
    return sorted({row["id"]: row for row in rows}.values(), key=lambda row: row["submitted_at"])


def in_words(run: Run) -> str:
    if run["exit_status"] is None:
        if run["reason"]:
            return f"waiting: {run['reason']}"
        if run.get("silent") and run["attempt"]:
            return "waiting for a node to take over"
        return f"running on {run['host']}" if run["attempt"] else "waiting to start"
    return {
        "finished": "finished",
        "failed": f"failed with status {run['exit_status']}",
        "cancelled": f"was cancelled {run['reason']}",
    }.get(run["state"], f"was stopped, and its saves are kept: {run['reason']}")
