"""The full-size job, as a driver for a running cluster of separate machines. The key is $TREEFOLD_KEY.

Only exactly rounded float operations are used, so the digest is the same on any processor.
"""

from __future__ import annotations

import argparse
import functools
import math
import operator
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import treefold
from benchmarks.figures import floor_seconds, overhead_line, positive, report_lines, save, summarise_report
from benchmarks.job import MB, digest, make_model, model_slice, weight

DEPTH = 100
APERTURE = 16


@dataclass(frozen=True)
class Survey:
    """Shots in rows over a square image, each lighting the whole depth under its aperture."""

    shots: int
    side: int
    seconds: float

    @property
    def shape(self) -> tuple[int, int, int]:
        return self.side, self.side, DEPTH

    def windowed_shot(self, model: np.ndarray, i: int) -> treefold.Window:
        rows = math.isqrt(self.shots)
        width = min(max(APERTURE, 2 * self.side // rows + 4), self.side)  # few shots need wide apertures to cover it
        row, along = divmod(i * rows, self.shots)
        centre = (2 * row + 1) * self.side // (2 * rows), along * self.side // self.shots
        x, y = (min(max(c - width // 2, 0), self.side - width) for c in centre)
        length = width * width * DEPTH
        start = i * 2654435761 % (len(model) - length + 1)
        data = self._migrate(model[start : start + length], i).reshape(width, width, DEPTH)
        return treefold.Window(data, offset=(x, y, 0), shape=self.shape)

    def dense_shot(self, model: np.ndarray, i: int) -> np.ndarray:
        return self._migrate(model_slice(model, math.prod(self.shape), i), i).reshape(self.shape)

    def _migrate(self, velocities: np.ndarray, i: int) -> np.ndarray:
        if self.seconds:
            time.sleep(self.seconds)
        return velocities * weight(i)


class PhasePrinter:
    """A progress callback that prints a line when the phase or the number of nodes changes."""

    def __init__(self) -> None:
        self._last: tuple[object, ...] = ()

    def __call__(self, progress) -> None:
        state = progress.phase, progress.nodes, progress.nodes_lost
        if state != self._last:
            self._last = state
            counts = f"{progress.items_done} shots done, {progress.nodes} nodes, {progress.nodes_lost} lost"
            print(f"{time.time():.2f} {progress.phase} at {progress.elapsed_s:.2f} s: {counts}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.target_job", description=__doc__)
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--cluster", metavar="ADDRESS", help="HOST:PORT of a node")
    where.add_argument("--local", action="store_true", help="use this machine alone, for its digest")
    option = parser.add_argument
    option("--nodes", type=positive, help="wait for this many nodes")
    option("--mbit", type=positive, help="the links' rate, for the wire floor")
    option("--model-mb", type=positive, default=2000, help="(2000)")
    option("--image-mb", type=positive, default=400, help="(400)")
    option("--shots", type=positive, help="(1200000, or 256 with --dense)")
    option("--seconds", type=float, default=0, help="each shot's sleep (0)")
    option("--dense", action="store_true", help="each shot returns a whole image, not a window")
    option("--seed", type=positive, default=1, help="of the model; nodes keep a model that they have seen (1)")
    option("--runs", type=positive, default=1, help="each with the next seed (1)")
    option("--no-warm-up", action="store_true", help="count the start of the workers in the first run")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    option("--reports", type=Path, metavar="FOLDER", help="save each run's whole report there, as SEED.json")
    args = parser.parse_args()
    if args.cluster and not (args.nodes and args.mbit):
        parser.error("--cluster needs --nodes and --mbit")
    if args.image_mb > args.model_mb:
        parser.error("a shot reads up to an image's worth of the model, so --image-mb cannot exceed --model-mb")
    if not 0 <= args.seconds < math.inf:
        parser.error("--seconds must be zero or more")
    if args.reports and not args.reports.is_dir():
        parser.error(f"--reports: {args.reports} is not a folder")
    args.shots = args.shots or (256 if args.dense else 1_200_000)
    return args


def migrate(cluster: treefold.Cluster, survey: Survey, model: np.ndarray, dense: bool, **options) -> np.ndarray:
    shot = functools.partial(survey.dense_shot if dense else survey.windowed_shot, model)
    return cluster.map_reduce(shot, operator.add, range(survey.shots), **options)


def warm_up(cluster: treefold.Cluster) -> None:
    workers = sum(node["workers"] for node in cluster.status())
    migrate(cluster, Survey(4 * workers, APERTURE, 0.25), make_model(MB, 0), dense=True, progress=False)


def run(cluster: treefold.Cluster, args: argparse.Namespace, seed: int) -> None:
    survey = Survey(args.shots, math.isqrt(args.image_mb * MB // (4 * DEPTH)), args.seconds)
    model = make_model(args.model_mb * MB, seed)
    print(f"{time.time():.2f} call: seed {seed}, {survey.shots} shots, image {survey.shape}", flush=True)
    start = time.monotonic()
    image = migrate(cluster, survey, model, args.dense, progress=PhasePrinter())
    wall = time.monotonic() - start
    report = cluster.last_report
    if args.reports:
        report.save(args.reports / f"{seed}.json")
    if image.shape != survey.shape or not image.min() >= 1:
        raise AssertionError("the shots did not cover the image")

    row = {"seed": seed, "digest": digest(image), "wall_s": wall, **summarise_report(report)}
    row["driver_sent_mb"] = (report.driver_model_bytes_sent + report.driver_item_bytes_sent) / MB
    row["driver_received_mb"] = report.driver_partial_bytes_received / MB
    row["driver_relayed_mb"] = report.driver_bytes_relayed / MB
    print(f"digest {row['digest']}", f"wall {wall:.2f} s", *report_lines(row), sep="\n")
    print("driver: sent {driver_sent_mb:.1f} MB, received {driver_received_mb:.1f} MB,".format(**row), end=" ")
    print(f"relayed {row['driver_relayed_mb']:.1f} MB")
    for node in report.nodes:
        if node.outcome != "ok":
            print(f"{node.address} {node.outcome}: {node.note}")
    if args.cluster:
        # Only the sleep counts as math, so the shots' arithmetic is charged to the overhead.
        workers = sum(node.workers for node in report.nodes)
        row["overhead_s"] = wall - max(survey.shots / workers, 1) * survey.seconds
        row["times_floor"] = row["overhead_s"] / floor_seconds(model.nbytes, image.nbytes, args.mbit)
        print(overhead_line(row["overhead_s"], row["times_floor"]), flush=True)
    options = ("nodes", "mbit", "model_mb", "image_mb", "shots", "seconds", "dense")
    save(args.save, {**{key: getattr(args, key) for key in options}, **row})


def main() -> None:
    args = parse_arguments()
    cluster = (
        treefold.Cluster.local()
        if args.local
        else treefold.Cluster(args.cluster, min_nodes=args.nodes, connect_timeout=300)
    )
    with cluster:
        if not args.no_warm_up:
            warm_up(cluster)
        for seed in range(args.seed, args.seed + args.runs):
            run(cluster, args, seed)


if __name__ == "__main__":
    main()
