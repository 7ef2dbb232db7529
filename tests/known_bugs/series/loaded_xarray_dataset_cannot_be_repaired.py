"""Expected: datasets persisted with `xarray.open_dataset(path).load()` are computed again after one of two nodes is
killed.

The files do not change. With --control only each dataset's numpy array is persisted.
"""

import operator
import os
import time

import numpy as np
import xarray
from _series_rig import CONTROL, Rig, verdict

paths = [os.path.abspath(f"day{day}.nc") for day in range(16)]
for day, path in enumerate(paths):
    xarray.Dataset({"rain": (("x", "y"), np.full((20, 30), float(day)))}).to_netcdf(path)


def load(path):
    time.sleep(0.3)
    dataset = xarray.open_dataset(path).load()
    return {"rain": dataset["rain"].values} if CONTROL else dataset


with Rig(2, memory="2GB") as rig, rig.limit(200, "the calls had not ended"):
    days = rig.cluster.persist(load, paths)
    rig.nodes[0].kill()
    try:
        got = rig.cluster.map_reduce(lambda day: float(day["rain"].mean()), operator.add, days)
    except Exception as error:
        got = repr(error)
verdict(got == 120, f"for 120.0 it gave {got}")
