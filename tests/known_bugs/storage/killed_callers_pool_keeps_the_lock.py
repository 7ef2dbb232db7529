"""Expected: after its caller has been killed, the same call can be run again on the Zarr array.

The items come from a generator that prepares them in a process pool, whose idle workers outlive the killed script.
With --control they are prepared before the call, by a pool whose workers outlive it too.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE = (64, 1000)


def migrate(shot):
    time.sleep(0.5)
    return np.ones(SHAPE, "f4")


if "--caller" in sys.argv:
    pool = ProcessPoolExecutor(2, get_context("fork"))

    def prepared():
        yield from pool.map(abs, range(8))

    shots, image = list(prepared()) if rig.CONTROL else prepared(), zarr.open_array("image.zarr", mode="r+")
    treefold.map_reduce(migrate, treefold.add, shots, out=image, progress=lambda now: print(now.items_done, flush=True))
    sys.exit()

image = zarr.create_array("image.zarr", shape=SHAPE, dtype="f4")
with rig.nodes(1):
    caller = subprocess.Popen([sys.executable, *sys.argv, "--caller"], stdout=subprocess.PIPE, process_group=0)
    try:
        while int(caller.stdout.readline()) < 1:
            pass
        caller.kill()
        time.sleep(10)
        try:
            treefold.map_reduce(migrate, treefold.add, range(8), out=image, timeout=100)
            problem = "other values" * (not (image[...] == 8).all())
        except (ValueError, treefold.JobError) as error:
            problem = "10 s after the kill, " + repr(error).replace(os.getcwd(), "")
    finally:
        os.killpg(caller.pid, signal.SIGKILL)
        caller.wait()
rig.verdict(problem)
