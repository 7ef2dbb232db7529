"""Expected: once a call has returned, its result can be read from the HDF5 or netCDF file, whatever befalls the
caller.

Each file has an earlier image, compressed. The caller gets SIGTERM, as at a batch job's time limit, a second after
its call has returned. A Zarr array and a memory map are tried too. With --control the caller ends by itself.
"""

import subprocess
import sys
import time

import _storage_rig as rig
import h5py
import netCDF4
import numpy as np
import zarr

import treefold

SHAPE = (512, 1024)
OPENERS = {
    "image.zarr": lambda name, mode: zarr.open_array(name, mode=mode),
    "image.npy": lambda name, mode: np.load(name, mmap_mode=mode),
    "image.h5": lambda name, mode: h5py.File(name, mode)["image"],
    "image.nc": lambda name, mode: netCDF4.Dataset(name, mode)["image"],
}


def migrate(shot):
    return np.random.default_rng(shot).random(SHAPE, "f4")


if "--caller" in sys.argv:
    image = OPENERS[sys.argv[-1]](sys.argv[-1], "r+")
    treefold.map_reduce(migrate, treefold.add, range(4), out=image)
    print("returned", flush=True)
    sys.stdin.read()
    sys.exit()

earlier, wanted, problems = np.full(SHAPE, 7, "f4"), treefold.serial_map_reduce(migrate, treefold.add, range(4)), []
zarr.create_array("image.zarr", data=earlier)
np.save("image.npy", earlier)
with h5py.File("image.h5", "w") as file:
    file.create_dataset("image", data=earlier, compression="gzip")
with netCDF4.Dataset("image.nc", "w") as file:
    axes = [file.createDimension(name, size) for name, size in zip("xz", SHAPE, strict=False)]
    file.createVariable("image", "f4", axes, zlib=True)[:] = earlier

with rig.nodes(1):
    for name, opener in OPENERS.items():
        argv = [sys.executable, __file__, "--caller", name]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
            assert caller.stdout.readline() == b"returned\n"
            time.sleep(1)
            if not rig.CONTROL:
                caller.terminate()
                caller.wait()
        try:
            if wrong := np.count_nonzero(np.asarray(opener(name, "r")[...]) != wanted):
                problems.append(f"{name} lacks the result in {wrong:,} of {wanted.size:,} cells")
        except (OSError, RuntimeError) as error:
            problems.append(f"{name} has neither image: {error}")
rig.verdict(problems and "the calls had returned, but " + "; ".join(problems))
