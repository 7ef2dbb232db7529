"""Expected: if a memory map's disk is full, the call raises OSError, also where out= is a plain view of the map.

`np.asarray(map)` is such a view, as is an xarray's `.values` over one. With --control out= is the map. It needs
root.
"""

import subprocess
import sys

import _storage_rig as rig
import numpy as np

import treefold

rig.in_own_mount_namespace()
SHAPE = (2048, 1024)

if "--caller" in sys.argv:
    image = np.memmap("small/image.bin", "f4", "w+", shape=SHAPE)
    try:
        target = image if rig.CONTROL else np.asarray(image)
        treefold.map_reduce(lambda shot: np.ones(SHAPE, "f4"), treefold.add, range(4), out=target)
    except OSError:
        sys.exit()
    sys.exit("no error")

rig.small_disk("small", "4m")
with rig.nodes(1):
    status = subprocess.run([sys.executable, *sys.argv, "--caller"]).returncode
rig.verdict(status and f"the caller ended with status {status}" + " (SIGBUS)" * (status == -7))
