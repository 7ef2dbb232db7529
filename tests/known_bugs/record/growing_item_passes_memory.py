"""Expected: a node with --memory 1GB stays under that (with 5% to spare) while an item asks for 2.5 GB, and the call
raises OutOfMemory.

The node shares its two cores with four busy programs. The call is made again and again for up to 150 s. With
--control the item asks for 500 MB.
"""

import operator
import os
import sys
import time

import numpy as np
from _record_nodes import CONTROL, Node, background, family, spawn, verdict

import treefold

LIMIT, SIZE = 1000e6, 500_000_000 if CONTROL else 2_500_000_000
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[-2:])
node = Node("a", workers=2, memory=int(LIMIT))
for _ in range(4):
    spawn([sys.executable, "-c", "while True: pass"])
os.sched_setaffinity(0, cores[:-2] or cores)
cluster = treefold.Cluster(node.address, min_nodes=1)
peaks = [0]


def watch():
    """Only the private memory of the largest single process counts, so the node's true total is higher."""
    while True:
        pids, until = [each.pid for each in family(node.process)], time.monotonic() + 0.03
        while time.monotonic() < until:
            for pid in pids:
                try:
                    with open(f"/proc/{pid}/status") as file:
                        peaks[-1] = max(peaks[-1], 1024 * int(file.read().split("RssAnon:")[1].split()[0]))
                except (OSError, IndexError):
                    pass
            time.sleep(0.001)


def grow(item):
    time.sleep(0.05)
    return int(np.ones(SIZE, np.uint8)[-1])


background(watch)
began = time.monotonic()
while time.monotonic() < began + 150 and max(peaks) <= 1.05 * LIMIT:
    try:
        cluster.map_reduce(grow, operator.add, [0])
    except treefold.OutOfMemory:
        assert not CONTROL
    peaks.append(0)
verdict(
    max(peaks) <= 1.05 * LIMIT,
    f"one worker held {max(peaks) / 1e6:.0f} MB on a node of 1000 MB, within {len(peaks) - 1} calls",
)
