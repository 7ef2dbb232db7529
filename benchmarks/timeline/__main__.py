"""Where the milliseconds of the main job go. It prints one line for each call, whose steps add up to its wall time."""

from __future__ import annotations

import argparse
from collections import defaultdict
from itertools import pairwise
from math import nan
from pathlib import Path
from typing import NamedTuple

from benchmarks.figures import positive
from benchmarks.job import MB, Job
from benchmarks.measure import Bench
from benchmarks.models import KINDS
from benchmarks.options import add_main_job
from benchmarks.systems import Setup, fresh_site, on_treefold


class Mark(NamedTuple):
    host: str
    process: str
    began: float
    ended: float


def read_marks(log: Path) -> dict[str, list[Mark]]:
    marks = defaultdict(list)
    for name, host, process, began, ended in map(str.split, log.read_text().splitlines()):
        marks[name].append(Mark(host, process, float(began), float(ended)))
    return marks


def steps(marks: dict[str, list[Mark]]) -> dict[str, float]:
    """Each ends when the last node gets there. The map's steps are those of the worker that ends last."""

    def first(name: str) -> float:
        return min((mark.began for mark in marks[name]), default=nan)

    def last(name: str) -> float:
        return max((mark.ended for mark in marks[name]), default=nan)

    worker = max(marks["fn"], key=lambda mark: mark.ended)[:2]
    items = [mark for mark in marks["fn"] if mark[:2] == worker]
    moments = {
        "": first("call"),
        "pack": first("announce"),
        "ask": first("send"),
        "send": last("send"),
        "drain": last("chunk"),
        "hash": last("ready"),
        "load": items[0].began,
        "fn": items[0].began + sum(mark.ended - mark.began for mark in items),
        "gaps": items[-1].ended,
        "store": last("ended"),
        "add": last("add" if marks["add"] else "ended"),
        "plan": first("plan"),
        "join": last("join"),
        "fill": first("stripe"),
        "round": last("stripe"),
        "return": last("call"),
    }
    return {name: moments[name] - moments[before] for before, name in pairwise(moments)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.timeline", description=__doc__)
    add_main_job(parser)
    option = parser.add_argument
    option("--kind", choices=KINDS, nargs="+", default=["noise"], help="of model (noise)")
    option("--runs", type=positive, default=3, help="of each kind (3)")
    option("--cold", action="store_true", help="no warm-up, so that the first call is a cluster's first")
    args = parser.parse_args()
    with fresh_site(args.layout[0] + 1, args.mbit) as site:
        log = site.scratch / "timeline"
        site.env |= {"TIMELINE": str(log), "PYTHONPATH": str(Path(__file__).parent / "hook")}
        sizes = args.model_mb * MB, args.result_mb * MB
        jobs = [Job(*sizes, args.items, args.seconds, False, str(site.scratch / "maps"), kind) for kind in args.kind]
        setup = Setup(site, "add", *args.layout, jobs[0])
        bench = Bench(setup, on_treefold.start_nodes(setup, None).driver)
        if not args.cold:
            bench.warm_up()
        for job in jobs:
            for run in range(args.runs):
                log.write_text("")
                floors = bench.run(job=job)["times_floor"]
                took = steps(read_marks(log))
                if job is jobs[0] and not run:
                    print(*(f"{name:>6}" for name in ("kind", "floors", *took)))
                cells = (f"{1e3 * seconds:6.0f}" for seconds in took.values())
                print(f"{job.kind:>6.6} {floors:6.2f}", *cells, flush=True)


if __name__ == "__main__":
    main()
