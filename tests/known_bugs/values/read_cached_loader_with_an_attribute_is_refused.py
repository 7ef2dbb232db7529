"""The script has looked at the cached value. Control: it has only loaded it."""

import functools
import operator
import os
import sys
import tempfile

import numpy as np
import pandas as pd
import xarray as xr

import treefold

CONTROL = "--control" in sys.argv
os.chdir(tempfile.mkdtemp())
xr.Dataset({"vp": ("x", np.arange(4.0))}, {"x": np.arange(4)}).to_netcdf("model.nc")


@functools.cache
def survey():
    shots = pd.DataFrame({"offset": np.ones(4)})
    shots.scalar = 100
    return xr.load_dataset("model.nc"), shots


def offset(i):
    model, shots = survey()
    return float(model.vp.sel(x=i)) + shots.offset[i] * getattr(shots, "scalar", 1)


survey() if CONTROL else offset(0)
with treefold.Cluster.local(workers=1) as cluster:
    got = cluster.map_reduce(offset, operator.add, range(4))
print(got, "for", wanted := sum(map(offset, range(4))))
sys.exit(int(got != wanted))
