"""Each public call on kinds of input that the other benchmarks leave out, beside `functools.reduce`.

Every case runs in a fresh process on as many cores as there are workers. Every answer is checked.
"""

from __future__ import annotations

import argparse
import functools
import itertools
import multiprocessing
import operator
import os
import statistics
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import psutil
import scipy.sparse

import treefold
from benchmarks.figures import positive, save
from benchmarks.same import same

MILLION = 1_000_000


class Case(NamedTuple):
    fn: Callable[[Any], Any]
    items: Iterable[Any] | Callable[[], Iterable[Any]]  # a generator must be made again for each call
    op: Callable[[Any, Any], Any] = operator.add
    plain_op: Callable[[Any, Any], Any] | None = None  # for `functools.reduce`, where `op` would make it quadratic


@dataclass
class Moments:
    count: int
    total: float
    histogram: np.ndarray


class Shot:
    def __init__(self, x):
        self.x = x


def read_headers():
    for i in range(300_000):
        yield {"x": i, "tags": [i]}


def numbered_dicts():
    headers = [{"x": i, "y": "a"} for i in range(MILLION)]
    return Case(lambda pair: pair[1]["x"], lambda: enumerate(headers))


def spin(steps):
    return sum(range(steps))


def captured_arrays():
    arrays = [np.full(37_500, float(i)) for i in range(2000)]
    return Case(lambda i: arrays[i % 2000].sum(), range(20_000))


def captured_dict():
    table = {f"key{i}": i for i in range(MILLION)}
    return Case(lambda i: table[f"key{i}"], range(MILLION))


def captured_list():
    table = [(i, float(i)) for i in range(MILLION)]
    return Case(lambda i: table[i][1], range(MILLION))


def sparse_entries(i):
    rows, columns = np.random.default_rng(i).integers(0, 5000, (2, 200))
    return scipy.sparse.csr_array((np.ones(200), (rows, columns)), (5000, 5000))


def windows(count, place):
    return Case(
        lambda i: treefold.Window(np.ones((16, 16)), place(i), (2048, 2048)), range(count), plain_op=operator.iadd
    )


