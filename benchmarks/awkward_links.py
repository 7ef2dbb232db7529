"""A sum on the clusters where chunks that suit a fast link could lose. Each case has a new cluster.

Each call sends a new model of noise, and each worker maps one item to a result of that size. A line has the seconds of
overhead of each call, and a digest of all the results, which is the same in every version of treefold.
"""

import argparse
import functools
import os
import sys
import time
from dataclasses import dataclass

import numpy as np
from blake3 import blake3

import treefold
from benchmarks.figures import positive
from benchmarks.job import MB, make_model, weight
from benchmarks.systems import fresh_site
from testbed.cluster import BedCluster

SHOT_S = 0.1
SAMPLED = 101  # every so many elements are compared with the tree's


@dataclass(frozen=True)
class Case:
    nodes: int = 8
    workers: int = 2
    mbit: int | None = 10_000
    mb: int = 50
    arrays: int = 1
    rack_size: int = 0
    round_trip_ms: int = 0  # between the cluster's halves
    loss: float = 0
    cores: int = 0  # of each host; 0 for all
    is_crowded: bool = False  # a process spins for each core
    memory: str = "4GB"


CASES = {
    "64-nodes": Case(nodes=64, workers=1, mb=20, memory="1GB"),
    "racks": Case(nodes=16, workers=1, rack_size=4),
    "delay-and-loss": Case(nodes=4, mbit=1000, mb=20, round_trip_ms=10, loss=0.001),
    "small-arrays": Case(arrays=1000),
    "two-cores": Case(cores=2),
    "busy-neighbour": Case(is_crowded=True),
    "tight-memory": Case(nodes=4, mb=100, memory="900MB"),
    "no-throttle": Case(nodes=1, mbit=None, mb=400),
}


def shot(model: list[np.ndarray], i: int) -> dict[int, np.ndarray]:
    time.sleep(SHOT_S)
    return {number: part * weight(i) for number, part in enumerate(model)}


def tree(cells: np.ndarray, start: int, count: int) -> np.ndarray:
    if count == 1:
        return cells * weight(start)
    left = 1 << (count - 1).bit_length() - 1
    return tree(cells, start, left) + tree(cells, start + left, count - left)


def time_call(cluster: treefold.Cluster, case: Case, seed: int) -> tuple[float, bytes]:
    cells, items = make_model("noise", case.mb * MB, seed), case.nodes * case.workers
    fn = functools.partial(shot, [part.copy() for part in np.array_split(cells, case.arrays)])
    began = time.monotonic()
    parts = cluster.map_reduce(fn, treefold.add, range(items))
    overhead = time.monotonic() - began - SHOT_S
    result = np.concatenate([parts[number] for number in range(case.arrays)])
    if result[::SAMPLED].tobytes() != tree(cells[::SAMPLED], 0, items).tobytes():
        raise AssertionError("the result does not have the tree's bits")
    return overhead, blake3(result.view(np.uint8).data).digest()


def run(case: Case, calls: int) -> list[tuple[float, bytes]]:
    cores = sorted(os.sched_getaffinity(0))
    with fresh_site(case.nodes + 1, case.mbit, case.rack_size) as site:
        bed, half = site.bed, case.nodes // 2 + 1
        for host in range(bed.hosts if case.cores else 0):
            bed.set_cores(host, [cores[(host * case.cores + k) % len(cores)] for k in range(case.cores)])
        if case.round_trip_ms:
            bed.delay(range(half), range(half, bed.hosts), case.round_trip_ms)
        nodes = BedCluster(
            bed, site.scratch, workers=case.workers, memory=case.memory, env=site.env, tell_racks=bool(case.rack_size)
        )
        if case.loss:
            bed.lose(None, None, case.loss)
        for _ in cores if case.is_crowded else ():
            site.spawn(0, [sys.executable, "-S", "-c", "while True: pass"])
        return [nodes.run(time_call, case, seed) for seed in range(calls)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.awkward_links", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, help="(all)")
    parser.add_argument("--calls", type=positive, default=4, help="on each cluster (4)")
    args = parser.parse_args()
    for name in args.cases:
        overheads, digests = zip(*run(CASES[name], args.calls), strict=True)
        print(f"{name}:", *(f"{each:.2f}" for each in overheads), blake3(b"".join(digests)).hexdigest(4), flush=True)


if __name__ == "__main__":
    main()
