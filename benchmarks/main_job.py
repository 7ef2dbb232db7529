"""The main job on a test bed: send a model to every node, map, and sum arrays into the driver.

The last line is treefold's median overhead: the wall time less the ideal math time.
"""

from __future__ import annotations

import argparse
import contextlib
import importlib
import itertools
import math
import random
import statistics
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from benchmarks.faults import FAULTS, SICK, faulty_runs
from benchmarks.figures import floor_seconds, overhead_line, positive, report_lines, save, spread
from benchmarks.job import MB, Job
from benchmarks.measure import Bench, Row
from benchmarks.models import KINDS
from benchmarks.options import add_main_job
from benchmarks.sick_job import SickJob
from benchmarks.systems import Setup, fresh_site, on_treefold, require_installed
from testbed import Unavailable
from testbed.cluster import BedCluster

PEERS = {
    name: importlib.import_module(f"benchmarks.systems.on_{name}") for name in ("mpi", "dask", "ray", "spark", "bare")
}
PEER_VARIANTS = [f"{name}:{variant}" for name, peer in PEERS.items() for variant in peer.VARIANTS]
PEER_NAMES = [*PEERS, *PEER_VARIANTS]
BASELINE_RUNS = 3  # before faults, to compare with
SAVED_OPTIONS = (
    "mbit",
    "model_mb",
    "result_mb",
    "items",
    "seconds",
    "skewed",
    "model",
    "kind",
    "rack_size",
    "tell_racks",
)