CASES: dict[str, Callable[[], Case]] = {
    "eight-items": lambda: Case(abs, range(8)),
    "range": lambda: Case(abs, range(12 * MILLION)),
    "ints": lambda: Case(abs, list(range(3 * MILLION))),
    "dicts": lambda: Case(operator.itemgetter("x"), [{"x": i, "y": "a"} for i in range(3 * MILLION)]),
    "strings": lambda: Case(len, [f"line {i}" for i in range(3 * MILLION)]),
    "generator": lambda: Case(sum, lambda: ([i, 1] for i in range(MILLION))),
    "yielded-dicts": lambda: Case(operator.itemgetter("x"), read_headers),
    "numbered-dicts": numbered_dicts,
    "object-items": lambda: Case(operator.attrgetter("x"), [*map(Shot, range(500_000))]),
    "rows": lambda: Case(np.ndarray.sum, np.ones((MILLION, 32))),
    "tiny-arrays": lambda: Case(np.ndarray.sum, [np.ones(4) for _ in range(MILLION)]),
    "row-views": lambda: Case(np.ndarray.sum, list(np.ones((300_000, 32)))),
    "dataclass-items": lambda: Case(lambda m: m.count, [Moments(i, 0.5, None) for i in range(MILLION)]),
    "captured-arrays": captured_arrays,
    "captured-dict": captured_dict,
    "captured-list": captured_list,
    "list-result": lambda: Case(lambda i: [i], range(2 * MILLION), plain_op=operator.iadd),
    "records-result": lambda: Case(lambda i: [{"i": i, "tags": [i]}], range(300_000), plain_op=operator.iadd),
    "arrays-result": lambda: Case(lambda i: [np.full(4, i)], range(200_000), plain_op=operator.iadd),
    "string-result": lambda: Case(str, range(100_000)),
    "set-result": lambda: Case(lambda i: {i}, range(MILLION), operator.or_, operator.ior),
    "counter-result": lambda: Case(lambda i: Counter({i: 1, -1: 1}), range(200_000), plain_op=updated),
    "frame-result": lambda: Case(
        lambda i: pd.DataFrame({"i": np.full(100, i), "x": 0.5}), range(2000), lambda a, b: pd.concat([a, b])
    ),
    "sparse-result": lambda: Case(sparse_entries, range(2000)),
    "small-array-result": lambda: Case(lambda i: np.full(8, i), range(MILLION)),
    "dataclass-result": lambda: Case(lambda i: Moments(1, i / 2, np.full(8, i)), range(200_000), treefold.add),
    "dict-of-arrays": lambda: Case(lambda i: {k: np.full(64, i) for k in range(1000)}, range(500), treefold.add),
    "scattered-windows": lambda: windows(50_000, lambda i: (i * 7919 % 2032, i * 104_729 % 2029)),
    "in-line-windows": lambda: windows(50_000, lambda i: (i // 2000 * 16, i % 2000)),
    "uneven-sizes": lambda: Case(len, [bytes(20 * MILLION if i % 50_000 == 7 else 20) for i in range(500_000)]),
    "one-huge-string": lambda: Case(len, ["x" * (50 * MILLION if i == 7 else 20) for i in range(500_000)]),
    "large-neighbours": lambda: Case(len, ["x" * (MILLION + i if 900 < i < 910 else 20) for i in range(500_000)]),
    "costly-tail": lambda: Case(lambda i: spin(400_000 if i >= 99_700 else 1), range(100_000)),
    "costly-middle": lambda: Case(lambda i: spin(400_000 if 50_000 <= i < 50_300 else 1), range(100_000)),
}
CALLS = ["reduce", "serial", "embedded", "cluster", "submit"]


def updated(total, more):
    total.update(more)
    return total


def cpu_seconds() -> float:
    """Of this process, its nodes and their workers."""
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


def plain_reduce(case: Case, fn, op, items):
    return functools.reduce(case.plain_op or op, map(fn, items))


def first_items(case: Case, most: int | None) -> Iterable[Any]:
    if callable(case.items):
        return itertools.islice(case.items(), most) if most else case.items()
    return case.items[:most] if most else case.items


def run_case(name: str, args: argparse.Namespace) -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.workers])
    case, answers, cells = CASES[name](), [], []
    with treefold.Cluster.local(nodes=2, workers=max(args.workers // 2, 1)) as cluster:
        calls = {
            "reduce": functools.partial(plain_reduce, case),
            "serial": treefold.serial_map_reduce,
            "embedded": treefold.map_reduce,
            "cluster": cluster.map_reduce,
            "submit": lambda *arguments: cluster.submit(*arguments).result(),
        }
        for call in args.calls:
            if call in ("embedded", "cluster", "submit") and not args.cold:
                calls[call](lambda i: time.sleep(0.02) or 1, operator.add, range(4 * args.workers))
            walls, cpus = [], []
            for _ in range(args.runs):
                items = first_items(case, args.most_items)
                cpu, began = cpu_seconds(), time.perf_counter()
                answer = calls[call](case.fn, case.op, items)
                walls.append(time.perf_counter() - began)
                cpus.append(cpu_seconds() - cpu)
                answers = answers or [answer]
                if not same(answers[0], answer):
                    raise AssertionError(f"{name}: {call} did not give the answer of {args.calls[0]}")
                save(args.save, {"case": name, "call": call, "wall_s": walls[-1], "cpu_s": cpus[-1]})
            cells.append(f"{statistics.median(walls):.3f} ({statistics.median(cpus):.2f})")
    print_row(name, cells)


def print_row(name: str, cells: list[str]) -> None:
    print(f"{name:20}" + "".join(f"{cell:>17}" for cell in cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.untuned", description=__doc__)
    option = parser.add_argument
    option("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help=" ".join(CASES))
    option("--calls", nargs="+", choices=CALLS, default=CALLS, help="`cluster` and `submit` use two local nodes")
    option("--cold", action="store_true", help="time a fresh process's first call, which starts the workers")
    option("--workers", type=positive, default=8, help="(8)")
    option("--runs", type=positive, default=1, help="(1)")
    option("--most-items", type=positive, help="use only the first so many of each job's items")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    args = parser.parse_args()
    print_row("wall s (CPU s)", args.calls)
    for name in args.cases:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as fresh_process:
            fresh_process.submit(run_case, name, args).result()


if __name__ == "__main__":
    main()
