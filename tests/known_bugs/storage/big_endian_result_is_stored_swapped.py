"""Expected: a big-endian result, as from FITS or SEG-Y records, is stored with its values, or refused with TypeError.

The records are summed in place, so the sum keeps their byte order. With --control they are little-endian.
"""

import operator

import _storage_rig as rig
import h5py
import numpy as np
import zarr

import treefold

SHAPE, RECORD = (64, 100), "<f4" if rig.CONTROL else ">f4"


def read(shot):
    return np.fromfile(f"shot{shot}.bin", RECORD).reshape(SHAPE)


for shot in range(8):
    np.full(SHAPE, shot + 1, RECORD).tofile(f"shot{shot}.bin")

problems = []
with treefold.Cluster.local(1, 2, "1GB") as cluster, h5py.File("stack.h5", "w") as file:
    wanted = cluster.map_reduce(read, operator.iadd, range(8))
    targets = {
        "a Zarr folder": zarr.create_array("stack.zarr", shape=SHAPE, dtype="f4"),
        "an ndarray": np.zeros(SHAPE, "f4"),
        "a map of the records' dtype": np.memmap("stack.bin", RECORD, "w+", shape=SHAPE),
        "h5py": file.create_dataset("stack", SHAPE, "f4"),
    }
    for name, target in targets.items():
        try:
            cluster.map_reduce(read, operator.iadd, range(8), out=target)
        except TypeError:
            assert not rig.CONTROL
            continue
        if not np.array_equal(target[...], wanted):
            problems.append(f"{target[0, 0]:.3g} in {name}")
rig.verdict(problems and f"the calls succeeded, but for {wanted[0, 0]} they left " + ", ".join(problems))
