"""Prints the tables of one run of benchmarks.aperture_job, from its report and each machine's samples."""

from __future__ import annotations

import argparse
import json
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.breakdown.sample import COLUMNS
from benchmarks.job import MB

PHASES = {"broadcast": ["broadcast"], "map": ["map", "redo"], "reduce": ["reduce"]}
USES = ("workers", "node", "other", "stolen", "idle", "sent", "received", "disk")
LAST = 3


class Machine:
    def __init__(self, samples: Path, called_at: float, link_rate: float) -> None:
        self._totals = dict(zip(COLUMNS, np.genfromtxt(samples, skip_footer=1).T, strict=True))
        self._times, self._link_rate = self._totals["time"] - called_at, link_rate

    def used(self, start_s: float, stop_s: float) -> dict[str, float]:
        return {name: np.ptp(np.interp([start_s, stop_s], self._times, each)) for name, each in self._totals.items()}

    def sending_s(self, stop_s: float) -> float:
        """What its bulk transfers need on its link. Moments with only a trickle of orders do not count."""
        sent_s = np.diff(np.interp(np.arange(0, stop_s), self._times, self._totals["sent"])) / self._link_rate
        return sent_s[sent_s > 0.1].sum()

    def shares(self, start_s: float, stop_s: float) -> list[float]:
        """Of its cores, of its link in each direction, and of its disk."""
        used = self.used(start_s, stop_s)
        used["other"] = used["cores"] - sum(used[name] for name in ("workers", "node", "stolen", "idle"))
        link_bytes = used["time"] * self._link_rate
        wholes = {"sent": link_bytes, "received": link_bytes, "disk": used["time"]}
        return [used[name] / wholes.get(name, used["cores"]) for name in USES]


def ended_s(node: dict[str, Any], phase: str) -> float:
    return max((each["stop_s"] for each in node["timeline"] if each["kind"] in PHASES[phase]), default=0.0)


def print_table(head: Iterable[str], rows: Iterable[Iterable[Any]]) -> None:
    head = [*head]
    print("", "| " + " | ".join(head) + " |", "|---" * len(head) + "|", sep="\n")
    for row in rows:
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def percents(shares: Iterable[float]) -> list[str]:
    return [f"{round(100 * share)}%" for share in shares]


def print_limit(run: dict[str, Any], caller: Machine, link_rate: float) -> None:
    report = run["report"]
    limits_s = caller.sending_s(run["wall_s"]), run["ideal_s"], report["result_bytes"] / link_rate
    took_s = [report["phases_s"][phase] for phase in PHASES]
    print_table(["Seconds", "Call", *PHASES], [["Took", run["wall_s"], *took_s], ["Limit", sum(limits_s), *limits_s]])


def print_workers(report: dict[str, Any], nodes: list[dict[str, Any]]) -> None:
    took_s, workers = report["phases_s"], sum(node["workers"] for node in nodes)
    seconds = Counter({"In `fn` and `op`": sum(node["busy_s"] for node in nodes) / workers})
    seconds["Waiting for the model"] = took_s["prepare"] + took_s["broadcast"]
    seconds["Waiting for the round"] = took_s["reduce"]
    for node in nodes:
        seconds.update({f"Waiting: {cause}": idle_s / workers for cause, idle_s in node["idle_s"].items()})
    seconds["The rest"] = report["wall_s"] - seconds.total()
    rows = ([name, each, *percents([each / report["wall_s"]])] for name, each in seconds.most_common())
    print_table(["The mean worker", "Seconds", "Share"], rows)


def print_last(nodes: list[dict[str, Any]], machines: dict[str, Machine], phase: str, *span_s: float) -> None:
    def row(node: dict[str, Any]) -> list[float]:
        workers, node_share, other, stolen, *_ = machines[node["address"]].shares(*span_s)
        sent, received = node["partial_bytes_sent"] / MB, node["partial_bytes_received"] / MB
        work = node["items_mapped"], node["busy_s"] / node["workers"], node["model_bytes_sent"] / MB, sent, received
        return [ended_s(node, phase), 100 * (workers + node_share + other), 100 * stolen, *work]

    last = sorted(nodes, key=lambda node: -ended_s(node, phase))[:LAST]
    head = "Ended, s", "Cores used, %", "Stolen, %", "Items", "Busy, s", "Model sent, MB", "Partials sent", "Received"
    rows = [[f"{node['address']} {node['note']}".strip(), *row(node)] for node in last]
    print_table([f"Last in the {phase}", *head], [*rows, ["The median", *np.median([*map(row, nodes)], axis=0)]])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.breakdown", description=__doc__)
    option = parser.add_argument
    option("run", type=Path, help="a file from --reports")
    option("samples", help="the path of each machine's samples, with {} for its host's name")
    option("caller", help="the name of the caller's host")
    option("--mbit", type=float, required=True, help="as benchmarks.breakdown.links measured it")
    args = parser.parse_args()
    run, link_rate = json.loads(args.run.read_text()), args.mbit * 1e6 / 8

    def machine(address: str) -> Machine:
        return Machine(Path(args.samples.format(address.partition(":")[0])), run["called_at"], link_rate)

    nodes = [node for node in run["report"]["nodes"] if node["outcome"] == "ok"]
    machines, caller = {node["address"]: machine(node["address"]) for node in nodes}, machine(args.caller)
    ends_s = {phase: np.percentile([ended_s(node, phase) for node in nodes], [50, 90, 100]) for phase in PHASES}
    print_limit(run, caller, link_rate)
    print_table(["Machines that had finished, s", "Half", "90%", "All"], ([phase, *ends_s[phase]] for phase in PHASES))
    rows = ([name, *(1e3 * each for each in seconds)] for name, seconds in run["requests_s"].items())
    print_table(["Milliseconds", "Median", "Slowest 1%", "Slowest"], rows)
    print_workers(run["report"], nodes)

    spans_s = {
        "broadcast": (0.0, ends_s["broadcast"][1]),
        "map": (ends_s["broadcast"][0], ends_s["map"][1]),
        "reduce": (run["wall_s"] - run["phases_s"]["reduce"], ends_s["reduce"][1]),
    }
    rows = []
    for phase, span_s in spans_s.items():
        rows.append([f"Nodes, {phase}", *percents(np.mean([each.shares(*span_s) for each in machines.values()], 0))])
        rows.append([f"Caller, {phase}", *percents(caller.shares(*span_s))])
    print_table(["Up to the 90%", *USES], rows)
    for phase, span_s in spans_s.items():
        print_last(nodes, machines, phase, *span_s)


if __name__ == "__main__":
    main()
