"""`fn` calls `load()` on a cached, lazy Dataset. With --control the cached function has loaded it."""

import functools
import operator
import sys
import tempfile

import xarray as xr

import treefold

folder = tempfile.TemporaryDirectory()
path, read = f"{folder.name}/survey.nc", xr.load_dataset if "--control" in sys.argv else xr.open_dataset
xr.Dataset({"fold": ("shot", [*range(8)])}).to_netcdf(path)
survey = functools.cache(lambda: read(path))
assert treefold.map_reduce(lambda shot: int(survey().load()["fold"][shot]), operator.add, range(8)) == 28
