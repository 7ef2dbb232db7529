"""Expected: once a call has returned, none of its writes is still on its way, so the next call's result stays.

The Zarr store stands for an object store. In the first call one request fails and another takes 6 s; all others are
prompt. A second call then stores another result. With --control that request is as slow, but none fails.
"""

import asyncio
import time

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE, SLOW_S = (8, 100), 6
faults = {"c/0/0": "slow"} | ({} if rig.CONTROL else {"c/1/0": "fails"})


class Remote(zarr.storage.WrapperStore):
    async def set(self, key, value):
        if (fault := faults.pop(key, None)) == "fails":
            raise ConnectionResetError("the store has reset the connection")
        await asyncio.sleep(SLOW_S if fault else 0)
        await super().set(key, value)


store = Remote(zarr.storage.LocalStore("image.zarr"))
image = zarr.create_array(store, shape=SHAPE, chunks=(2, 100), dtype="f4")
with treefold.Cluster.local(1, 1, "1GB") as cluster:
    for iteration in (1, 2):
        cluster.map_reduce(lambda shot, k=iteration: np.full(SHAPE, k, "f4"), treefold.add, range(4), out=image)
time.sleep(SLOW_S + 2)
stored = zarr.open_array("image.zarr", mode="r")
old = np.count_nonzero(stored[...] != 8)
rig.verdict(
    old and f"both calls succeeded, but {old} cells have the first one's result. Attributes: {dict(stored.attrs)}"
)
