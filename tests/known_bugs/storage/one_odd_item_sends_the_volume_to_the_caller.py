"""Expected: under treefold.add, Windows of a volume that is larger than the machine are stored in Zarr.

The last of 33 shots differs: its Window is clipped to 10 cells at the volume's edge, or it is dead and gives 0, or
(0.0, None). With --control it is like the others. The volume is 1.3 TB, of which a few chunks are touched.
"""

import functools
import resource
import time

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE, SHOTS = (4000, 4000, 20000), 33
FIRST = SHAPE[2] - 10 - 30 * (SHOTS - 1)


def migrate(kind, shot):
    time.sleep(0.1)
    start = FIRST + 30 * shot - 30 * (kind != "clipped")
    window = treefold.Window(np.ones((64, 64, min(40, SHAPE[2] - start)), "f4"), (0, 0, start), SHAPE)
    if shot == SHOTS - 1 and kind in ("0", "None"):
        return 0.0, {"0": 0, "None": None}[kind]
    return 1.0, window


problems = []
with treefold.Cluster.local(3, 1, "1GB") as cluster:
    resource.setrlimit(resource.RLIMIT_DATA, (64 << 30, 64 << 30))  # in case the machine grants any allocation
    for kind in ["usual"] if rig.CONTROL else ["clipped", "0", "None"]:
        volume = zarr.create_array(f"{kind}.zarr", shape=SHAPE, chunks=(200, 200, 200), dtype="f4")
        try:
            cluster.map_reduce(functools.partial(migrate, kind), treefold.add, range(SHOTS), out=(None, volume))
        except (MemoryError, treefold.JobError) as error:
            problems.append(f"{kind}: {type(error).__name__}: {str(error)[:28]}")
        else:
            assert volume[0, 0, FIRST - 100 :].sum() == 40 * (SHOTS - 1) + {"usual": 40, "clipped": 10}.get(kind, 0)
rig.verdict(problems and "after the whole map, " + "; ".join(problems))
