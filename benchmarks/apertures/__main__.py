"""The main job with real apertures: a shot reads a box of the model, and returns that box of the image.

Each run has a new model. treefold must give the serial call's bits, and MPI its values. A system's ways take turns.

plain      map_reduce on the array
stream     on treefold.stream of it
fixed      the same with rebalance=False, and so with no waves
mpi        Bcast, map, Reduce
mpi-slabs  the same, mapping while the model comes in slabs
"""

from __future__ import annotations

import argparse
import functools
import math
import operator
import statistics
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import numpy as np

import treefold
from benchmarks.apertures import on_mpi
from benchmarks.apertures.survey import KERNELS, ORDERS, THINNING, Survey
from benchmarks.broadcast import touch_free_memory
from benchmarks.figures import floor_seconds, positive, save, spread, summarise_report
from benchmarks.job import MB
from benchmarks.measure import Row
from benchmarks.models import KINDS, make_model
from benchmarks.options import add_test_bed
from benchmarks.systems import Site, fresh_site, require_installed, set_runner
from benchmarks.systems.on_mpi import mpirun
from testbed.cluster import BedCluster
from testbed.driver import Driver, kept

OURS, MPIS = ("plain", "stream", "fixed"), ("mpi", "mpi-slabs")


def connect(cluster: treefold.Cluster) -> None:
    def run(survey: Survey, model: np.ndarray, way: str) -> np.ndarray:
        fn = functools.partial(survey.migrate, model if way == "plain" else treefold.stream(model))
        image = cluster.map_reduce(fn, operator.add, range(survey.shots), rebalance=way != "fixed")
        kept()["report"] = summarise_report(cluster.last_report)
        return image

    set_runner(run)


def time_call(survey: Survey, kind: str, model_bytes: int, way: str) -> Row:
    if "model" not in kept():
        kept()["model"] = make_model(kind, model_bytes, 0)
    model = kept()["model"]
    model.ravel().view(np.uint32)[:: 1 << 9] += 1  # so that no block is cached, and a stale page shows in the image
    began = time.monotonic()
    image = kept()["run"](survey, model, way)
    wall_s = time.monotonic() - began
    migrate = functools.partial(replace(survey, seconds=0).migrate, model)
    right = treefold.serial_map_reduce(migrate, operator.add, range(survey.shots))
    if not (image.tobytes() == right.tobytes() if way in OURS else abs(image - right).max() < 1e-4 * right.max()):
        raise AssertionError(f"the image of {way} differs from the serial call's")
    return {"wall_s": wall_s, **kept().pop("report", {})}


def start_treefold(site: Site, args: argparse.Namespace) -> Driver:
    workers = args.layout[1]
    nodes = BedCluster(site.bed, site.scratch, workers=workers, memory=f"{4 * args.model_mb + 400 * workers}MB")
    nodes.run(connect)
    return nodes.driver


def start_mpi(site: Site, args: argparse.Namespace) -> Driver:
    return mpirun(site, *args.layout, on_mpi.__name__, (args.model_mb + 1) * MB)  # a model has whole slices


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.apertures", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_test_bed(parser, "16x2")
    option = parser.add_argument
    option("--ways", nargs="+", choices=OURS + MPIS, default=["plain", "stream"])
    option("--kernel", choices=KERNELS, default="box", help="what a shot reads (box)")
    option("--order", choices=ORDERS, default="along", help="of the lines, on the model's slowest axis (along)")
    option("--kind", choices=KINDS, default="noise", help="of model (noise)")
    option("--model-mb", type=positive, default=200, help="(200)")
    option("--shots", type=positive, default=256, help="(256)")
    option("--seconds", type=float, default=0.25, help="a shot's time (0.25)")
    option("--aperture", type=float, default=0.2, help="of each side, so 0.2 is 4%% of the model (0.2)")
    option("--busy", action="store_true", help="shots use the processor, and do not sleep")
    option("--dense", action="store_true", help="shots return whole images, and not Windows")
    option("--runs", type=positive, default=3, help="after one that is not counted (3)")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    args = parser.parse_args()
    if args.shots < 4:
        parser.error("a grid needs four shots")
    return args


def main() -> None:
    args = parse_arguments()
    require_installed(args.ways)
    (nodes, workers), model_bytes = args.layout, args.model_mb * MB
    survey = Survey(args.shots, args.aperture, args.seconds, args.kernel, args.order, args.busy, args.dense)
    math_s = math.ceil(args.shots / nodes / workers) * args.seconds
    floor_s = floor_seconds(model_bytes, model_bytes // THINNING, args.mbit)
    rows: dict[str, list[Row]] = defaultdict(list)
    for start, own in ((start_mpi, MPIS), (start_treefold, OURS)):
        if not (ways := [way for way in args.ways if way in own]):
            continue
        with fresh_site(nodes + 1, args.mbit) as site:
            driver = start(site, args)
            for way in ways * (1 + args.runs):
                touch_free_memory(nodes * model_bytes)
                before = site.bed.bytes(0)[1]
                row = driver.run(time_call, survey, args.kind, model_bytes, way)
                row |= {"floors": (row["wall_s"] - math_s) / floor_s, "sent_mb": (site.bed.bytes(0)[1] - before) / MB}
                save(args.save, {**vars(args), "save": None, "way": way, "run": len(rows[way]), **row})
                rows[way].append(row)
    print(
        f"{nodes}x{workers}, {args.kernel} of {args.aperture}, {args.order}: math {math_s:.2f} s, floor {floor_s:.2f} s"
    )
    for way, (_, *runs) in rows.items():
        sent_mb = statistics.median(row["sent_mb"] for row in runs)
        print(f"{way:10} {spread(row['floors'] for row in runs)} floors; the caller sent {sent_mb:.0f} MB")


if __name__ == "__main__":
    main()
