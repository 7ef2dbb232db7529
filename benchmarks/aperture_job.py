"""The full-size job with wide apertures, plain, with a stream or with a checkpoint, as a driver for a running cluster.

Shots sleep, so a small machine can run `treefold node --workers 32`. The key is $TREEFOLD_KEY.
The image's cells are small whole numbers, and are checked exactly. The misfit must have the tree's bits.
"""

from __future__ import annotations

import argparse
import functools
import json
import math
import tempfile
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

import treefold
from benchmarks.figures import floor_seconds, overhead_line, positive, report_lines, save, summarise_report
from benchmarks.job import MB
from benchmarks.models import DEPTH, KINDS, make_model
from benchmarks.scale_driver import sleep_of
from benchmarks.stalls import stalls
from benchmarks.target_job import PhasePrinter

LAYERS = 5  # a shot images one of them, so the image is a fifth of the model
THICKNESS = DEPTH // LAYERS
COSTLY_FACTOR = 10
WAYS = ("plain", "stream", "checkpoint")


@dataclass(frozen=True)
class Survey:
    """Shots in lines. Its methods take one shot or an array of them."""

    shots: int
    widest: float
    seconds: np.ndarray

    def box(self, shape: tuple[int, ...], shot: Any) -> list[tuple[Any, Any]]:
        lines = math.isqrt(self.shots)
        line, along = divmod(shot * lines, self.shots)
        aperture = self.widest * (0.25 + 0.75 * (shot * 7919 % 101) / 100)
        bounds = []
        for place, size in zip(((line + 0.5) / lines, along / self.shots), shape, strict=False):
            width = np.int64(aperture * size) + 1
            start = np.int64(place * (size - width + 1))
            bounds.append((start, start + width))
        return bounds

    def cost_s(self, shot: Any) -> Any:
        return sleep_of(shot, self.seconds, COSTLY_FACTOR, self.shots)

    def migrate(self, model: Any, shot: int) -> tuple[float, treefold.Window]:
        (x, x_end), (y, y_end) = self.box(model.shape, shot)
        velocity = model[x:x_end, y:y_end]
        until = time.monotonic() + self.cost_s(shot)  # after the read, so no wait for the model hides in the shot
        patch = cells(velocity, shot % LAYERS)
        time.sleep(max(until - time.monotonic(), 0))
        return 1 / (shot + 1), treefold.Window(patch, (int(x), int(y), 0), (*model.shape[:2], THICKNESS))

    def right_image(self, model: np.ndarray) -> np.ndarray:
        image = np.zeros((*model.shape[:2], THICKNESS), np.float32)
        for layer in range(LAYERS):
            (x, x_end), (y, y_end) = self.box(model.shape, np.arange(layer, self.shots, LAYERS))
            steps = np.zeros((model.shape[0] + 1, model.shape[1] + 1), np.int32)
            for corner, sign in (((x, y), 1), ((x_end, y), -1), ((x, y_end), -1), ((x_end, y_end), 1)):
                np.add.at(steps, corner, sign)
            image += cells(model, layer) * steps.cumsum(0).cumsum(1)[:-1, :-1, None].astype(np.float32)
        return image


def cells(velocity: np.ndarray, layer: int) -> np.ndarray:
    bits = velocity[:, :, layer * THICKNESS : (layer + 1) * THICKNESS].view(np.int32)
    return np.bitwise_and(bits, 7, out=np.empty(bits.shape, np.float32), casting="unsafe")


