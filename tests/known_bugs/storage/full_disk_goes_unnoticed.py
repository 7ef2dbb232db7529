"""Expected: if the target's disk is full, the call raises.

A result of 8 MB goes to a PyTables array and to a compressed netCDF variable, each on a disk of 4 MB. With
--control the disks have 40 MB. It needs root.
"""

import contextlib
import os
import warnings

import _storage_rig as rig
import netCDF4
import numpy as np
import tables

import treefold

rig.in_own_mount_namespace()
SHAPE, SIZE = (2048, 1024), "40m" if rig.CONTROL else "4m"


def migrate(shot):
    return np.random.default_rng(shot).random(SHAPE, "f4")


def in_pytables(path):
    file = tables.open_file(path, "w")
    return file, file.create_carray("/", "image", tables.Float32Atom(), SHAPE), lambda: tables.open_file(path).root


def in_netcdf(path):
    file = netCDF4.Dataset(path, "w")
    axes = [file.createDimension(name, size) for name, size in zip("xz", SHAPE, strict=False)]
    return file, file.createVariable("image", "f4", axes, zlib=True), lambda: netCDF4.Dataset(path)


wanted, problems = treefold.serial_map_reduce(migrate, treefold.add, range(4)), []
with treefold.Cluster.local(1, 2, "1GB") as cluster:
    for make in (in_pytables, in_netcdf):
        file, image, reopen = make(os.path.join(rig.small_disk(make.__name__, SIZE), "image"))
        try:
            cluster.map_reduce(migrate, treefold.add, range(4), out=image)
        except (OSError, RuntimeError, TypeError, treefold.JobError):
            assert not rig.CONTROL
            with contextlib.suppress(Exception):
                file.close()
            continue
        try:
            file.close()
            if wrong := np.count_nonzero(np.asarray(reopen()["image"][:]) != wanted):
                problems.append(f"{make.__name__}: the file closed with no error, and {wrong:,} cells are wrong")
        except (OSError, RuntimeError) as error:
            problems.append(f"{make.__name__}: the result is not on the disk ({error})")
warnings.simplefilter("ignore")  # about the files that are still open
rig.verdict(problems and "the calls succeeded; " + "; ".join(problems))
