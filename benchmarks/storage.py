"""Forty angle gathers, summed from Windows into a Zarr array on a disk that all nodes share. It needs zarr.

A shot's patch is noise, so nothing shrinks on the wire or on the disk. Every run has a new caller, whose peak memory is
its own. The array is written under $TMPDIR, where the nodes also keep the sums that outgrow their memory.
"""

import argparse
import operator
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import zarr

import treefold
from benchmarks.figures import positive, save, spread
from benchmarks.options import add_test_bed
from benchmarks.systems import fresh_site
from testbed.cluster import BedCluster, connection

ANGLES, WIDTH, DEPTH = 40, 851, 176
LINE_BYTES = 4 * ANGLES * WIDTH * DEPTH
PATCH = (ANGLES, 5, 200, DEPTH)
TILE_LINES, PROBES_A_LINE = 4, 200
DISK_TIMES = 3.5  # of the result, at most: the array, and the nodes' sums
Shot = tuple[int, int]
NOISE = np.random.default_rng(0).standard_normal(PATCH, np.float32)


def strength(shot: Shot) -> np.float32:
    return np.float32(1 + np.sin(shot[0] + 0.37 * shot[1]) / 2)


@dataclass(frozen=True)
class Survey:
    lines: int
    shot_s: float

    @property
    def shape(self) -> tuple[int, ...]:
        return ANGLES, self.lines, WIDTH, DEPTH

    @property
    def shots(self) -> list[Shot]:
        """The first line and column of each one's patch."""
        return [(line - 2, column) for line in range(0, self.lines, 2) for column in range(0, WIDTH - 199, 93)]

    def patch(self, shot: Shot, low: int, high: int) -> tuple[np.ndarray, int]:
        """Its part in those lines, and the first of them. It sleeps for the rest of that part's time."""
        began, line = time.perf_counter(), shot[0]
        first, stop = max(line, low), min(line + PATCH[1], high, self.lines)
        patch = NOISE[:, first - line : stop - line] * strength(shot)
        time.sleep(max(began + self.shot_s * (stop - first) / PATCH[1] - time.perf_counter(), 0))
        return patch, first

    def migrate(self, shot: Shot) -> treefold.Window:
        patch, line = self.patch(shot, 0, self.lines)
        return treefold.Window(patch, (0, line, shot[1], 0), self.shape)

    def check(self, path: Path, *, has_tree_bits: bool) -> None:
        """At cells that are scattered over every line."""
        random = np.random.default_rng(1)
        cells = np.array([random.integers(size, size=PROBES_A_LINE * self.lines) for size in self.shape])
        cells = cells[:, cells[1].argsort()]

        def at_the_cells(shot: Shot) -> treefold.Window:
            first, stop = cells[1].searchsorted([shot[0], shot[0] + PATCH[1]])
            near = cells[:, first:stop] - np.array([0, *shot, 0])[:, None]
            values, inside = np.zeros(stop - first, np.float32), (near[2] >= 0) & (near[2] < PATCH[2])
            values[inside] = NOISE[tuple(near[:, inside])] * strength(shot)
            return treefold.Window(values, (first,), cells.shape[1:])

        right = treefold.serial_map_reduce(at_the_cells, operator.add, self.shots)
        stored = zarr.open_array(path, mode="r").vindex[tuple(cells)]
        assert stored.tobytes() == right.tobytes() if has_tree_bits else np.allclose(stored, right, atol=1e-4)


def by_out(cluster: treefold.Cluster, survey: Survey, gathers: Any) -> None:
    cluster.map_reduce(survey.migrate, operator.add, survey.shots, out=gathers)


def through_the_caller(cluster: treefold.Cluster, survey: Survey, gathers: Any) -> None:
    gathers[...] = cluster.map_reduce(survey.migrate, operator.add, survey.shots)


def tiled_by_hand(cluster: treefold.Cluster, survey: Survey, gathers: Any) -> None:
    """Workers write the array themselves, and sync nothing."""

    def tile(low: int) -> int:
        total = np.zeros((ANGLES, min(TILE_LINES, survey.lines - low), WIDTH, DEPTH), np.float32)
        for shot in survey.shots:
            if low - PATCH[1] < shot[0] < low + TILE_LINES:
                patch, line = survey.patch(shot, low, low + TILE_LINES)
                total[:, line - low : line - low + patch.shape[1], shot[1] : shot[1] + PATCH[2]] += patch
        gathers[:, low : low + TILE_LINES] = total
        return 1

    cluster.map_reduce(tile, operator.add, range(0, survey.lines, TILE_LINES))


def math_only(cluster: treefold.Cluster, survey: Survey, gathers: Any) -> None:
    cluster.map_reduce(lambda shot: survey.migrate(shot).nbytes, operator.add, survey.shots)


WAYS = {"out": by_out, "caller": through_the_caller, "tiles": tiled_by_hand, "math": math_only}


