"""`op` joins HDF5 files through a function in an object's field. With --control it has `check_op=False`."""

import sys
import tempfile
import types

import h5py
import numpy as np

import treefold


def join(a, b):
    with h5py.File(a, "a") as left, h5py.File(b) as right:
        rows = np.r_[left["x"][:], right["x"][:]]
        del left["x"]
        left["x"] = rows
    return a


def shot(item):
    with h5py.File(path := f"{folder}/{item}.h5", "w") as file:
        file["x"] = [item]
    return path


steps = types.SimpleNamespace(merge=join)
with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(workers=2) as cluster:
    try:
        path = cluster.map_reduce(shot, lambda a, b: steps.merge(a, b), range(16), check_op="--control" not in sys.argv)
    except treefold.NotAssociative:
        sys.exit(0)
    with h5py.File(path) as file:
        sys.exit(file["x"][:].tolist() != [*range(16)])
