"""What an exit handler would write to an open map is written, or the job is refused.

--control writes it in the item.
"""

import atexit
import sys

import numpy as np

import treefold


def migrate(shot):
    volume = np.load("volume.npy", mmap_mode="r+")
    volume.fill(1) if "--control" in sys.argv else atexit.register(volume.fill, 1)
    return shot


np.save("volume", np.zeros(8))
try:
    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(migrate, max, [0])
except treefold.JobError:
    sys.exit("--control" in sys.argv)
sys.exit(not np.load("volume.npy").all())
