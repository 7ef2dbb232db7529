"""Where the time of each call of the migration goes, by clocks around `fn`. All nodes share this machine's clock.

In ms, as the mean of the workers and iterations: before a worker's first item, in `fn`, between its items, waiting for
the last worker, and after that.
"""

import argparse
import collections
import contextlib
import io
import math
import os
import time

import numpy as np

from benchmarks.options import add_migration
from benchmarks.persist import ways
from benchmarks.persist.migration import invert, place_sources
from benchmarks.systems import fresh_site
from testbed.cluster import connection


class Clocked:
    def __init__(self, way):
        self.way, self.share, self.calls = way, way.share, []

    def keep(self, fn, *arguments):
        return self._call(self.way.keep, fn, *arguments)

    def sum(self, fn, *arguments):
        return self._call(self.way.sum, fn, *arguments)

    def _call(self, call, fn, *arguments):
        def clocked(*row):
            began, value = time.monotonic(), fn(*row)
            print(os.getpid(), began, time.monotonic())
            return value

        began, result = time.monotonic(), call(clocked, *arguments)
        self.calls.append((fn.__name__, began, time.monotonic()))
        return result


def phases(way, shots: int, iterations: int, aperture: int) -> str:
    with contextlib.redirect_stdout(printed := io.StringIO()):
        _, seconds = invert(way := Clocked(way), place_sources(shots), iterations, aperture, lambda _: None)
    items, rows = np.loadtxt(printed.getvalue().splitlines()), collections.defaultdict(list)
    for name, began, ended in way.calls[2:]:
        own = items[(began < items[:, 1]) & (items[:, 2] < ended)]
        for worker in set(own[:, 0]):
            (_, starts, stops), last = own[own[:, 0] == worker].T, own[:, 2].max()
            inside, between = sum(stops - starts), sum(starts[1:] - stops[:-1])
            rows[name].append([ended - began, starts[0] - began, inside, between, last - stops[-1], ended - last])
    lines = [f"{seconds:.1f} s. Call, before, fn, between, waiting, after; each call"]
    for name, each in rows.items():
        calls = [round(1e3 * (ended - began)) for other, began, ended in way.calls[2:] if other == name]
        lines.append(f"{name} {np.round(1e3 * np.mean(each, axis=0)).astype(int)} {calls}")
    return "\n".join(lines)


def on_the_cluster(shots: int, iterations: int, aperture: int) -> str:
    table = phases(ways.Persist(connection()), shots, iterations, aperture)
    with connection().persist(abs, range(shots)):  # a node tells only of callers that have values on it
        fetched = sum(held["fetched_bytes"] for node in connection().status() for held in node["persisted"])
    return f"{table}\nnodes fetched {fetched / 1e6:.0f} MB"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.persist.phases", description=__doc__)
    add_migration(parser)
    args = parser.parse_args()
    with fresh_site(args.nodes + 1, args.mbit) as site:
        driver, share = ways.start("persist", site, args.nodes), math.ceil(args.shots / args.nodes)
        print("One node's math:", driver.run(phases, ways.Loop(), share, args.iterations, args.aperture))
        print("persist:", driver.run(on_the_cluster, args.shots, args.iterations, args.aperture))


if __name__ == "__main__":
    main()
