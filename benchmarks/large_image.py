"""A large image from Windows that hardly overlap, summed on local nodes and returned to the caller."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import treefold
from benchmarks.figures import positive
from benchmarks.options import add_layout

STEP, OVERLAP, SHOTS_A_ROW = (50, 250), 10, 10


def measure(cluster: treefold.Cluster, rows: int, depth: int) -> str:
    shape, shots = (rows * STEP[0], SHOTS_A_ROW * STEP[1], depth), range(rows * SHOTS_A_ROW)
    noise = np.random.default_rng(0).integers(1, 2**18, (STEP[0] + OVERLAP, STEP[1] + OVERLAP, depth)).astype("f4")

    def patch(shot: int) -> tuple[np.ndarray, int, int]:
        y, x = shot // SHOTS_A_ROW * STEP[0], shot % SHOTS_A_ROW * STEP[1]
        return noise[: shape[0] - y, : shape[1] - x] * (shot % 7 + 1), y, x

    def migrate(shot: int) -> treefold.Window:
        data, y, x = patch(shot)
        return treefold.Window(data, (y, x, 0), shape)

    def take_out(row: int) -> None:
        for data, y, x in map(patch, shots[row * SHOTS_A_ROW :][:SHOTS_A_ROW]):
            image[y : y + data.shape[0], x : x + data.shape[1]] -= data

    began = time.perf_counter()
    image = cluster.map_reduce(migrate, treefold.add, shots)
    seconds, report = time.perf_counter() - began, cluster.last_report
    with ThreadPoolExecutor(16) as pool:  # The sums are whole numbers, so they are exact.
        for first in (0, 1):
            list(pool.map(take_out, range(first, rows, 2)))
        assert not any(pool.map(np.any, image))
    phases = {phase: round(each, 1) for phase, each in report.phases_s.items() if each >= 0.05}
    return (
        f"{image.nbytes / 1e9:.1f} GB: {seconds:.1f} s; {sum(node.spilled_bytes for node in report.nodes) / 1e9:.1f} GB"
        f" spilled; at most {max(node.peak_memory_bytes for node in report.nodes) / 1e9:.1f} GB in a node; {phases}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large_image", description=__doc__)
    add_layout(parser, "4x4")
    option = parser.add_argument
    option("--rows", type=positive, nargs="+", default=[40, 90], help="of ten shots and 0.5 GB each (40 90)")
    option("--depth", type=positive, default=1000, help="which scales all sizes (1000)")
    option("--memory", default="20GB", help="of a node (20GB)")
    args = parser.parse_args()
    for rows in args.rows:
        with treefold.Cluster.local(nodes=args.layout[0], workers=args.layout[1], memory=args.memory) as cluster:
            print(measure(cluster, rows, args.depth), flush=True)


if __name__ == "__main__":
    main()
