"""A dataset that was opened after its file was replaced is refused as replaced, from a loop's second pass on.

Each pass replaces the model's file and opens two of its groups. The caller still has a dataset of the first pass, which
the job does not use. `--control` closes that one.
"""

import operator
import os
import sys
import tempfile

import numpy as np
import xarray as xr

import treefold


def impedance(row):
    return float((speed.v[row] * density.v[row]).sum())


with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(workers=2) as cluster:
    path = f"{folder}/model.nc"
    for step in (1.0, 2.0):
        for group, mode in (("speed", "w"), ("density", "a")):
            xr.Dataset({"v": (("x", "z"), np.full((8, 4), step))}).to_netcdf(f"{path}.new", mode, group=group)
        os.replace(f"{path}.new", path)
        speed, density = xr.open_dataset(path, group="speed"), xr.open_dataset(path, group="density")
        if step == 1:
            start = xr.open_dataset(path, group="speed").load()
            if "--control" in sys.argv:
                start.close()
        try:
            assert cluster.map_reduce(impedance, operator.add, range(8)) == 32 * step**2
        except treefold.NotSerializable as error:
            sys.exit(f"pass {step:g} was refused: {error}")
print("both passes are right")
