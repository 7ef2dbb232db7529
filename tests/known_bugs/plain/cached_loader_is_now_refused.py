"""Expected: cached functions that only load or build a value, and that ran under commit f0e4781, give the loop's
answer.

Neither makes up a name, writes a file, reads anything that has changed or lacks a pickle, and the program changes
neither value, so no row of the CHANGELOG applies. The control captures the two values instead.
"""

import functools
import operator
import time

import numpy as np
import xarray as xr
from _plain_common import CONTROL, answer_or_refusal, cluster, enter_scratch_folder, finish
from scipy.interpolate import UnivariateSpline

import treefold

enter_scratch_folder()
xr.Dataset({"vp": (("x", "z"), np.linspace(1.5, 4.5, 64).reshape(16, 4))}, {"x": np.arange(16)}).to_netcdf("model.nc")


@functools.cache
def model():
    return xr.load_dataset("model.nc")


@functools.cache
def statics():
    x = np.linspace(0, 16, 60)
    return UnivariateSpline(x, np.sin(x) + x, s=1)


print("the fastest velocity is", float(model()["vp"].max()))
dataset, spline = (model(), statics()) if CONTROL else (None, None)


def slowness(shot):
    return 1 / (dataset if CONTROL else model())["vp"][shot].values


def shift(shot):
    time.sleep(0.2)
    return float((spline if CONTROL else statics())(shot))


failed = []
with cluster() as nodes:
    for fn in (slowness, shift):
        got = answer_or_refusal(nodes, fn, operator.add, range(16))
        if not np.array_equal(got, treefold.serial_map_reduce(fn, operator.add, range(16))):
            failed.append(f"{fn.__name__}: {type(got).__name__}")
finish(not failed, f"got {failed or 'the answers of the loop'}")
