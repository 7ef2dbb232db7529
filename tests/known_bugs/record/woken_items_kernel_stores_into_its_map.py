"""A node that wakes late leaves alone the files that `imap`'s loop has rewritten, also if its items fill a memory map.

Each item fills its file in a numba kernel, and the loop scales it in place. Workers keep a gzip log open. One node is
paused for a few seconds. With --control each item closes the log.
"""

import functools
import gzip
import os
import time
from pathlib import Path

import _record_nodes as rig
import numba
import numpy as np

import treefold

SHOTS, STEPS, KEEPS = 8, 5, not rig.CONTROL


@functools.cache
def log():
    return gzip.open(f"log-{os.getpid()}.gz", "at")


@numba.njit
def solve(record, work):
    for step in range(len(record)):
        x = 1.0
        for _ in range(work):
            x = np.sqrt(x + step + 1)
        record[step] = min(x, 1)


def model(shot):
    solve(np.zeros(1), 1)
    record = np.memmap(f"shot-{shot}.bin", float, "w+", shape=STEPS)
    if "node-b-" in os.environ["TMPDIR"]:
        Path(f"begun-on-b-{shot}").touch()  # only so that the script knows when to pause
    solve(np.asarray(record), 50_000_000)
    if KEEPS:
        print(shot, file=log())
    else:
        with gzip.open(f"log-{os.getpid()}.gz", "at") as file:
            print(shot, file=file)
    return shot


def pause():
    rig.wait_for(lambda: len([*Path().glob("begun-on-b-*")]) == 2)
    time.sleep(0.2)
    b.pause()
    begun = {int(path.name.rpartition("-")[2]) for path in Path().glob("begun-on-b-*")}
    rig.wait_for(lambda: begun <= scaled, 40)
    b.resume()


a = rig.Node("a")
b, scaled = rig.Node("b", join=a), set()
with treefold.Cluster(a.address, min_nodes=2) as cluster:
    fault = rig.background(pause)
    for shot in cluster.imap(model, range(SHOTS), scratch=[log], timeout=100):
        np.memmap(f"shot-{shot}.bin", float, "r+")[:] *= 5
        scaled.add(shot)
    fault.join()
    time.sleep(3)
got = {shot: np.fromfile(f"shot-{shot}.bin").tolist() for shot in range(SHOTS)}
wrong = {shot: values for shot, values in got.items() if values != [5] * STEPS}
rig.verdict(not wrong, f"the loop left 5.0 everywhere, and these files differ: {wrong}")
