"""A file that a captured HDF5 file links to is replaced after `submit`. With --control it stays."""

import os
import pathlib
import sys
import tempfile
import time

import h5py

import treefold

folder = tempfile.TemporaryDirectory()
os.chdir(folder.name)


def write(velocity):
    with h5py.File("new.h5", "w") as file:
        file["vp"] = [velocity]
    os.replace("new.h5", "part.h5")


def fn(_):
    while not os.path.exists("go"):
        time.sleep(0.01)
    return model["vp"][0]


write(1)
with h5py.File("model.h5", "w") as model:
    model["vp"] = h5py.ExternalLink("part.h5", "vp")
with h5py.File("model.h5") as model, treefold.Cluster.local(nodes=1, workers=1) as cluster:
    job = cluster.submit(fn, max, range(2))
    if "--control" not in sys.argv:
        write(2)
    pathlib.Path("go").touch()
    try:
        sys.exit(int(job.result() != 1))
    except (treefold.InputChanged, OSError) as error:
        print("refused:", error)
