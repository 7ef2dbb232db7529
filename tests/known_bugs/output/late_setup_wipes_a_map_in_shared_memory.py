"""The `setup` of a worker that replaces a lost one spares finished items' results in /dev/shm, or is refused.

With --control the file is on a disk.
"""

import operator
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import treefold


def clear():
    np.memmap(path, "i8", "r+")[:] = 0


def pick(shot):
    time.sleep(0.2)
    if shot == 15 and not Path("crashed").exists():
        Path("crashed").touch()
        os._exit(1)
    np.memmap(path, "i8", "r+")[shot] = 1
    return 1


with tempfile.TemporaryDirectory(dir=os.getcwd() if "--control" in sys.argv else "/dev/shm") as folder:
    np.zeros(16, "i8").tofile(path := f"{folder}/picks")
    try:
        with treefold.Cluster.local(1, 1) as cluster:
            cluster.map_reduce(pick, operator.add, range(16), setup=clear)
    except treefold.ImpureFunction as error:
        print(f"refused: {error}")
    else:
        assert (picks := np.fromfile(path, "i8")).all(), picks
