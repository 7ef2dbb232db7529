"""The broadcast by itself on a test bed: from the call until the last node has begun an item.

Options that take several values run every combination. Each node checks every bit of the model.
"""

from __future__ import annotations

import argparse
import functools
import itertools
import operator
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil
from blake3 import blake3

from benchmarks.figures import positive, spread
from benchmarks.models import KINDS, make_model
from testbed import Testbed, Unavailable
from testbed.cluster import BedCluster
from testbed.driver import kept

MB = 10**6
FORMS = {
    "c": lambda model: [model],
    "fortran": lambda model: [np.asfortranarray(model)],
    "float64": lambda model: [model[: len(model) // 2].astype(np.float64) / 3],
    "2d": lambda model: [model.reshape(-1, model.shape[1] * 4, model.shape[2]).transpose(0, 2, 1).copy()],
    "many": lambda model: [part.copy() for part in np.array_split(model, max(model.nbytes // (4 * MB), 1))],
    "fields": lambda model: [part.copy() for part in np.array_split(model, max(model.nbytes // (100 * MB), 1))],
}


@dataclass
class Model:
    arrays: list[np.ndarray]

    def digest(self) -> bytes:
        total = blake3(max_threads=4)
        for array in self.arrays:
            total.update(array.ravel("K").view(np.uint8).data)
        return total.digest()

    def check(self, settle_s: float, _item: int) -> list[tuple[float, bytes]]:
        began = time.monotonic()
        time.sleep(settle_s)  # so that hashing takes no core from a node that is not ready yet
        return [(began, self.digest())]


def prepare(kind: str, form: str, nbytes: int) -> int:
    kept().pop("model", None)
    model = make_model(kind, nbytes, 0)
    kept()["model"] = Model(FORMS[form](model[: len(model) // 4 * 4] if form == "2d" else model))
    return sum(array.nbytes for array in kept()["model"].arrays)


def change() -> None:
    for array in kept()["model"].arrays:
        array.ravel("K").view(np.uint32)[:: 1 << 15] += 1  # a new name for every block


def time_call(cluster, nodes: int) -> tuple[float, float]:
    model, began = kept()["model"], time.monotonic()
    seen = cluster.map_reduce(functools.partial(model.check, 0.1), operator.add, range(nodes), rebalance=False)
    if {digest for _, digest in seen} != {model.digest()}:
        raise AssertionError("a node's model differs from the driver's")
    return max(seen)[0] - began, sum(cluster.last_report.phases_s[phase] for phase in ("prepare", "broadcast"))


def touch_free_memory(nbytes: int) -> None:
    """A virtual machine's host takes back free pages, and is slow to return them."""
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda part: part[::4096].fill(1), np.array_split(np.empty(nbytes, np.uint8), 8)))


def run(args: argparse.Namespace, mbit: int, logs: Path) -> None:
    cores = np.array_split(sorted(os.sched_getaffinity(0)), args.nodes + 1)
    racks = {"rack_size": args.rack_size, "uplink_mbit": mbit * args.rack_size // 4} if args.rack_size else {}
    with Testbed(args.nodes + 1, mbit or None, **racks) as bed:
        if len(cores[-1]) >= 2:
            for host, own in enumerate(cores):
                bed.set_cores(host, own[: args.cores if host else args.driver_cores].tolist())
        if args.caller_ms:
            bed.delay([0], range(1, bed.hosts), args.caller_ms)
        if args.zones_ms:
            bed.delay(range(args.nodes // 2 + 1), range(args.nodes // 2 + 1, bed.hosts), args.zones_ms)
        nodes = BedCluster(bed, logs, memory=f"{2 * args.model_mb + 1000}MB", tell_racks=args.tell_racks)
        if args.loss:
            bed.lose(None, None, args.loss)
        for kind, form in itertools.product(args.kind, args.form):
            nbytes, rows = nodes.driver.run(prepare, kind, form, args.model_mb * MB), []
            for _ in range(1 + args.runs):
                if not args.unchanged:
                    nodes.driver.run(change)
                touch_free_memory(args.nodes * nbytes)
                sent, cpu_s = bed.bytes(0)[1], cpu_seconds(nodes)
                seconds = nodes.run(time_call, args.nodes)
                rows.append((*seconds, bed.bytes(0)[1] - sent, max(cpu_seconds(nodes) - cpu_s)))
            seconds, ready_s, sent, cpu_s = zip(*rows[1:], strict=True)
            floors = statistics.median(seconds) * mbit * 125_000 / nbytes
            print(
                f"{mbit} Mbit/s, {kind}, {form}: {spread(seconds, 3)} s, {floors:.2f} floors;"
                f" reported {statistics.median(ready_s):.3f} s; sent {statistics.median(sent) / nbytes:.1%};"
                f" busiest node {statistics.median(cpu_s):.2f} CPU s",
                flush=True,
            )


def cpu_seconds(nodes: BedCluster) -> np.ndarray:
    return np.array([sum(psutil.Process(process.pid).cpu_times()[:2]) for process in nodes.processes.values()])


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.broadcast", description=__doc__)
    option = parser.add_argument
    option("--nodes", type=positive, default=3, help="(3)")
    option("--mbit", type=int, nargs="+", default=[10_000], help="each link's rate, or 0 for no limit (10000)")
    option("--model-mb", type=positive, default=2000, help="(2000)")
    option("--kind", choices=KINDS, nargs="+", default=KINDS, help="(all)")
    option("--form", choices=FORMS, nargs="+", default=["c"], help="of the arrays (c)")
    option("--unchanged", action="store_true", help="send the same model each time")
    option("--cores", type=positive, help="of each node (an equal share of this machine's)")
    option("--driver-cores", type=positive, help="(an equal share of this machine's)")
    option("--rack-size", type=positive, help="put the nodes in racks, with uplinks 4 to 1")
    option("--tell-racks", action="store_true", help="start the nodes with --rack")
    option("--caller-ms", type=float, help="the round trip between the driver and the nodes")
    option("--zones-ms", type=float, help="the round trip between the two halves of the nodes")
    option("--loss", type=float, help="the share of packets that are lost")
    option("--runs", type=positive, default=5, help="timed runs (5)")
    args = parser.parse_args()
    for mbit in args.mbit:
        with tempfile.TemporaryDirectory() as logs:
            run(args, mbit, Path(logs))


if __name__ == "__main__":
    try:
        main()
    except Unavailable as reason:
        raise SystemExit(str(reason)) from None
