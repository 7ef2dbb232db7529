"""Where the milliseconds of the main job go. It prints one line for each call, whose steps add up to its wall time."""

from __future__ import annotations

import argparse
import json
import statistics
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from benchmarks.figures import positive
from benchmarks.job import MB, Job
from benchmarks.main_job import layout
from benchmarks.measure import Bench
from benchmarks.models import KINDS
from benchmarks.systems import Setup, fresh_site, on_treefold


class Mark(NamedTuple):
    host: str
    process: str
    began: float
    ended: float


def read_marks(log: Path) -> dict[str, list[Mark]]:
    marks = defaultdict(list)
    for name, host, process, began, ended, _ in map(str.split, log.read_text().splitlines()):
        marks[name].append(Mark(host, process, float(began), float(ended)))
    return marks


def steps(marks: dict[str, list[Mark]]) -> dict[str, float]:
    """Each ends when the last node gets there. The map's steps are those of the worker that ends last."""

    def first(name: str) -> float:
        return min(mark.began for mark in marks[name])

    def last(name: str) -> float:
        return max(mark.ended for mark in marks[name])

    def first_on_all(name: str) -> float:
        return max({mark.host: mark.began for mark in reversed(marks[name])}.values())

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
        "add": last("add"),
        "plan": first("plan"),
        "join": last("join"),
        "fill": first("stripe"),
        "round": last("stripe"),
        "return": last("call"),
    }
    extra = {"reach": first_on_all("chunk") - first("send"), "name1": first("names") - first("announce"), "admit": last("admit") - first("announce")}
    sends = sorted(m.ended for m in marks["send"])
    extra["stall"], extra["at"] = max((b - a, a - sends[0]) for a, b in pairwise(sends))
    by_host = defaultdict(list)
    for mark in marks["chunk"]:
        by_host[mark.host].append(mark.ended)
    for share in (10, 50):
        extra[f"lag{share}"] = max(ends[len(ends) * share // 100] for ends in by_host.values()) - marks["send"][len(marks["send"]) * share // 100].ended
    return {name: moments[name] - moments[before] for before, name in pairwise(moments)} | extra


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.timeline", description=__doc__)
    option = parser.add_argument
    option("--layout", type=layout, default="16x2", help="nodes x workers a node (16x2)")
    option("--mbit", type=positive, default=1000, help="each link's rate (1000)")
    option("--model-mb", type=positive, default=200, help="(200)")
    option("--result-mb", type=positive, default=40, help="(40)")
    option("--items", type=positive, default=256, help="(256)")
    option("--kind", choices=KINDS, nargs="+", default=["noise"], help="of model (noise)")
    option("--runs", type=positive, default=3, help="of each kind (3)")
    option("--x", nargs="+", default=[""])
    args = parser.parse_args()
    with fresh_site(args.layout[0] + 1, args.mbit) as site:
        log = site.scratch / "timeline"
        site.env |= {"TIMELINE": str(log), "PYTHONPATH": str(Path(__file__).parent / "hook")}
        sizes = args.model_mb * MB, args.result_mb * MB
        jobs = [Job(*sizes, args.items, 0.25, False, str(site.scratch / "maps"), kind) for kind in args.kind]
        setup = Setup(site, "add", *args.layout, jobs[0])
        switches = site.scratch / "x"
        switches.write_text("{}".ljust(400))
        site.env["TF_X"] = str(switches)
        bench = Bench(setup, on_treefold.start_nodes(setup, "12GB").driver)
        bench.warm_up()
        print("kind floors", *steps(read_marks(log)))
        for job in jobs:
            rows = defaultdict(list)
            for run in range(args.runs):
                for x in ["first=1"] * (job is jobs[0] and not run) + args.x:
                    with switches.open("r+") as file:
                        file.write(json.dumps(eval(f"dict({x})")).ljust(400))
                    log.write_text("")
                    floors = bench.run(job=job)["times_floor"]
                    if Path("/tmp/links").exists():
                        Path("/tmp/links/log" + x[:1]).write_text(log.read_text())
                    rows[x].append([floors, *steps(read_marks(log)).values()])

            for x, its in rows.items():
                medians = [f"{1e3 * statistics.median(column):.0f}" for column in zip(*its, strict=True)]
                print(job.kind[0], x, "/".join(f"{row[0]:.2f}" for row in its), *medians[1:], flush=True)


if __name__ == "__main__":
    main()
