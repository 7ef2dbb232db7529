"""What each public call itself costs on local nodes, beside a plain loop. `fn` only fills an array.

Every way gives the sum of the same values. The figures are milliseconds.
"""

import argparse
import functools
import itertools
import operator
import tempfile
import time
from collections.abc import Callable
from operator import add
from typing import Any

import numpy as np

import treefold
from benchmarks.figures import positive, spread
from benchmarks.options import add_layout

CASES = "16x0 1e6x0 1e4x8e4 400x8e6"


def with_checkpoint(cluster, fn, items):
    with tempfile.TemporaryDirectory() as folder:
        return cluster.map_reduce(fn, add, items, checkpoint=folder)


def into_an_array(cluster, fn, items):
    return cluster.map_reduce(lambda item: np.atleast_1d(fn(item)), add, items, out=np.atleast_1d(fn(0)))


def from_a_stream(cluster, fn, items):
    table = treefold.stream(np.arange(len(items)))
    return cluster.map_reduce(lambda item: fn(int(table[item])), add, items)


def accumulated(cluster, fn, items):
    def kernel(item, image):
        image += item

    return treefold.accumulate(kernel, items, shape=(np.size(fn(0)),), dtype=int, cluster=cluster)


def persisted(cluster, fn, items):
    with cluster.persist(fn, items) as values:
        return cluster.map_reduce(lambda value: value, add, values)


WAYS: dict[str, Callable[..., Any]] = {
    "loop": lambda _, fn, items: sum(map(fn, items)),
    "serial": lambda _, fn, items: treefold.serial_map_reduce(fn, add, items),
    "map_reduce": lambda cluster, fn, items: cluster.map_reduce(fn, add, items),
    "submit": lambda cluster, fn, items: cluster.submit(fn, add, items).result(),
    "checkpoint": with_checkpoint,
    "out": into_an_array,
    "stream": from_a_stream,
    "accumulate": accumulated,
    "imap": lambda cluster, fn, items: sum(cluster.imap(fn, items)),
    "persist": persisted,
}


def time_case(cluster: treefold.Cluster, case: str, ways: list[str], runs: int) -> None:
    count, nbytes = (int(float(each)) for each in case.split("x"))
    fn, items = functools.partial(np.full, nbytes // 8) if nbytes else abs, range(count)
    times: dict[str, list[float]] = {way: [] for way in ways}
    # They do not take turns, since a call is slower just after one with `checkpoint=`.
    for way, _ in itertools.product(ways, range(1 + runs * (10 if count * (nbytes + 1) < 1000 else 1))):
        began, total = time.perf_counter(), WAYS[way](cluster, fn, items)
        times[way].append(1e3 * (time.perf_counter() - began))
        assert np.all(total == sum(items))
    print(f"{case}:", "; ".join(f"{way} {spread(each[1:], 0)}" for way, each in times.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.calls", description=__doc__)
    add_layout(parser, "2x8")
    option = parser.add_argument
    option("cases", nargs="*", default=CASES.split(), help=f"values x bytes, with 0 for numbers ({CASES})")
    option("--ways", nargs="+", choices=WAYS, default=[*WAYS], help="(all)")
    option("--runs", type=positive, default=3, help="of each way, after one that is not counted (3)")
    args = parser.parse_args()
    with treefold.Cluster.local(*args.layout) as cluster:
        cluster.map_reduce(lambda _: time.sleep(0.05) or 1, add, range(4 * operator.mul(*args.layout)))
        for case in args.cases:
            time_case(cluster, case, args.ways, args.runs)


if __name__ == "__main__":
    main()
