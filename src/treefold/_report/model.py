"""What a job did, as plain data. Times are seconds from the call."""

import json
import os
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Literal

Phase = Literal["waiting", "broadcast", "map", "reduce", "done"]


@dataclass(frozen=True)
class Progress:
    """What a `progress` callback is given."""

    phase: Phase
    items_done: int
    items: int
    elapsed_s: float
    remaining_s: float | None
    nodes: int
    nodes_lost: int
    waiting_for: str = ""


@dataclass(frozen=True)
class Activity:
    kind: Literal["broadcast", "map", "redo", "reduce", "silent"]
    start_s: float
    stop_s: float


@dataclass(frozen=True)
class NodeReport:
    address: str
    workers: int
    processor: str
    outcome: Literal["ok", "lost", "sat out"]
    note: str
    """Why it was lost or sat out, or that its link was slow."""
    model_bytes_received: int
    model_bytes_sent: int
    model_bytes_cached: int
    partials: int
    """How many of its pieces the result was made from."""
    partial_bytes_received: int
    partial_bytes_sent: int
    items_mapped: int
    busy_s: float
    """Time in `fn` and `op`, summed over its workers."""
    worker_crashes: int
    peak_memory_bytes: int
    timeline: tuple[Activity, ...]


@dataclass(frozen=True)
class Report:
    items: int
    wall_s: float
    phases_s: dict[str, float]
    """Seconds in "prepare", "broadcast", "map" and "reduce", which add up to `wall_s`."""
    longest_item_s: float
    model_bytes: int
    result_bytes: int
    driver_model_bytes_sent: int
    driver_item_bytes_sent: int
    driver_partial_bytes_received: int
    driver_bytes_relayed: int
    reduction: Literal["striped", "whole", "gathered", "none"]
    reduction_reason: str
    rounds: int
    nodes: tuple[NodeReport, ...]
    error: str = ""
    """Why the job gave no result, or "" if it gave one."""

    def __str__(self) -> str:
        from treefold._report.summary import summarize  # it imports this module

        return str(summarize(self))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write every field to a `.json` file, or a page with a timeline for each node to an `.html` file."""
        from treefold._report.page import render_page

        file = Path(path)
        match file.suffix.lower():
            case ".json":
                text = json.dumps(asdict(self), indent=2) + "\n"
            case ".html" | ".htm":
                text = render_page(self)
            case _:
                raise ValueError(f"a report is saved as .json or .html, not as {file.name!r}")
        file.write_text(text, encoding="utf-8", errors="backslashreplace")
