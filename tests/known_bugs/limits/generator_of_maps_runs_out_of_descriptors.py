"""Under `ulimit -n 1024`, a generator of 1,500 memory-mapped shots of 17.6 MB gives the sum that a loop over it gives.

With --control the generator yields a copy of each one's start instead.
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
    np.lib.format.open_memmap(path, "w+", "i8", (2_200_000,))[0] = shot  # nearly all a hole


def records():
    return ((np.array if CONTROL else np.asarray)(np.load(path, mmap_mode="r")[:9]) for path in paths)


def energy(record):
    return int(record[0])


right = sum(map(energy, records()))
try:
    got = treefold.map_reduce(energy, operator.add, records(), cluster=node.address, timeout=150)
except Exception as error:
    got = repr(error)
shutil.rmtree(work)
verdict(got == right, f"{got}, and the loop gives {right}")
