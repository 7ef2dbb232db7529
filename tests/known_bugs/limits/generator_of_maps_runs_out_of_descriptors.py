"""Under `ulimit -n 1024`, a generator of 1,500 memory-mapped shots of 8 kB gives the sum that a loop over it gives.

With --control the generator reads each file instead.
"""

import operator
import resource
import shutil
import tempfile

import numpy as np
from _limits_rig import CONTROL, Node, verdict

import treefold

node, work = Node(), tempfile.mkdtemp(dir=".")
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
paths = [f"{work}/{shot}.npy" for shot in range(1500)]
for shot, path in enumerate(paths):
    np.save(path, np.full(1000, shot))


def records():
    return (np.load(path, mmap_mode=None if CONTROL else "r") for path in paths)


def energy(record):
    return int(record.sum())


right = sum(map(energy, records()))
try:
    got = treefold.map_reduce(energy, operator.add, records(), cluster=node.address, timeout=150)
except Exception as error:
    got = repr(error)
shutil.rmtree(work)
verdict(got == right, f"{got}, and the loop gives {right}")
