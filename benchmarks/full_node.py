"""What a full node pays for large partials, beside the loops that MPI programs use, in the same run.

`fn` does almost no math, so the seconds are what handling partials costs. The loops by hand run in forked processes
that are warm. Each of treefold's answers is compared, at sampled cells, with the tree as this file computes it.
"""

import argparse
import ctypes
import json
import mmap
import multiprocessing
import operator
import os
import time

import numpy as np

import treefold

BLOCK = 16
DEPTH = 400
APERTURES = ("accumulate", "window", "zeros")
DENSE = ("dense", "lambda", "in_place", "elementwise", "opaque")


def make_boxes(count, side, order):
    """Apertures of about 4%: line by line, at random, or at random and of many sizes."""
    rng, lines = np.random.default_rng(1), int(count**0.5) + 1
    edges = rng.integers(side // 10, 3 * side // 10, (count, 2)) if order == "mixed" else np.full((count, 2), side // 5)
    if order == "line":
        corners = np.stack(np.divmod(np.arange(count), lines), 1) * (side - edges) // lines
    else:
        corners = rng.integers(0, side - edges + 1)
    return np.concatenate([corners, corners + edges], 1)


def programs(model, boxes):
    """For each way: the call's arguments."""

    def box(i):
        x, y, x_stop, y_stop = boxes[i].tolist()
        return slice(x, x_stop), slice(y, y_stop)

    def kernel(i, image):
        image[box(i)] += model[box(i)] * weight(i)

    def window(i):
        return treefold.Window(model[box(i)] * weight(i), (*boxes[i, :2], 0), model.shape)

    def zeros(i):
        image = np.zeros(model.shape, "f4")
        image[box(i)] = model[box(i)] * weight(i)
        return image

    def dense(i):
        return model * weight(i)

    def in_place(a, b):
        np.add(a, b, out=a)
        return a

    def opaque(a, b):
        if a.size:  # a branch, so that nothing can be proved of it
            a += b
        return a

    return {
        "accumulate": (kernel,),
        "window": (window, operator.add),
        "zeros": (zeros, operator.add),
        "dense": (dense, operator.add),
        "lambda": (lambda i: (0.5, dense(i)), lambda a, b: (a[0] + b[0], a[1] + b[1])),
        "in_place": (dense, in_place),
        "elementwise": (dense, treefold.elementwise(opaque) if hasattr(treefold, "elementwise") else None),
        "opaque": (dense, opaque),
    }


def weight(i):
    return np.float32(1 + i / 257)


def by_hand(step, shape, workers, count, runs):
    """Each process sums its items into shared memory, and then one slice of all the sums."""
    sums = np.frombuffer(mmap.mmap(-1, 4 * workers * int(np.prod(shape))), "f4").reshape(workers, *shape)
    barrier, pids, seconds = multiprocessing.Barrier(workers + 1), [], []
    for rank in range(workers):
        if pid := os.fork():
            pids.append(pid)
            continue
        ctypes.CDLL(None).mallopt(-4, 0)  # these two keep freed memory for the next item
        ctypes.CDLL(None).mallopt(-1, 2**31 - 1)
        for _ in range(runs + 1):
            barrier.wait()
            sums[rank].fill(0)
            for i in range(rank * count // workers, (rank + 1) * count // workers):
                step(i, sums[rank])
            barrier.wait()
            for x in range(rank, shape[0], workers):
                for other in sums[1:]:
                    sums[0, x] += other[x]
            barrier.wait()
        os._exit(0)
    for _ in range(runs + 1):
        barrier.wait()
        began = time.monotonic()
        barrier.wait()
        barrier.wait()
        seconds.append(time.monotonic() - began)
    for pid in pids:
        os.waitpid(pid, 0)
    return seconds[1:]


def check(way, image, model, boxes):
    x, y, z = np.random.default_rng(2).integers(0, model.shape, (2000, 3)).T
    values = [model[x, y, z] * weight(i) for i in range(len(boxes))]
    if way in APERTURES:
        inside = ((x >= a) & (y >= b) & (x < c) & (y < d) for a, b, c, d in boxes)
        values = [np.where(mask, value, np.float32(0)) for mask, value in zip(inside, values, strict=True)]
    if way == "accumulate":
        values = [sum(values[start : start + BLOCK]) for start in range(0, len(values), BLOCK)]
    while len(values) > 1:
        values = [*map(np.add, values[::2], values[1::2]), *values[len(values) // 2 * 2 :]]
    assert image[x, y, z].tobytes() == values[0].tobytes(), f"{way} gave other bits than the tree's"


def measure(cluster, ways, model, count, order, options):
    boxes = make_boxes(count, len(model), order)
    calls = programs(model, boxes)
    step = calls["accumulate"][0] if ways[0] in APERTURES else lambda i, total: total.__iadd__(calls["dense"][0](i))
    hand = by_hand(step, model.shape, options.workers, count, options.runs)
    for way in ways:
        seconds = []
        for items in [range(min(count, 8 * options.workers)), *[range(count)] * options.runs]:
            began = time.monotonic()
            if way == "accumulate":
                result = treefold.accumulate(
                    *calls[way], items, shape=model.shape, dtype="f4", block=BLOCK, cluster=cluster
                )
            else:
                result = cluster.map_reduce(*calls[way], items)
            seconds.append(time.monotonic() - began)
            check(way, result[1] if way == "lambda" else result, model, boxes[: len(items)])
            del result
        row = {"way": way, "items": count, "order": order, "ratio": round(np.median(seconds[1:]) / min(hand), 2)}
        row |= {"s": [round(each, 2) for each in seconds[1:]], "hand_s": round(min(hand), 2)}
        row["peak_gb"] = round(cluster.last_report.nodes[0].peak_memory_bytes / 1e9, 1)
        print(json.dumps(row, separators=(",", ":")), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", choices=APERTURES + DENSE, default=APERTURES + DENSE)
    parser.add_argument("--items", nargs="+", type=int, default=[250, 1000, 4000])
    parser.add_argument("--orders", nargs="+", choices=["line", "random", "mixed"], default=["line", "mixed"])
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--megabytes", type=int, default=400)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    side = int((options.megabytes * 1e6 / 4 / DEPTH) ** 0.5)
    model = np.random.default_rng(0).random((side, side, DEPTH), "f4")
    with treefold.Cluster.local(nodes=1, workers=options.workers) as cluster:
        for group, orders in (APERTURES, options.orders), (DENSE, ["line"]):
            ways = [way for way in options.ways if way in group]
            for count in options.items if ways else []:
                for order in orders:
                    measure(cluster, ways, model, count, order, options)


if __name__ == "__main__":
    main()