def time_a_way(way: str, survey: Survey, path: Path, chunks: list[int]) -> dict[str, Any]:
    cluster, small_shape = connection(), (64, 4096)
    small = zarr.create_array(path, shape=small_shape, chunks=(1, 4096), dtype="f4")
    cluster.map_reduce(lambda _: np.full(small_shape, NOISE.flat[0]), np.add, range(64), out=small)  # warms up
    gathers = zarr.create_array(path, shape=survey.shape, chunks=chunks, dtype="f4", compressors=None, overwrite=True)
    began = time.perf_counter()
    WAYS[way](cluster, survey, gathers)
    seconds, report = time.perf_counter() - began, cluster.last_report
    peak_kib = Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]  # getrusage has the parent's too
    return {
        "seconds": seconds,
        "caller_mb": int(peak_kib) * 1024 / 1e6,
        "node_mb": max(node.peak_memory_bytes for node in report.nodes) / 1e6,
        "spilled_gb": sum(node.spilled_bytes for node in report.nodes) / 1e9,
        "phases_s": {phase: round(each, 1) for phase, each in report.phases_s.items() if each >= 0.05},
        "report": str(report),
    }


def time_the_disk(folder: Path, lines: int, writers: int) -> float:
    """To write and sync as many bytes, a line to a file."""
    data = NOISE.tobytes()[:LINE_BYTES]

    def write(line: int) -> None:
        with open(folder / str(line), "wb") as file:
            file.write(data)
            os.fsync(file.fileno())

    folder.mkdir()
    began = time.perf_counter()
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(write, range(lines)))
    seconds = time.perf_counter() - began
    shutil.rmtree(folder)
    return seconds


def measure(args: argparse.Namespace, survey: Survey, memory: str) -> None:
    (nodes, workers), nbytes = args.layout, survey.lines * LINE_BYTES
    runs: dict[str, list[dict[str, Any]]] = {way: [] for way in args.ways}
    with fresh_site(nodes + 1, args.mbit) as site:
        if (free := shutil.disk_usage(site.scratch).free) < DISK_TIMES * nbytes:
            raise SystemExit(f"{site.scratch} has {free / 1e9:.0f} GB free: set $TMPDIR, or give a smaller --gb")
        cluster = BedCluster(site.bed, site.scratch, workers=workers, memory=memory, env=site.env)
        path, disk_s = site.scratch / "gathers.zarr", []
        for _ in range(args.runs):
            disk_s.append(time_the_disk(path, survey.lines, 2 * nodes))
            for way in runs:
                timed, used = cluster.start_driver().submit(time_a_way, way, survey, path, args.chunks), []
                while not used or not wait([timed], 0.1).done:
                    used.append(shutil.disk_usage(site.scratch).used)
                runs[way].append(run := timed.result() | {"disk_gb": (max(used) - min(used)) / 1e9})
                if way != "math":
                    survey.check(path, has_tree_bits=way != "tiles")
                shutil.rmtree(path)
                report = run.pop("report")
                if args.reports:
                    print(report)
                save(args.save, {"way": way, "gb": nbytes / 1e9, "memory": memory, "disk_s": disk_s[-1], **run})
    print(f"{nbytes / 1e9:.1f} GB on {nodes} nodes of {memory}; the disk alone takes {spread(disk_s)} s")
    for way, rows in runs.items():
        caller, node, disk = (max(row[key] for row in rows) for key in ("caller_mb", "node_mb", "disk_gb"))
        print(
            f"  {way}: {spread(row['seconds'] for row in rows)} s; at most {caller:.0f} MB in the caller,"
            f" {node:.0f} MB in a node and {disk:.1f} GB on the disk; {rows[-1]['spilled_gb']:.1f} GB spilled;"
            f" {rows[-1]['phases_s']}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.storage", description=__doc__)
    add_test_bed(parser, "4x1")
    option = parser.add_argument
    option("--gb", type=float, nargs="+", default=[1.53], help="sizes of the result (1.53, which is 256 shots)")
    option("--memory", nargs="+", default=["8GB", "1GB"], help="sizes of node (8GB 1GB)")
    option("--seconds", type=float, default=0.072, help="a shot's time (0.072)")
    option("--chunks", type=positive, nargs=4, default=[ANGLES, 1, WIDTH, DEPTH], help="(one line each)")
    option("--ways", nargs="+", choices=WAYS, default=["out", "tiles", "math"], help="(all but caller)")
    option("--runs", type=positive, default=3, help="of each way (3)")
    option("--reports", action="store_true", help="print each job's report")
    option("--save", type=Path, help="append each run to this file of JSON lines")
    args = parser.parse_args()
    for gb in args.gb:
        for memory in args.memory:
            measure(args, Survey(max(round(gb * 1e9 / LINE_BYTES), 1), args.seconds), memory)


if __name__ == "__main__":
    main()
