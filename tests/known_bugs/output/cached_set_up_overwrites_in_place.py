"""A cached function that fills a volume with -1 wipes no item's part of it, or the job is refused.

--control lets the script fill it.
"""

import functools
import sys

import numpy as np

import treefold


@functools.cache
def volume():
    mapped = np.load("volume.npy", mmap_mode="r+")
    if "--control" not in sys.argv:
        mapped[:] = -1
    return mapped.filename


def migrate(shot):
    np.load(volume(), mmap_mode="r+")[shot] = 1
    return shot


np.save("volume", np.zeros(8))
try:
    with treefold.Cluster.local(1, 1) as cluster:
        for shots in (range(4), range(4, 8)):
            cluster.map_reduce(migrate, max, shots)
except treefold.ImpureFunction:
    sys.exit("--control" in sys.argv)
print(f"got {(got := (np.load('volume.npy') == 1).sum())} shots and no error; expected 8")
sys.exit(int(got != 8))