def right_misfit(shots: int) -> float:
    level = 1 / np.arange(1, shots + 1)
    while len(level) > 1:
        level = np.append(level[:-1:2] + level[1::2], level[len(level) // 2 * 2 :])
    return level[0]


def small_call_s(cluster: treefold.Cluster) -> float:
    began = time.monotonic()
    if cluster.map_reduce(abs, treefold.add, [-1], progress=False) != 1:
        raise AssertionError("the answer of a small call is wrong")
    return time.monotonic() - began


def run(cluster: treefold.Cluster, args: argparse.Namespace, way: str, seed: int) -> None:
    seconds = np.random.default_rng(0).lognormal(0, 0.2, 10_007)
    survey = Survey(args.shots, args.aperture, seconds * args.seconds / seconds.mean())
    model = make_model(args.model, args.model_mb * MB, seed)
    fn = functools.partial(survey.migrate, treefold.stream(model) if way == "stream" else model)
    workers = sum(node.get("workers", 0) for node in cluster.status())
    print(f"{time.time():.2f} call: {way}, {workers} workers", flush=True)
    with tempfile.TemporaryDirectory() as folder, stalls(cluster) as stalls_s:
        options = {"progress": PhasePrinter(), "checkpoint": folder if way == "checkpoint" else None}
        called_at, began, used_s = time.time(), time.monotonic(), time.process_time()
        misfit, image = cluster.map_reduce(fn, treefold.add, range(args.shots), **options)
        wall_s, report = time.monotonic() - began, cluster.last_report
        used_s = time.process_time() - used_s
    if misfit != right_misfit(args.shots) or not np.array_equal(image, survey.right_image(model)):
        raise AssertionError(f"the answer of {way} is wrong")

    costs_s = survey.cost_s(np.arange(args.shots))
    ideal_s = max(costs_s.sum() / workers, costs_s.max())
    floors = (wall_s - ideal_s) / floor_seconds(model.nbytes, image.nbytes, args.mbit)
    row = {"way": way, "workers": workers, "wall_s": wall_s, "ideal_s": ideal_s, "floors": floors}
    row |= summarise_report(report) | {"received_mb": report.driver_partial_bytes_received / MB}
    row |= {"called_at": called_at, "driver_cores": used_s / wall_s, "longest_stall_s": max(stalls_s)}
    if args.reports:
        requests_s = {
            "A shot": report.item_costs,
            "A shot, beyond its sleep": report.item_costs - costs_s,
            "A call of one item, after the job": [small_call_s(cluster) for _ in range(args.small_calls)],
        }
        row["requests_s"] = {name: [*np.percentile(each, [50, 99, 100])] for name, each in requests_s.items()}
        whole = row | {"report": asdict(replace(report, item_costs=()))}
        (args.reports / f"{seed}-{way}.json").write_text(json.dumps(whole))
    print(
        *report_lines(row),
        f"the answer is right; ideal {ideal_s:.1f} s, received {row['received_mb']:.0f} MB",
        f"the call took {wall_s:.1f} s; the caller used {used_s / wall_s:.2f} cores, and stalled {max(stalls_s):.2f} s",
        sep="\n",
    )
    print(overhead_line(wall_s - ideal_s, floors), flush=True)
    save(args.save, {**vars(args), "save": None, "reports": None, "cluster": None, "seed": seed, **row})


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.aperture_job", description=__doc__)
    option = parser.add_argument
    option("cluster", metavar="HOST:PORT")
    option("nodes", type=positive, help="wait for this many")
    option("--ways", nargs="+", choices=WAYS, default=["plain", "stream"], help="a call for each")
    option("--mbit", type=positive, default=500, help="the links' rate, for the wire floor (500)")
    option("--model", choices=KINDS, default="smooth", help="(smooth)")
    option("--model-mb", type=positive, default=2000, help="(2000)")
    option("--shots", type=positive, default=1_200_000, help="(1200000)")
    option("--seconds", type=float, default=0.6, help="an ordinary shot's mean; a twentieth take ten times that (0.6)")
    option("--aperture", type=float, default=0.2, help="the widest, of each side; the narrowest has a quarter (0.2)")
    option("--seed", type=positive, default=1, help="of the first model; nodes keep a model that they have seen (1)")
    option("--save", type=Path, help="append each run to this file, as a line of JSON")
    option("--reports", type=Path, metavar="FOLDER", help="save each run there, for benchmarks.breakdown")
    option("--small-calls", type=positive, default=200, help="to time after each run, with --reports (200)")
    args = parser.parse_args()
    with treefold.Cluster(args.cluster, min_nodes=args.nodes, connect_timeout=300) as cluster:
        workers = sum(node.get("workers", 0) for node in cluster.status())
        warm_up = functools.partial(Survey(4 * workers, 0.2, np.full(1, 0.1)).migrate, make_model("noise", MB, 0))
        cluster.map_reduce(lambda shot: warm_up(shot)[0], treefold.add, range(4 * workers), progress=False)
        for seed, way in enumerate(args.ways, args.seed):
            run(cluster, args, way, seed)


if __name__ == "__main__":
    main()
