"""An xarray dataset whose file was moved to a backup name gives the new file's values in workers, with no error.

The program keeps the last model open, renames its file, writes and opens the next, and sums the change. The manual says
that a replaced file raises NotSerializable. `--control` writes the next model under another name.
"""

import operator
import os
import sys
import tempfile

import numpy as np
import xarray as xr

import treefold


def change(row):
    return float((new.v[row] - old.v[row]).sum())


with tempfile.TemporaryDirectory() as folder:
    path = f"{folder}/model.nc"
    xr.Dataset({"v": (("x", "z"), np.full((8, 4), 1.0))}).to_netcdf(path)
    old = xr.open_dataset(path)
    if "--control" in sys.argv:
        path = f"{folder}/next.nc"
    else:
        os.rename(path, f"{folder}/previous.nc")
    xr.Dataset({"v": (("x", "z"), np.full((8, 4), 3.0))}).to_netcdf(path)
    new = xr.open_dataset(path)
    with treefold.Cluster.local(workers=2) as cluster:
        try:
            got = cluster.map_reduce(change, operator.add, range(8))
        except treefold.NotSerializable as error:
            print("refused:", error)
            sys.exit(int("--control" in sys.argv))
    wanted = sum(map(change, range(8)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
