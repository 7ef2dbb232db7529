"""Draw docs/overhead.png from results/main_job.jsonl. Needs matplotlib."""

import json
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
NAMES = {"spark": "Spark", "dask": "Dask", "ray": "Ray", "treefold": "treefold", "mpi": "MPI, hand-tuned"}


def load_runs():
    """Multiples of the floor, by system, then nodes, then variant."""
    runs = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for row in map(json.loads, (HERE / "results/main_job.jsonl").read_text().splitlines()):
        system, variant = row["system"].split(":")
        if row.get("set") == "sizes" or (system != "treefold" and not row["skewed"]):
            runs[system][int(row["layout"].split("x")[0])][variant].append(row["times_floor"])
    return runs


def main():
    runs = load_runs()
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for system, name in NAMES.items():
        sizes = sorted(runs[system])
        best = [min(runs[system][size].values(), key=statistics.median) for size in sizes]
        medians = [statistics.median(values) for values in best]
        ranges = [(mid - min(values), max(values) - mid) for mid, values in zip(medians, best, strict=True)]
        axes.errorbar(sizes, medians, list(zip(*ranges, strict=True)), label=name, marker="o", markersize=4, capsize=3)
    axes.axhline(1, color="grey", linestyle="--", label="wire floor")
    axes.set(xscale="log", yscale="log", xlabel="simulated nodes", ylabel="overhead / wire floor (median and range)")
    for axis, ticks in ((axes.xaxis, sorted(runs["treefold"])), (axes.yaxis, [1, 1.5, 2, 3, 5, 8])):
        axis.set_ticks(ticks, list(map(str, ticks)))
    axes.minorticks_off()
    axes.legend(frameon=False)
    figure.savefig(HERE.parent / "docs/overhead.png", dpi=110)


if __name__ == "__main__":
    main()
