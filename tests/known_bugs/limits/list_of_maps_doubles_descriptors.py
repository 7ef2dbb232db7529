"""Under `ulimit -n 1024`, a list of 600 read-only memory maps as items gives the sum that a loop over it gives.

With --control it has 400.
"""

import operator
import resource
import shutil
import tempfile

import numpy as np
from _limits_rig import CONTROL, Node, verdict

import treefold

node, work, shots = Node(), tempfile.mkdtemp(dir="."), []
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
for shot in range(400 if CONTROL else 600):
    np.lib.format.open_memmap(f"{work}/{shot}.npy", "w+", "i8", (2_200_000,))[0] = shot  # 17.6 MB, nearly all a hole
    shots.append(np.load(f"{work}/{shot}.npy", mmap_mode="r"))


def first_sample(record):
    return int(record[0])


right = sum(map(first_sample, shots))
try:
    got = treefold.map_reduce(first_sample, operator.add, shots, cluster=node.address, timeout=150)
except Exception as error:
    got = repr(error)
shots.clear()
shutil.rmtree(work, ignore_errors=True)
verdict(got == right, f"{got}, and the loop gives {right}")
