"""Records that the caller writes to SEG-Y in order, and a million tiny values. It needs segyio.

Each record is noise, so none shrinks on the wire. Every way has a new caller, whose peak memory is its own.
"""

import argparse
import collections
import multiprocessing
import operator
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import segyio

import treefold
from benchmarks.figures import positive, spread
from benchmarks.options import add_test_bed
from benchmarks.systems import fresh_site
from testbed.cluster import BedCluster, connection

TRACES, SAMPLES = 480, 4000
FUTURES = 16


def by_futures(cluster: treefold.Cluster, fn: Callable[[int], Any], items: range) -> Iterator[Any]:
    jobs: collections.deque[treefold.Job[Any]] = collections.deque()
    for item in items:
        jobs.append(cluster.submit(fn, operator.add, [item]))
        if len(jobs) == FUTURES:
            yield jobs.popleft().result()
    yield from (job.result() for job in jobs)


WAYS: dict[str, Callable[..., Any]] = {
    "imap": treefold.Cluster.imap,
    "one list": lambda cluster, fn, items: cluster.map_reduce(lambda item: [fn(item)], operator.add, items),
    "a future each": by_futures,
}


def write_records(way: str, path: Path, count: int, shot_s: float) -> tuple[float, float, float]:
    """The seconds for all and for the first, and the caller's peak in MB."""

    def record(shot: int) -> np.ndarray:
        time.sleep(shot_s)
        words = np.random.default_rng(shot).integers(1 << 32, size=(TRACES, SAMPLES), dtype="u4")
        words[-1, -1] = shot
        return words.view("f4")

    connection().map_reduce(lambda shot: len(record(shot)), operator.add, range(16))
    spec = segyio.spec()
    spec.format, spec.samples, spec.tracecount = 5, np.arange(SAMPLES), count * TRACES
    began, first_s, shot = time.perf_counter(), 0.0, -1
    with segyio.create(path, spec) as file:
        for shot, traces in enumerate(WAYS[way](connection(), record, range(count))):
            first_s = first_s or time.perf_counter() - began
            assert traces.view("u4")[-1, -1] == shot
            file.trace[shot * TRACES : (shot + 1) * TRACES] = traces
    seconds = time.perf_counter() - began
    assert shot == count - 1
    path.unlink()
    peak_kib = Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]  # getrusage has the parent's too
    return seconds, first_s, int(peak_kib) * 1024 / 1e6


def time_records(args: argparse.Namespace) -> None:
    (nodes, workers), rows = args.layout, collections.defaultdict(list)
    with fresh_site(nodes + 1, args.mbit) as site:
        cluster = BedCluster(site.bed, site.scratch, workers=workers, memory="4GB", env=site.env)
        for way in args.ways * args.runs:
            path = site.scratch / "records.sgy"
            rows[way].append(cluster.start_driver().run(write_records, way, path, args.records, args.seconds))
    print(f"the bytes at the link's rate: {args.records * TRACES * SAMPLES * 32 / args.mbit / 1e6:.2f} s")
    for way, runs in rows.items():
        seconds, first_s, peak = map(spread, map(list, zip(*runs, strict=True)))
        print(f"{way}: {seconds} s; the first after {first_s} s; {peak} MB in the caller", flush=True)


def time_tiny_values(args: argparse.Namespace) -> None:
    items, workers, times = range(args.values), operator.mul(*args.layout), collections.defaultdict(list)
    with multiprocessing.Pool(workers) as pool, treefold.Cluster.local(workers=workers) as cluster:
        ways = {name: WAYS[name] for name in ("imap", "one list")}
        ways["Pool.imap in chunks of 10,000"] = lambda cluster, fn, items: pool.imap(fn, items, 10_000)
        for way in [*ways] * (1 + args.runs):
            began = time.perf_counter()
            assert sum(ways[way](cluster, abs, items)) == args.values * (args.values - 1) // 2
            times[way].append(time.perf_counter() - began)
    for way, seconds in times.items():
        print(f"{args.values:,} tiny values, {way}: {spread(seconds[1:])} s")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.imap", description=__doc__)
    add_test_bed(parser, "4x1")
    option = parser.add_argument
    option("--records", type=positive, default=192, help="of 7.7 MB each (192)")
    option("--seconds", type=float, default=0.05, help="a shot's sleep (0.05)")
    option("--ways", nargs="+", choices=WAYS, default=[*WAYS], help="to get the records (all)")
    option("--values", type=positive, default=1_000_000, help="(1000000)")
    option("--runs", type=positive, default=3, help="of each way (3)")
    args = parser.parse_args()
    time_tiny_values(args)
    time_records(args)


if __name__ == "__main__":
    main()
