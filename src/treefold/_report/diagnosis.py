"""Where a job's time went, and what would shorten it."""

from dataclasses import dataclass
from typing import Literal

from treefold._report.model import NodeReport, Report
from treefold._report.words import count, duration
from treefold._sizes import format_size

_TOO_SHORT_TO_TUNE_S = 0.05
# Items of this many bytes a second of mapping, in all, keep a gigabit link busy for half of that time.
_HEAVY_ITEM_BYTES_PER_S = 60e6

Cost = Literal["math", "transfer", "idle workers", "preparing"]


@dataclass(frozen=True)
class Diagnosis:
    costs_s: dict[Cost, float]
    """The wall time in parts, largest first."""
    busy_fraction: float
    """Of the workers' time in the map phase."""
    advice: str


def working_nodes(report: Report) -> list[NodeReport]:
    return [node for node in report.nodes if node.outcome != "sat out"]


def worker_count(report: Report) -> int:
    return sum(node.workers for node in working_nodes(report))


def diagnose(report: Report) -> Diagnosis:
    phases_s = report.phases_s
    # Nodes that already hold the inputs map during the broadcast, so there can be more math than map phase.
    math_s = min(phases_s["map"], sum(node.busy_s for node in report.nodes) / max(1, worker_count(report)))
    costs_s: dict[Cost, float] = {
        "math": math_s,
        "transfer": phases_s["broadcast"] + phases_s["reduce"],
        "idle workers": phases_s["map"] - math_s,
        "preparing": phases_s["prepare"],
    }
    costs_s = dict(sorted(costs_s.items(), key=lambda cost: -cost[1]))
    busy_fraction = math_s / phases_s["map"] if phases_s["map"] else 0.0
    return Diagnosis(costs_s, busy_fraction, _advice(report, largest=next(iter(costs_s))))


def _advice(report: Report, largest: Cost) -> str:
    if report.wall_s < _TOO_SHORT_TO_TUNE_S:
        return "Nothing: the job is too short to tune. If you run many like it, join them into one."
    match largest:
        case "math" if report.items <= worker_count(report):
            return "Make fn faster, or split the items: each has a worker already, so more nodes won't help."
        case "math":
            return "Add nodes, or make fn faster."
        case "preparing":
            return (
                "The time went to pickling and hashing in the caller. Keep data in a few large arrays, "
                "and pass a range of indices in place of many small objects."
            )
        case "idle workers":
            return _idle_advice(report)
        case "transfer" if report.phases_s["broadcast"] > report.phases_s["reduce"]:
            return _broadcast_advice(report)
        case "transfer":
            return _reduce_advice(report)


def _idle_advice(report: Report) -> str:
    map_s, workers = report.phases_s["map"], worker_count(report)
    if report.longest_item_s > map_s / 2:
        if report.items < workers:
            return f"Split the work further: {count(report.items, 'item')} can't occupy {count(workers, 'worker')}."
        return f"Split the longest items: one took {duration(report.longest_item_s)} of the map's {duration(map_s)}."
    if any(node.outcome == "lost" or node.worker_crashes for node in report.nodes):
        return "Workers waited while lost work was done again. Find out why nodes or workers were lost."
    if report.driver_item_bytes_sent > _HEAVY_ITEM_BYTES_PER_S * map_s:
        return (
            f"Workers waited for {format_size(report.driver_item_bytes_sent)} of items from the caller. "
            "Pass file names or indices, and read the data in fn."
        )
    return (
        "Workers were starting up, serving other jobs, short of memory, or left without items (rebalance=False). "
        "A second call finds them warm, and `treefold status` shows other jobs and memory."
    )


def _broadcast_advice(report: Report) -> str:
    if not any(node.model_bytes_received for node in report.nodes):
        return "No inputs had to travel, so the job was waiting for nodes to take it. See `treefold status`."
    return (
        "Keep the cluster up between calls, so that unchanged inputs are not sent again; "
        "or capture less in fn, or give each call more items."
    )


def _reduce_advice(report: Report) -> str:
    if report.rounds > 1:
        return "The reduction had to start again after a failure. Find out why nodes were lost or silent."
    if report.driver_bytes_relayed:
        return (
            "Let the nodes reach each other: their partials went through the caller. Check --advertise and firewalls."
        )
    if report.reduction == "whole":
        return (
            "Partials were merged whole, one transfer a level. If op sums arrays, pass operator.add or treefold.add, "
            "which use every link at once. If not, make op faster or the partials smaller."
        )
    return "Make the result smaller (a narrower type, a smaller region), or give each call more items."
