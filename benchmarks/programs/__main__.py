"""Small real programs on one machine: treefold, multiprocessing, joblib, Dask and Ray, beside `serial_map_reduce`.

Each system runs warm, in a process of its own, on a test bed of one host. Every answer must be the serial call's.
"""

from __future__ import annotations

import argparse
import importlib
import statistics
import time
from pathlib import Path

import numpy as np
import psutil

import treefold
from benchmarks.figures import positive, save
from benchmarks.programs.peers import PEERS, STARTERS
from benchmarks.same import same
from benchmarks.systems import fresh_site, on_ray, require_installed
from testbed import Unavailable
from testbed.driver import kept

PROGRAMS = ["vocabulary", "minimizers", "stiffness", "showers", "sessions", "duplicates", "sky", "pulses"]
PROGRAMS += ["visitors", "centrality", "orbits"]
LIMIT_SECONDS = 120


def start(system: str, workers: int) -> None:
    kept()["map_reduce"] = treefold.serial_map_reduce if system == "serial" else STARTERS[system](workers)


def time_runs(program: str, runs: int, most_items: int | None):
    """The seconds and the answer of each."""
    (fn, op, items), outcomes = importlib.import_module(f"benchmarks.programs.{program}").job(), []
    items = items[:most_items]
    for _ in range(runs):
        began = time.perf_counter()
        answer = kept()["map_reduce"](fn, op, items)
        answer = np.asarray(answer) if isinstance(answer, treefold.Window) else answer
        outcomes.append((time.perf_counter() - began, answer))
    return outcomes


def measure(system: str, args: argparse.Namespace, expected: dict[str, object]) -> dict[str, float]:
    """Each program's median. The serial call fills in `expected`."""
    medians = {}
    warm_ups, runs = (0, 1) if system == "serial" else (1, args.runs)
    with fresh_site(1) as site:
        if system == "ray":
            site.env["RAY_ADDRESS"] = on_ray.start_cluster(site, [args.workers], psutil.virtual_memory().total // 32)
        driver = site.driver()
        driver.run(start, system, args.workers)
        for program in args.programs:
            outcomes = driver.submit(time_runs, program, warm_ups + runs, args.most_items).result(LIMIT_SECONDS)
            times, answers = zip(*outcomes, strict=True)
            if not all(same(expected.setdefault(program, answer), answer) for answer in answers):
                raise AssertionError(f"{program}: {system} did not give the serial call's answer")
            for run, seconds in enumerate(times):
                labels = {"program": program, "system": system, "workers": args.workers, "is_warm_up": run < warm_ups}
                save(args.save, {**labels, "wall_s": seconds})
            medians[program] = statistics.median(times[warm_ups:])
    return medians


def print_row(name: str, cells) -> None:
    print(f"{name:24}" + "".join(f"{cell:>12}" for cell in cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.programs", description=__doc__)
    option = parser.add_argument
    option("--programs", nargs="+", choices=PROGRAMS, default=PROGRAMS, metavar="PROGRAM", help=" ".join(PROGRAMS))
    option("--systems", nargs="+", choices=STARTERS, default=list(STARTERS), help="the serial call always runs")
    option("--workers", type=positive, default=16, help="(16)")
    option("--runs", type=positive, default=3, help="after one that is not counted (3)")
    option("--most-items", type=positive, help="use only the first so many of each job's items")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    args = parser.parse_args()
    require_installed(args.systems)
    expected, medians = {}, {}
    print_row("median s", args.programs)
    for system in ("serial", *args.systems):
        medians[system] = measure(system, args, expected)
        print_row(system, (f"{seconds:.2f}" for seconds in medians[system].values()))
    if ours := medians.get("treefold"):
        for name, rivals in (("serial", ["serial"]), ("best peer", PEERS.keys() & medians.keys())):
            if rivals:
                speeds = (min(medians[rival][program] for rival in rivals) / ours[program] for program in ours)
                print_row(f"treefold x {name}", (f"{speed:.2f}" for speed in speeds))


if __name__ == "__main__":
    try:
        main()
    except Unavailable as reason:
        raise SystemExit(str(reason)) from None
