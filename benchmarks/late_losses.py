"""What losses cost a job's rounds, on the test bed. Every answer is checked. `simulator.late_losses` has larger sizes.

paused  Machines of several nodes stop for good, one after another, for as long as the call lasts.
last    One machine stops in the last round. With --earlier, others have stopped during the map.
"""

from __future__ import annotations

import argparse
import functools
import random
import sys
import tempfile
import threading
import time
from concurrent.futures import wait
from pathlib import Path

import numpy as np

import treefold
from benchmarks.figures import positive
from benchmarks.job import MB
from testbed import Testbed
from testbed.cluster import PORT, BedCluster, connection
from testbed.driver import start_logged


def shot(model, cells: int, width: int, count: int, seconds: tuple[float, float], item: int) -> treefold.Window:
    start = item * (cells - width) // count
    patch = np.array(model[start : start + width])
    time.sleep(seconds[item % 97 == 0])
    return treefold.Window(patch, (start,), (cells,))


def call(cluster: treefold.Cluster, args: argparse.Namespace, count: int) -> str:
    cells = args.image_mb * MB // 4
    model = np.random.default_rng().integers(1, 1 << 20, cells).astype(np.float32)
    fn = functools.partial(shot, treefold.stream(model) if args.stream else model, cells, int(args.aperture * cells))
    began = time.monotonic()
    try:
        image = cluster.map_reduce(
            functools.partial(fn, count, (args.item_s, args.long_s)), treefold.add, range(count), timeout=args.limit_s
        )
    except treefold.JobTimeout as error:
        return f"no end: {error}"
    wall_s, report = time.monotonic() - began, cluster.last_report
    fn = functools.partial(shot, model, *fn.args[1:], count, (0, 0))
    if image.tobytes() != treefold.serial_map_reduce(fn, treefold.add, range(count)).tobytes():
        raise AssertionError("the answer is wrong")
    lost = sum(node.outcome == "lost" for node in report.nodes)
    return (
        f"{wall_s:.1f} s, of which {report.phases_s['reduce']:.1f} from the last round's start; {report.rounds} rounds,"
        f" {lost} nodes lost, {report.driver_partial_bytes_received / MB:.0f} MB received"
    )


def state() -> tuple[bool, str]:
    """In the driver: whether the last round has begun, and a line on the job."""
    for run in list(connection()._session.runs.values()):
        if not run.ended:
            job, reduction = run.coordinator, run.coordinator.reduction
            return reduction.reducing_since is not None, (
                f"{sum(member.live for member in [*job.members.values()])} nodes, {len(job.goals.open)} goals,"
                f" {job.goals.count - job.items_done()} items left, {len(job.pieces._inbound)} nodes copy,"
                f" round {reduction.current} of {len(reduction.holders)} has {reduction.root_bytes / MB:.0f} MB"
            )
    return False, ""


def one_run(args: argparse.Namespace, draw: random.Random) -> None:
    with Testbed(args.machines + 1, args.mbit) as bed, tempfile.TemporaryDirectory() as logs:
        nodes = BedCluster(bed, Path(logs), workers=args.workers)
        for host in nodes.hosts:
            for port in range(PORT + 1, PORT + args.together):
                argv = [sys.executable, "-m", "treefold", "node", "--listen", f"{bed.address(host)}:{port}"]
                argv += ["--workers", args.workers, "--memory", nodes.memory, "--join", nodes.address(nodes.seed)]
                start_logged(bed, host, argv, nodes.log(host), nodes.env)
        nodes.driver = nodes.start_driver(min_nodes=args.machines * args.together)
        count = args.waves * args.machines * args.together * args.workers
        nodes.run(call, args, count // args.waves)  # it starts the workers
        if args.healthy:
            print("healthy:", nodes.run(call, args, count), flush=True)
        victims, began = draw.sample(nodes.hosts[1:], args.machines - 1), time.monotonic()
        outcome = nodes.submit(call, args, count)

        def lose(times: int, gap_s: float) -> None:
            for _ in range(times):
                if not wait([outcome], gap_s).done:
                    bed.pause(victims.pop())

        def show() -> None:
            while args.shows and not wait([outcome], 1).done:
                print(f"{time.monotonic() - began:5.1f} s:", nodes.driver.run(state)[1], flush=True)

        (showing := threading.Thread(target=show)).start()
        if args.losses == "paused":
            lose(len(victims), args.gap_s)
        else:
            lose(args.earlier, 3.0)
            while not (wait([outcome], 0.05).done or nodes.driver.run(state)[0]):
                pass
            lose(args.gap_s > 0, args.gap_s)
        print(f"{args.losses}:", outcome.result(), flush=True)
        showing.join()


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("python -m benchmarks.late_losses", description=__doc__, formatter_class=formatter)
    option = parser.add_argument
    option("losses", choices=["paused", "last"])
    option("--machines", type=positive, default=16)
    option("--together", type=positive, default=1, help="nodes on a machine (1)")
    option("--workers", type=positive, default=2, help="of a node (2)")
    option("--mbit", type=positive, default=40)
    option("--gap-s", type=float, default=2.0, help="between losses, or from the round's start to its loss (2)")
    option("--earlier", type=int, default=0)
    option("--image-mb", type=positive, default=20, help="the model is as large (20)")
    option("--aperture", type=float, default=0.05, help="the share of the image that a shot covers (0.05)")
    option("--waves", type=positive, default=12, help="items for each worker (12)")
    option("--item-s", type=float, default=0.65)
    option("--long-s", type=float, default=4.0, help="for one item in 97 (4)")
    option("--stream", action="store_true")
    option("--healthy", action="store_true", help="time a healthy call first")
    option("--limit-s", type=float, default=120)
    option("--shows", action="store_true", help="print the job's state each second")
    option("--runs", type=positive, default=1)
    option("--seed", type=int, default=0, help="of the victims")
    args = parser.parse_args()
    for run in range(args.runs):
        one_run(args, random.Random(args.seed + run))


if __name__ == "__main__":
    main()
