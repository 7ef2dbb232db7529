"""Draw docs/overhead.png from results/main_job.jsonl. Needs matplotlib."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
NAMES = {"spark": "Spark", "dask": "Dask", "ray": "Ray", "treefold": "treefold", "mpi": "hand-tuned MPI"}


def load_runs():
    """The main job's multiples of the floor, by system and kind of model, at the last commit that ran each."""
    runs = defaultdict(lambda: defaultdict(list))
    for row in map(json.loads, (HERE / "results/main_job.jsonl").read_text().splitlines()):
        if (row["layout"], row["model"]) == ("16x2", "new"):
            runs[NAMES[row["system"].split(":")[0]], row["kind"]][row["commit"]].append(row["times_floor"])
    return {case: list(by_commit.values())[-1] for case, by_commit in runs.items()}


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.plot", description=__doc__)
    parser.add_argument("--out", type=Path, default=HERE.parent / "docs/overhead.png")
    out = parser.parse_args().out
    figure, axes = plt.subplots(figsize=(7, 3.2), layout="constrained")
    for (name, kind), values in sorted(load_runs().items(), key=lambda run: -statistics.median(run[1])):
        median = statistics.median(values)
        extent = [[median - min(values)], [max(values) - median]]
        color = "tab:blue" if name == "treefold" else "silver"
        bar = axes.barh(f"{name}, {kind} model", median, xerr=extent, color=color)
        axes.bar_label(bar, fmt="%.2f", padding=4)
    axes.axvline(1, color="grey", linestyle=":", zorder=0)
    axes.margins(x=0.1)
    axes.set(xlabel="overhead / wire floor on 16 nodes (median and range)")
    figure.savefig(out, dpi=110)


if __name__ == "__main__":
    main()
