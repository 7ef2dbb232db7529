"""Least-squares migration with each shot's record left on the nodes, and a million tiny values. It needs numba.

The math is the same iterations on every node at once, each on its own shots, with nothing sent. Every run has a new
cluster. A kill comes in the middle of an iteration, and is set against the healthy run before it.
"""

import argparse
import collections
import operator
import statistics
import threading
import time
from typing import NamedTuple

import numpy as np

import treefold
from benchmarks.figures import positive, spread
from benchmarks.options import add_migration
from benchmarks.persist import ways
from benchmarks.persist.migration import invert, place_sources
from benchmarks.systems import fresh_site, require_installed
from testbed.driver import kept


class Run(NamedTuple):
    image: np.ndarray
    seconds: float
    caller_mb: float
    killed_at_s: float


def time_math(args: argparse.Namespace) -> float:
    def own_shots(node: int) -> float:
        own = np.array_split(place_sources(args.shots), args.nodes)[node].tolist()
        return invert(ways.Loop(), own, args.iterations, args.aperture, lambda _: None)[1]

    with fresh_site(args.nodes) as site:
        drivers = [site.driver(host=node) for node in range(args.nodes)]
        return statistics.mean(run.result() for run in [each.submit(own_shots, n) for n, each in enumerate(drivers)])


def migrate(args: argparse.Namespace) -> tuple[np.ndarray, float]:
    def note_iteration(iteration: int) -> None:
        began(iteration).set()

    return invert(kept()["way"], place_sources(args.shots), args.iterations, args.aperture, note_iteration)


def began(iteration: int) -> threading.Event:
    """In the driver."""
    return kept().setdefault(iteration, threading.Event())


def time_migration(way: str, args: argparse.Namespace, healthy: Run | None = None) -> Run:
    def wait_for(iteration: int) -> None:
        while not driver.run(lambda: began(iteration).wait(1)):
            if running.done():
                running.result()

    with fresh_site(args.nodes + 1, args.mbit) as site:
        running = (driver := ways.start(way, site, args.nodes)).submit(migrate, args)
        wait_for(0)
        at, before, killed_at_s = time.perf_counter(), sum(site.bed.bytes(0)), 0.0
        if healthy:
            wait_for(args.kill_in - 1)
            time.sleep(healthy.seconds / args.iterations / 2)
            killed_at_s = time.perf_counter() - at
            site.bed.kill(args.nodes)
        return Run(*running.result(), (sum(site.bed.bytes(0)) - before) / 1e6, killed_at_s)


def time_migrations(args: argparse.Namespace) -> None:
    figures, first = collections.defaultdict[str, list[float]](list), None
    for _ in range(args.runs):
        figures["the math, s"].append(math_s := time_math(args))
        for way in args.ways:
            runs = [healthy := time_migration(way, args)]
            figures[f"{way}, s"].append(healthy.seconds)
            figures[f"{way}, % over the math"].append(100 * (healthy.seconds / math_s - 1))
            figures[f"{way}, MB on the caller's link"].append(healthy.caller_mb)
            if args.kill_in:
                runs.append(hit := time_migration(way, args, healthy))
                iteration_s = healthy.seconds / args.iterations
                left_s = (args.iterations - args.kill_in + 0.5) * iteration_s * args.nodes / (args.nodes - 1)
                figures[f"{way} with a kill, s"].append(hit.seconds)
                beyond_s = hit.seconds - hit.killed_at_s - left_s
                figures[f"{way} with a kill, iterations beyond the lost cores"].append(beyond_s / iteration_s)
            for run in runs:
                first = first or (way, run.image)
                assert np.linalg.norm(run.image - first[1]) < 0.05 * np.linalg.norm(first[1])
                assert "dask" in (way, first[0]) or np.array_equal(run.image, first[1])
    for name, values in figures.items():
        print(f"{name}: {spread(values)}", flush=True)


def time_tiny_values(args: argparse.Namespace) -> None:
    items, total, times = range(args.values), args.values * (args.values - 1) // 2, collections.defaultdict(list)

    def timed(name, call, *arguments):
        began, value = time.perf_counter(), call(*arguments)
        times[name].append(time.perf_counter() - began)
        return value

    with treefold.Cluster.local(nodes=args.nodes, workers=1) as cluster:
        for _ in range(1 + args.runs):
            assert timed("map_reduce of a range", cluster.map_reduce, abs, operator.add, items) == total
            with timed("persist", cluster.persist, abs, items) as values:
                assert timed("map_reduce of them", cluster.map_reduce, abs, operator.add, values) == total
                with timed("persist of their zip", cluster.persist, sum, values.zip(items)) as doubled:
                    assert timed("a loop over them", sum, doubled) == 2 * total
    for name, seconds in times.items():
        print(f"{args.values:,} tiny values, {name}: {spread(seconds[1:])} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.persist", description=__doc__)
    add_migration(parser)
    option = parser.add_argument
    option("--kill-in", type=int, default=8, help="the iteration in which a node is killed, or 0 for no such run (8)")
    option(
        "--ways", nargs="*", choices=["persist", "lists", "dask"], default=["persist", "dask"], help="(persist dask)"
    )
    option("--values", type=positive, default=1_000_000, help="(1000000)")
    option("--runs", type=positive, default=3, help="of each way (3)")
    args = parser.parse_args()
    if not 0 <= args.kill_in <= args.iterations or not 2 <= args.nodes <= args.shots:
        parser.error("it needs two nodes, a shot for each, and a --kill-in that is one of the iterations")
    require_installed(args.ways)
    time_tiny_values(args)
    if args.ways:
        time_migrations(args)


if __name__ == "__main__":
    main()
