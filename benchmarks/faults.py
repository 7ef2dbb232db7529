"""Runs of treefold in which one node is killed, paused or on a slow link."""

from __future__ import annotations

import itertools
import random
import time
from collections.abc import Iterator

from benchmarks.measure import Bench, Change, Row
from testbed.cluster import BedCluster

FAULTS = ("kill", "pause", "slow-link")
REJOIN_SECONDS = 120


def faulty_runs(
    bench: Bench, nodes: BedCluster, change: Change, fault: str, when: str, healthy_s: float
) -> Iterator[Row]:
    """Runs without end. Victims come in a seeded random order, each node once before any comes twice."""
    draw = random.Random(0)
    for victim in itertools.cycle(draw.sample(nodes.hosts, len(nodes.hosts))):
        if fault == "slow-link":
            nodes.bed.set_rate(victim, max(nodes.bed.mbit // 10, 1))
            row = bench.run(change)
            nodes.bed.set_rate(victim, nodes.bed.mbit)
        else:
            row = _run_and_strike(bench, nodes, change, fault, victim, when, draw.random(), healthy_s)
        if row is not None:
            yield {**row, "fault": fault, "victim": victim, "added_s": row["wall_s"] - healthy_s}


def _run_and_strike(
    bench: Bench, nodes: BedCluster, change: Change, fault: str, victim: int, when: str, share: float, healthy_s: float
) -> Row | None:
    """None if the job ended before the fault was due."""
    bed, struck_at = nodes.bed, []
    received_before = bed.bytes(0)[0]

    def is_due(elapsed: float) -> bool:
        if when == "round":  # the driver has between a tenth and six tenths of the result
            return bed.bytes(0)[0] - received_before > (0.1 + share / 2) * bench.setup.job.result_bytes
        return elapsed > share * healthy_s

    def watch(elapsed: float) -> None:
        if not struck_at and is_due(elapsed):
            struck_at.append(elapsed)
            getattr(bed, fault)(victim)

    row = bench.run(change, watch=watch)
    if not struck_at:
        return None
    # A paused node is replaced too, so that no run starts with a node already known for false alarms.
    bed.kill(victim)
    nodes.start_node(victim)
    deadline = time.monotonic() + REJOIN_SECONDS
    while bench.warm_up()["nodes_ok"] < len(nodes.hosts):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the node on host {victim} did not rejoin")
    bench.warm_up()  # it may have joined too late in that job to start its workers
    return {**row, "fault_at_s": struck_at[0]}
