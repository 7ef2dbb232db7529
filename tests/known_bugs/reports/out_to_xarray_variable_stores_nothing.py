"""Expected: `out=` a variable of a store that xarray or dask has opened reaches that store, or the call is refused.

Such an object has a shape, a dtype and slice assignment, but assignment only changes a copy in the caller's memory.
With --control the same array is opened with zarr.
"""

import operator
import os
import sys
import warnings

import dask.array
import numpy as np
import xarray
import zarr

import treefold

warnings.simplefilter("ignore")
openers = {
    "xarray.open_zarr": lambda path: xarray.open_zarr(path)["image"],
    "xarray.open_dataset(mode='r+')": lambda path: xarray.open_dataset(path, engine="zarr", mode="r+")["image"],
    "dask.array.from_zarr": lambda path: dask.array.from_zarr(path, component="image"),
}
if "--control" in sys.argv:
    openers = {"zarr.open_group": lambda path: zarr.open_group(path, mode="r+")["image"]}
lost = []
with treefold.Cluster.local(workers=2) as cluster:
    for number, (name, opener) in enumerate(openers.items()):
        path = os.path.abspath(f"survey{number}.zarr")
        xarray.Dataset({"image": (("x", "z"), np.zeros((40, 50), "f4"))}).to_zarr(path, mode="w")
        target = opener(path)
        try:
            cluster.map_reduce(lambda shot: np.full((40, 50), shot, "f4"), operator.add, range(8), out=target)
        except (TypeError, ValueError):
            continue
        if not (zarr.open_group(path, mode="r")["image"][...] == 28).all():
            lost.append(name)
print(f"the call succeeded and the store still holds zeros, for: {lost}" if lost else "stored or refused")
sys.exit(bool(lost))
