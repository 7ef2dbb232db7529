"""The figures that the benchmarks share, and how they are printed and saved."""

from __future__ import annotations

import argparse
import json
import os
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import Any


def floor_seconds(model_bytes: int, result_bytes: int, mbit: int) -> float:
    """The wire floor: the time to send one model and receive one result."""
    return (model_bytes + result_bytes) * 8 / (mbit * 10**6)


def overhead_line(overhead_s: float, times_floor: float) -> str:
    return f"overhead {overhead_s:.2f} s = {times_floor:.2f} x floor"


def summarise_report(report: Any) -> dict[str, Any]:
    partials = [node.partials for node in report.nodes]
    return {
        "phases_s": {phase: round(seconds, 3) for phase, seconds in report.phases_s.items()},
        "reduction": report.reduction,
        "rounds": report.rounds,
        "nodes_ok": sum(node.outcome == "ok" for node in report.nodes),
        "notes": [
            (node.address, node.outcome, node.note) for node in report.nodes if node.note or node.outcome != "ok"
        ],
        "partials_mean": sum(partials) / sum(map(bool, partials)),
        "partials_most": max(partials),
    }


def report_lines(summary: dict[str, Any]) -> list[str]:
    return [
        "phases: " + ", ".join(f"{phase} {seconds:.2f} s" for phase, seconds in summary["phases_s"].items()),
        "partials a node: mean {partials_mean:.2f}, most {partials_most}; "
        "reduction {reduction}, rounds {rounds}, nodes ok {nodes_ok}".format(**summary),
    ]


def spread(values: Iterable[float], digits: int = 2) -> str:
    """The median, and the range in brackets."""
    values = sorted(values)
    return f"{statistics.median(values):.{digits}f} ({values[0]:.{digits}f} to {values[-1]:.{digits}f})"


def save(path: Path | None, row: dict[str, Any]) -> None:
    """Append `row` to a file of JSON lines, if one was asked for, with the machine's load average."""
    if path:
        rounded = {key: float(f"{value:.5g}") if isinstance(value, float) else value for key, value in row.items()}
        with open(path, "a") as file:
            print(json.dumps({**rounded, "load": round(os.getloadavg()[0])}), file=file)


def positive(text: str) -> int:
    """An argument type."""
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive whole number")
    return int(text)
