"""Jobs of a minute with uneven shots, on real nodes: the wall time beside a central queue's, and beside the ideal.

The queue is computed. It hands each free worker the next item, and its transfers are free. Shots sleep, so one machine
can hold all the workers. Later calls repeat the shots with another model, as an inversion does.
"""

import argparse
import json
import operator
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

import treefold
from simulator.survey import draw_costs, queue_s


class Layout(NamedTuple):
    costs: str
    nodes: int = 7
    workers: int = 16
    waves: int = 110
    item_s: float = 0.5
    image_mb: int = 8
    is_dense: bool = False


LAYOUTS = {shape: Layout(shape) for shape in ("even", "mild", "heavy", "clustered", "hot")}
LAYOUTS["heavy-dense"] = Layout("heavy", 1, 32, 48, 1.5, 66, is_dense=True)  # it needs 20 GB
TOY = {"nodes": 2, "workers": 2, "waves": 10, "item_s": 0.01, "image_mb": 1}


def make_shot(costs: np.ndarray, model: np.ndarray, cells: int, width: int) -> Callable:
    def shot(i: int):
        due = time.monotonic() + costs[i]
        patch = np.full(width, model[i % len(model)], np.float32)
        value = patch if width == cells else treefold.Window(patch, (i * (cells - width) // len(costs),), (cells,))
        time.sleep(max(0, due - time.monotonic()))
        return value

    return shot


def measure(layout: Layout, seed: int, calls: int, *, gives_costs: bool) -> Iterator[dict]:
    workers, random = layout.nodes * layout.workers, np.random.default_rng(seed)
    costs = draw_costs(layout.costs, workers * layout.waves, random) * layout.item_s
    options = {"costs": costs * random.lognormal(0, 0.1, len(costs))} if gives_costs else {}
    cells = layout.image_mb * 250_000
    width = cells if layout.is_dense else cells // 25
    with treefold.Cluster.local(layout.nodes, layout.workers, "40GB") as cluster:
        cluster.map_reduce(lambda i: time.sleep(0.3) or 1, operator.add, range(4 * workers))
        for call in range(1, calls + 1):
            model = random.integers(1, 9, 1000).astype(np.float32)  # small integers add exactly, in any order
            shot, began = make_shot(costs, model, cells, width), time.monotonic()
            image = cluster.map_reduce(shot, operator.add, range(len(costs)), **options)
            wall_s, report = time.monotonic() - began, cluster.last_report
            if image.sum(dtype=float) != width * np.resize(model, len(costs)).sum(dtype=float):
                raise AssertionError("the result is wrong")
            yield {
                "call": call,
                "wall_s": wall_s,
                "queue_s": queue_s(costs, [1.0] * workers),
                "ideal_s": max(costs.sum() / workers, costs.max()),
                "reduce_s": report.phases_s["reduce"],
                "partials": np.mean([node.partials for node in report.nodes]),
                "map": str(report).splitlines()[3].strip(),
            }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.busy_cores", description=__doc__)
    parser.add_argument("shapes", nargs="+", choices=LAYOUTS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1, help="how many, from --seed on")
    parser.add_argument("--calls", type=int, default=2)
    parser.add_argument("--costs", action="store_true", help="pass costs=, with an error of 10%%")
    parser.add_argument("--toy", action="store_true", help="a size that only checks the answers")
    parser.add_argument("--save", type=Path, help="append the runs to this file of JSON lines")
    args = parser.parse_args()
    for shape in args.shapes:
        layout = LAYOUTS[shape]._replace(**TOY) if args.toy else LAYOUTS[shape]
        for seed in range(args.seed, args.seed + args.seeds):
            for row in measure(layout, seed, args.calls, gives_costs=args.costs):
                wall_s, queue, ideal = row["wall_s"], row["queue_s"], row["ideal_s"]
                print(
                    f"{shape}, seed {seed}, call {row['call']}: {wall_s:.1f} s; queue {queue:.1f}"
                    f" ({wall_s / queue - 1:+.1%}), ideal {ideal:.1f} ({wall_s / ideal - 1:+.1%});"
                    f" {row['partials']:.1f} partials a node, reduced in {row['reduce_s']:.2f} s; {row['map']}",
                    flush=True,
                )
                if args.save:
                    with args.save.open("a") as file:
                        print(json.dumps({"shape": shape, "seed": seed, "costs": args.costs, **row}), file=file)


if __name__ == "__main__":
    main()
