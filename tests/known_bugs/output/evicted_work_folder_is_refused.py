"""A bounded cache has dropped a shot by the next round, so a loop clears its folder again. The job is refused.

Exits 1 on the bug. --control: not cached.
"""

import atexit
import functools
import operator
import os
import shutil
import sys
import tempfile

import numpy as np

import treefold

CONTROL = "--control" in sys.argv
D = tempfile.mkdtemp(dir=os.getcwd(), prefix="find_")
atexit.register(shutil.rmtree, D, True)
P = D + "/out"


def work_folder(shot):
    shutil.rmtree(path := f"{D}/{shot}", ignore_errors=True)
    os.mkdir(path)
    return path


if not CONTROL:
    work_folder = functools.lru_cache(1)(work_folder)


def fn(shot):
    np.save(work_folder(shot) + "/field", np.ones(3))
    return 1


with treefold.Cluster.local(nodes=1, workers=3) as c:
    for _ in range(2):
        assert c.map_reduce(fn, operator.add, range(8), timeout=60) == 8
print("right")
