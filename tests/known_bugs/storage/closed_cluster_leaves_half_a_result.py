"""Expected: after `Cluster.close()` and a clean exit, a submitted job's out= has its old values or the whole result.

The script closes its cluster just after publishing has begun, and ends with status 0. Nothing is killed. With
--control it closes the cluster during the map.
"""

import subprocess
import sys
import time

import _storage_rig as rig
import numpy as np

import treefold

SHAPE, TRIALS = (8192, 8192), 3


def migrate(shot):
    time.sleep(0.5)
    return treefold.Window(np.ones((2048, 8192), "f4"), (2048 * shot, 0), SHAPE)


if "--caller" in sys.argv:
    image, cluster = np.load("image.npy", mmap_mode="r+"), treefold.Cluster(sys.argv[-1], min_nodes=1)
    job = cluster.submit(migrate, treefold.add, range(4), out=image)
    while not (rig.CONTROL or job.done() or image[0, 0] != 7):
        time.sleep(0.001)
    cluster.close()
    sys.exit()

with rig.nodes(1, memory="2GB"):
    for _ in range(TRIALS):
        np.save("image.npy", np.full(SHAPE, 7, "f4"))
        argv = [sys.executable, *sys.argv, "--caller", rig.addresses()]
        caller = subprocess.run(argv, capture_output=True, text=True, check=True)
        if 0 < (old := np.count_nonzero(np.load("image.npy", mmap_mode="r")[:, 0] == 7)) < SHAPE[0]:
            rig.verdict(f"status 0 and the message {caller.stderr!r}, but {old:,} of {SHAPE[0]:,} rows are old")
rig.verdict("")
