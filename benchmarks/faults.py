"""Runs of treefold in which one node is killed, paused, on a slow link, absent or sick."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.measure import Bench, Row
from testbed.bed import Undo
from testbed.cluster import BedCluster
from testbed.sickness import SICKNESSES

SICK = ("crashing", "raising", "gray-out", "gray-in", "flapping", "restarting")
REJOIN_SECONDS = 120


def _slow_down(nodes: BedCluster, victim: int) -> Undo:
    nodes.bed.set_rate(victim, max(nodes.bed.mbit // 10, 1))
    return lambda: nodes.bed.set_rate(victim, nodes.bed.mbit)


FAULTS: dict[str, Callable[[BedCluster, int], Undo | None]] = {
    "kill": lambda nodes, victim: nodes.bed.kill(victim),
    "pause": lambda nodes, victim: nodes.bed.pause(victim),
    "slow-link": _slow_down,
    "absent": lambda nodes, victim: nodes.bed.kill(victim),
    **{name: SICKNESSES[name] for name in SICK},
}
FROM_THE_START = ("slow-link", "absent")


def faulty_runs(
    bench: Bench, nodes: BedCluster, fault: str, when: str, baseline_s: float, draw: random.Random
) -> Iterator[Row]:
    """Runs without end. Victims come in a random order, each node once before any comes twice."""
    when = "start" if fault in FROM_THE_START else when
    for victim in itertools.cycle(draw.sample(nodes.hosts, len(nodes.hosts))):
        row = _run_and_strike(bench, nodes, fault, victim, when, draw.random(), baseline_s)
        if row is not None:
            # A node that restarts is listed once for each life.
            said = [f"{outcome}: {note}" for address, outcome, note in row["notes"] if address == nodes.address(victim)]
            facts = {"fault": fault, "when": when, "victim": victim, "reported": "; ".join(dict.fromkeys(said))}
            if fault != "slow-link":
                _replace(bench, nodes, victim)
            yield {**row, **facts, "added_s": row["wall_s"] - baseline_s}


def _run_and_strike(
    bench: Bench, nodes: BedCluster, fault: str, victim: int, when: str, share: float, baseline_s: float
) -> Row | None:
    """None if the job ended before the fault was due."""
    bed, job, struck_at = nodes.bed, bench.setup.job, []
    received_before = bed.bytes(0)[0]

    def is_due(elapsed: float) -> bool:
        if when == "round":  # the driver has between a tenth and six tenths of the result
            return bed.bytes(0)[0] - received_before > (0.1 + share / 2) * job.result_bytes
        if when == "map":  # likewise, of the items
            return Path(job.log).read_text().count("\n") > (0.1 + share / 2) * job.items
        return when == "start" or elapsed > share * baseline_s

    def watch(elapsed: float) -> None:
        if not struck_at and is_due(elapsed):
            struck_at.append(elapsed)
            if undo := FAULTS[fault](nodes, victim):
                undoing.callback(undo)

    with contextlib.ExitStack() as undoing:
        if when == "start":
            watch(0)
        row = bench.run(watch=watch)
    return {**row, "fault_at_s": struck_at[0]} if struck_at else None


def _replace(bench: Bench, nodes: BedCluster, victim: int) -> None:
    """Even if it lives, so that no run starts with a node that is already known for its faults."""
    nodes.bed.kill(victim)
    nodes.start_node(victim)
    deadline = time.monotonic() + REJOIN_SECONDS
    while bench.warm_up()["nodes_ok"] < len(nodes.hosts):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the node on host {victim} did not rejoin")
    bench.warm_up()  # it may have joined too late in that job to start its workers
