"""Expected: if a submitted job's netCDF file is closed before the job ends, the job fails, and no other file changes.

That is so for h5py. The script submits inside `with Dataset(...)`, and then opens its raw data to add an attribute.
With --control it waits for the job inside the first block.
"""

import time

import _storage_rig as rig
import netCDF4
import numpy as np

import treefold

SHAPE = (300, 1000)


def migrate(shot):
    time.sleep(0.5)
    return np.ones(SHAPE, "f4")


def variable_in(file, name):
    return file.createVariable(
        name, "f4", [file.createDimension(axis, size) for axis, size in zip("xz", SHAPE, strict=False)]
    )


with netCDF4.Dataset("raw.nc", "w") as file:
    variable_in(file, "traces")[:] = 7

with treefold.Cluster.local(1, 2, "1GB") as cluster:
    with netCDF4.Dataset("image.nc", "w") as file:
        try:
            job = cluster.submit(migrate, treefold.add, range(4), out=variable_in(file, "image"))
        except (TypeError, ValueError):
            rig.verdict("")
        if rig.CONTROL:
            job.result()
    with netCDF4.Dataset("raw.nc", "r+") as file:
        file.migrated = "no" if job.exception() else "yes"

with netCDF4.Dataset("raw.nc") as file:
    changed = np.count_nonzero(file["traces"][:] != 7)
rig.verdict(changed and f"the job's exception is {job.exception()}, and its result is in {changed:,} cells of raw.nc")
