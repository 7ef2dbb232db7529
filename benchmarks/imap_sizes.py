"""`imap` on local nodes, summed by the caller, beside `map_reduce` and a plain loop. `fn` only fills an array."""

import argparse
import functools
import operator
import time

import numpy as np

import treefold
from benchmarks.figures import positive, spread
from benchmarks.main_job import layout

CASES = "16x0 1e6x0 400x8e6 1e4x8e4 3000x1e6 30x1e8"


def value(nbytes: int, item: int) -> np.ndarray | int:
    return np.full(nbytes // 8, item) if nbytes else item


def time_case(cluster: treefold.Cluster, case: str, runs: int) -> None:
    count, nbytes = (int(float(each)) for each in case.split("x"))
    fn, items = functools.partial(value, nbytes) if nbytes else abs, range(count)
    ways = {
        "loop": lambda: sum(map(fn, items)),
        "map_reduce": lambda: cluster.map_reduce(fn, operator.add, items),
        "imap": lambda: sum(cluster.imap(fn, items)),
    }
    times: dict[str, list[float]] = {way: [] for way in ways}
    for way in [*ways] * (1 + runs * (10 if count * (nbytes + 1) < 1000 else 1)):
        began, total = time.perf_counter(), ways[way]()
        times[way].append(1e3 * (time.perf_counter() - began))
        assert np.all(total == sum(items))
    print(f"{case}, ms:", "; ".join(f"{way} {spread(each[1:])}" for way, each in times.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.imap_sizes", description=__doc__)
    option = parser.add_argument
    option("cases", nargs="*", default=CASES.split(), help=f"values x bytes, with 0 for numbers ({CASES})")
    option("--layout", type=layout, default="2x8", help="nodes x workers a node (2x8)")
    option("--runs", type=positive, default=3, help="of each way, after one that is not counted (3)")
    args = parser.parse_args()
    with treefold.Cluster.local(*args.layout) as cluster:
        cluster.map_reduce(lambda _: time.sleep(0.05) or 1, operator.add, range(4 * operator.mul(*args.layout)))
        for case in args.cases:
            time_case(cluster, case, args.runs)


if __name__ == "__main__":
    main()
