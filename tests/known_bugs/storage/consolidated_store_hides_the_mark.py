"""Expected: a Zarr array whose caller was killed while publishing shows `treefold_unfinished`, or is all old or new.

xarray makes the store, with its defaults, and it is read as a group. With --control it is not consolidated.
"""

import os
import subprocess
import sys
import time
import warnings

import _storage_rig as rig
import numpy as np
import zarr

import treefold

warnings.simplefilter("ignore")
SHAPE = (2000, 64)

if "--caller" in sys.argv:
    image = zarr.open_group("survey.zarr", mode="r+")["image"]
    treefold.map_reduce(lambda shot: np.ones(SHAPE, "f4"), treefold.add, range(4), out=image)
    sys.exit()

import xarray  # noqa: E402

survey = xarray.Dataset({"image": (("x", "z"), np.full(SHAPE, 7, "f4"))})
with rig.nodes(1):
    for _ in range(3):
        survey.to_zarr("survey.zarr", mode="w", encoding={"image": {"chunks": (1, 64)}}, consolidated=not rig.CONTROL)
        earlier = os.stat(chunk := "survey.zarr/image/c/0/0").st_ino
        caller = subprocess.Popen([sys.executable, __file__, "--caller"])
        while caller.poll() is None and os.stat(chunk).st_ino == earlier:
            time.sleep(0.001)
        caller.kill()
        caller.wait()
        image = zarr.open_group("survey.zarr", mode="r")["image"]
        if 0 < (old := np.count_nonzero(image[:, 0] == 7)) < SHAPE[0] and "treefold_unfinished" not in image.attrs:
            rig.verdict(f"{old:,} of {SHAPE[0]:,} rows are old, and the array has no mark")
rig.verdict("")
