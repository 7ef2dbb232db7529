"""treefold on one machine, beside the serial call, multiprocessing, joblib, Dask and Ray.

Each system runs warm, in a process of its own, on a test bed of one host.
"""

from __future__ import annotations

import argparse
import statistics
import time
from collections import Counter
from pathlib import Path

import numpy as np
import psutil

from benchmarks.figures import positive, save, spread
from benchmarks.job import digest
from benchmarks.local_cases import CASES
from benchmarks.local_systems import PEERS, STARTERS, by_hand
from benchmarks.systems import fresh_site, on_ray, require_installed
from testbed import Unavailable
from testbed.driver import kept

BY_HAND = "-by-hand"
SYSTEMS = [*STARTERS, *(peer + BY_HAND for peer in PEERS)]
LIMIT_SECONDS = 120


def fingerprint(value):
    if isinstance(value, np.ndarray):
        return str(value.dtype), value.shape, digest(value)
    if isinstance(value, tuple):
        return tuple(map(fingerprint, value))
    return sorted(value.items()) if isinstance(value, Counter) else value


def start(system: str, case_name: str, workers: int, most_items: int | None) -> None:
    case, map_reduce = CASES[case_name], STARTERS[system.removesuffix(BY_HAND)](workers)
    if system.endswith(BY_HAND):
        map_reduce = by_hand(map_reduce, workers, case.in_place_op)
    items = case.make_items()[:most_items]
    kept().update(call=lambda: map_reduce(case.fn, case.op, items), calls=case.calls)


def time_run():
    seconds = []
    for _ in range(kept()["calls"]):
        started = time.perf_counter()
        result = kept()["call"]()
        seconds.append(time.perf_counter() - started)
    return statistics.median(seconds), fingerprint(result)


def measure(system: str, case: str, workers: int, runs: int, most_items: int | None):
    """(seconds, fingerprint) of each run."""
    with fresh_site(1) as site:
        if system.startswith("ray"):
            site.env["RAY_ADDRESS"] = on_ray.start_cluster(site, [workers], psutil.virtual_memory().total // 6)
        driver = site.driver()
        driver.run(start, system, case, workers, most_items)
        warm_ups = 0 if system == "serial" else 1
        return [driver.submit(time_run).result(LIMIT_SECONDS) for _ in range(warm_ups + runs)][warm_ups:]


def compare(case: str, systems: list[str], args: argparse.Namespace) -> None:
    print(f"{case}, {args.workers} workers: median ms (range)", flush=True)
    medians, expected = {}, None
    for system in dict.fromkeys(["serial", *systems]):
        labels = {"case": case, "system": system, "workers": args.workers}
        try:
            times, answers = zip(*measure(system, case, args.workers, args.runs, args.most_items), strict=True)
        except TimeoutError:
            if system in ("serial", "treefold"):
                raise
            print(f"    {system:24} no result in {LIMIT_SECONDS} s", flush=True)
            save(args.save, {**labels, "no_result_in_s": LIMIT_SECONDS})
            continue
        expected = answers[0] if system == "serial" else expected
        if any(answer != expected for answer in answers):
            raise AssertionError(f"{system} did not give the serial call's answer")
        medians[system] = statistics.median(times)
        speed = medians["serial"] / medians[system]
        print(f"    {system:24} {spread(1000 * t for t in times):34} {speed:.3g} x serial", flush=True)
        for seconds in times:
            save(args.save, {**labels, "wall_s": seconds})
    for label, suffix in (("documented", ""), ("by hand", BY_HAND)):
        rivals = [peer + suffix for peer in PEERS if peer + suffix in medians]
        if rivals and "treefold" in medians:
            best = min(rivals, key=medians.get)
            print(f"    treefold is {medians[best] / medians['treefold']:.2f} x as fast as the best {label}, {best}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.one_machine", description=__doc__)
    option = parser.add_argument
    option("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help=" ".join(CASES))
    default = "by default all for 40mb, 400mb and tiny, else treefold; the serial call always runs"
    option("--systems", nargs="+", choices=SYSTEMS, metavar="SYSTEM", help=f"{' '.join(SYSTEMS)} ({default})")
    option("--workers", type=positive, default=16, help="(16)")
    option("--runs", type=positive, default=3, help="(3)")
    option("--most-items", type=positive, help="use only the first so many of each job's items")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    args = parser.parse_args()
    plan = {case: args.systems or (SYSTEMS if CASES[case].with_peers else ["treefold"]) for case in args.cases}
    require_installed(system for systems in plan.values() for system in systems)
    for case, systems in plan.items():
        compare(case, systems, args)


if __name__ == "__main__":
    try:
        main()
    except Unavailable as reason:
        raise SystemExit(str(reason)) from None
