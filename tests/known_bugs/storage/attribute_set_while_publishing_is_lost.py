"""Expected: an attribute that the script gives its Zarr array while a submitted job stores into it is kept.

It is set just after publishing has begun. With --control it is set during the map.
"""

import os
import time

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE = (2000, 64)


def migrate(shot):
    time.sleep(0.3)
    return np.ones(SHAPE, "f4")


with treefold.Cluster.local(1, 2, "1GB") as cluster:
    for _ in range(3):
        image = zarr.create_array("image.zarr", data=np.full(SHAPE, 7, "f4"), chunks=(1, 64), overwrite=True)
        earlier = os.stat(chunk := "image.zarr/c/0/0").st_ino
        job = cluster.submit(migrate, treefold.add, range(4), out=image)
        while not (rig.CONTROL or job.done() or os.stat(chunk).st_ino != earlier):
            time.sleep(0.001)
        image.attrs["survey"] = "north"
        job.result()
        if (stored := dict(zarr.open_array("image.zarr", mode="r").attrs)) != {"survey": "north"}:
            rig.verdict(f"the job succeeded, and the handle has {dict(image.attrs)}, but the store has {stored}")
rig.verdict("")
