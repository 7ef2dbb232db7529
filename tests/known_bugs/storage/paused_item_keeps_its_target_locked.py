"""Expected: a job finishes although a node is paused, also if each item stores its own sum with a nested out=.

With --control no node is paused.
"""

import contextlib
import os
import time

import _storage_rig as rig
import numpy as np
import psutil
import zarr

import treefold

SHAPE, LINES = (64, 100), 4


def migrate(shot):
    time.sleep(1)
    return np.ones(SHAPE, "f4")


def store_line(line):
    treefold.map_reduce(migrate, treefold.add, range(4), out=zarr.open_array(f"line{line}.zarr", mode="r+"))
    return 1


lines = [zarr.create_array(f"line{line}.zarr", shape=SHAPE, dtype="f4") for line in range(LINES)]
with rig.nodes(2) as (_, node), treefold.Cluster(rig.addresses(), min_nodes=2) as cluster:
    job, paused = cluster.submit(store_line, treefold.add, range(LINES), timeout=150), []
    while not job.done() and sum(len(os.listdir(f"line{line}.zarr")) > 1 for line in range(LINES)) < 2:
        time.sleep(0.05)
    if not rig.CONTROL:
        paused = [process := psutil.Process(node.pid), *process.children(recursive=True)]
    try:
        for process in paused:
            process.suspend()
        error = job.exception()
    finally:
        for process in paused:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
is_right = all((line[...] == 4).all() for line in lines)
rig.verdict(repr(error).replace(os.getcwd(), "") if error else "other values" * (not is_right))
