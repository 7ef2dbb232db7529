"""Two slices of a result that is of a subclass of Dataset get one label. --control: a plain Dataset."""

import sys

import xarray as xr

import treefold


class Model(xr.Dataset):
    __slots__ = ()


kind = xr.Dataset if "--control" in sys.argv else Model
with treefold.Cluster.local(workers=2) as cluster:
    model = cluster.map_reduce(lambda i: kind({"v": ("x", [i, i])}), lambda _, b: b, range(8))
near, far = model.isel(x=0), model.isel(x=1)
near.attrs["gain"], far.attrs["gain"] = 1, 5
assert near.attrs["gain"] == 1