def parse_arguments(words: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.main_job", description=__doc__)
    add_main_job(parser)
    option = parser.add_argument
    option("--runs", type=positive, default=3, help="timed runs; with --fault, runs with a fault (3)")
    option("--cold", action="store_true", help="no warm-up, so that the runs are a whole inversion's calls")
    option("--model", choices=["new", "unchanged", "edited"], default="new", help="from run to run; an edit is 1%%")
    option("--kind", choices=KINDS, default="noise", help="of model; the result is always noise (noise)")
    option("--rack-size", type=positive, default=0, help="put the nodes in racks, with uplinks 4 to 1")
    option("--tell-racks", action="store_true", help="start treefold's nodes with --rack")
    option("--skewed", action="store_true", help="clustered, heavy-tailed item costs")
    option("--user-op", action="store_true", help="give treefold an op that it cannot stripe")
    option("--elementwise", action="store_true", help="give treefold a formula of two steps in treefold.elementwise")
    option("--fault", choices=[*FAULTS, "sick"], help="hit a different node in each run; sick: in each way in turn")
    option(
        "--when",
        nargs="+",
        choices=["random", "start", "map", "round"],
        default=["random"],
        help="when the fault begins",
    )
    option("--memory", help="each treefold node's --memory (what the job needs, within this machine's)")
    option(
        "--peers",
        nargs="*",
        choices=PEER_NAMES,
        metavar="PEER",
        help=f"also run all, or: {' '.join(PEER_VARIANTS)}",
    )
    option("--peers-only", action="store_true", help="leave treefold out")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    args = parser.parse_args(words)

    if args.peers == [] or (args.peers is None and args.peers_only):
        args.peers = list(PEERS)
    nodes, workers = args.layout
    if args.result_mb > args.model_mb:
        parser.error("a partial is a slice of the model, so --result-mb cannot exceed --model-mb")
    if not 0 <= args.seconds < math.inf:
        parser.error("--seconds must be zero or more")
    if args.peers and (args.items < nodes * workers or nodes < 2):
        parser.error("the peers' programs need two nodes, and an item for every worker")
    if args.fault and (args.peers or nodes < 2 or args.model != "new"):
        parser.error("--fault needs two nodes, a new model in each run, and no --peers")
    return args


@contextlib.contextmanager
def fresh_setup(args: argparse.Namespace, variant: str) -> Iterator[Setup]:
    nodes, workers = args.layout
    with fresh_site(nodes + 1, args.mbit, args.rack_size) as site:
        sizes = args.model_mb * MB, args.result_mb * MB
        kind = SickJob if args.fault in ("sick", *SICK) else Job
        job = kind(*sizes, args.items, args.seconds, args.skewed, log=str(site.scratch / "maps"), kind=args.kind)
        yield Setup(site, variant, nodes, workers, job)


def healthy_runs(bench: Bench, args: argparse.Namespace, count: int) -> Iterator[Row]:
    bench.driver.run(int)  # MPI's driver answers once its ranks are up
    start_up = time.monotonic() - bench.setup.began
    if not args.cold:
        bench.warm_up()
    if args.model != "new":
        bench.run()
    for _ in range(count):
        yield {**bench.run(args.model), "start_up_s": start_up}


def record(name: str, bench: Bench, args: argparse.Namespace, runs: Iterable[Row]) -> list[Row]:
    """Print and save each run as it ends."""
    rows = []
    for row in runs:
        rows.append(row)
        lines = [
            f"{name} run {len(rows)}: wall {row['wall_s']:.2f} s, overhead {row['overhead_s']:.2f} s "
            f"({row['times_floor']:.2f} floors), workers {row['busy']:.0%} busy, digest {row['digest']}",
            "MB on links: driver sent {driver_sent_mb:.1f}, received {driver_received_mb:.1f}; "
            "a node sent at most {node_most_sent_mb:.1f}, received {node_most_received_mb:.1f}".format(**row),
            *(report_lines(row) if "phases_s" in row else []),
        ]
        if "fault" in row:
            lines.append(
                "{fault} of host {victim} at {fault_at_s:.2f} s: added {added_s:.2f} s, "
                "{mapped_again} items mapped again, reported as {reported!r}".format(**row)
            )
        print("\n    ".join(lines), flush=True)
        labels = {"system": name, "layout": "{}x{}".format(*args.layout)}
        options = {key: getattr(args, key) for key in SAVED_OPTIONS}
        save(args.save, {**labels, **options, **row, "unroutable": bench.unroutable()})
    return rows


def run_peer(choice: str, args: argparse.Namespace) -> tuple[str, list[Row]]:
    peer, _, variant = choice.partition(":")
    variant = variant or PEERS[peer].VARIANTS[0]
    with fresh_setup(args, variant) as setup:
        bench, name = Bench(setup, PEERS[peer].start(setup)), f"{peer}:{variant}"
        return name, record(name, bench, args, healthy_runs(bench, args, args.runs))


def run_faults(name: str, bench: Bench, nodes: BedCluster, args: argparse.Namespace, healthy_s: float) -> list[Row]:
    """A sick node is compared with an absent one, and any other fault with none."""
    draw, baseline, baseline_s = random.Random(0), "healthy", healthy_s

    def series(fault: str, when: str, count: int) -> list[Row]:
        runs = faulty_runs(bench, nodes, fault, when, baseline_s, draw)
        return record(name, bench, args, itertools.islice(runs, count))

    if isinstance(bench.setup.job, SickJob):
        absent = series("absent", "start", BASELINE_RUNS)
        baseline, baseline_s = "absent", statistics.median(row["wall_s"] for row in absent)
    faults = SICK if args.fault == "sick" else [args.fault]
    table = [series(fault, when, args.runs) for fault in faults for when in args.when]
    print(f"Seconds added to {baseline} ({baseline_s:.2f} s), median (best to worst) of {args.runs}:")
    for rows in table:
        added, again = spread(row["added_s"] for row in rows), spread((row["mapped_again"] for row in rows), 0)
        reported = " | ".join(dict.fromkeys(row["reported"] or "ok" for row in rows))
        print(f"    {rows[0]['fault']}, {rows[0]['when']}: {added}; mapped again {again}; {reported}")
    rows = [row for rows in table for row in rows]
    print(f"worst added {max(row['added_s'] for row in rows):.2f} s")
    return rows


def run_treefold(args: argparse.Namespace) -> list[Row]:
    with fresh_setup(args, "user-op" if args.user_op else "elementwise" if args.elementwise else "add") as setup:
        nodes = on_treefold.start_nodes(setup, args.memory, args.tell_racks)
        bench, name = Bench(setup, nodes.driver), f"treefold:{setup.variant}"
        rows = record(name, bench, args, healthy_runs(bench, args, BASELINE_RUNS if args.fault else args.runs))
        if args.user_op:
            transfers = [
                row["phases_s"]["reduce"] / floor_seconds(0, setup.job.result_bytes, args.mbit) for row in rows
            ]
            print(f"reduce: {spread(transfers)} transfers of a partial, for {(setup.nodes - 1).bit_length()} levels")
        if args.fault:
            rows = run_faults(name, bench, nodes, args, statistics.median(row["wall_s"] for row in rows))
        return rows


def main() -> None:
    args = parse_arguments()
    require_installed(args.peers or [])
    results = dict(run_peer(choice, args) for choice in args.peers or [])
    if not args.peers_only:
        results["treefold"] = run_treefold(args)
    if args.peers and args.model != "new":
        print("The peers' programs send the whole model in every run.")
    for name, rows in results.items():
        wall, overhead, floors = (spread(row[key] for row in rows) for key in ("wall_s", "overhead_s", "times_floor"))
        busy = statistics.median(row["busy"] for row in rows)
        print(f"{name}: wall {wall} s, of which overhead {overhead} s, or {floors} floors; {busy:.0%} busy")
    if rows := results.get("treefold"):
        print(overhead_line(*(statistics.median(row[key] for row in rows) for key in ("overhead_s", "times_floor"))))


if __name__ == "__main__":
    try:
        main()
    except Unavailable as reason:
        raise SystemExit(str(reason)) from None
