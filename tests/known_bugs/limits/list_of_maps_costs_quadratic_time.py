"""Six times as many items, each a read-only memory map of its own file, cost the caller about six times as much.

That is its processor time. With --control the items are the paths, and fn maps them.
"""

import operator
import resource
import shutil
import tempfile
import time

import numpy as np
from _limits_rig import CONTROL, Node, verdict

import treefold

FEW, TIMES, SLACK = 200, 6, 2
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
work = tempfile.mkdtemp(dir=".")
paths = [f"{work}/{shot}.npy" for shot in range(TIMES * FEW)]
for shot, path in enumerate(paths):
    np.lib.format.open_memmap(path, "w+", "i8", (2_200_000,))[0] = shot  # 17.6 MB, nearly all a hole


def first_sample(shot):
    return int((np.load(shot, mmap_mode="r") if CONTROL else shot)[0])


def cost(count):
    shots = paths[:count] if CONTROL else [np.load(path, mmap_mode="r") for path in paths[:count]]
    began = time.process_time()
    assert cluster.map_reduce(first_sample, operator.add, shots, timeout=170) == count * (count - 1) // 2
    return time.process_time() - began


cluster = treefold.Cluster(Node().address)
cost(1)
few_s, many_s = cost(FEW), cost(TIMES * FEW)
shutil.rmtree(work)
text = f"{FEW} items took the caller {few_s:.1f} s, and {TIMES * FEW:,} took {many_s:.1f} s"
verdict(many_s < SLACK * TIMES * max(few_s, 0.25), text)
