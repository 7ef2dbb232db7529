"""Expected: a job whose result fits on the target's disk finishes, although one of two nodes is killed while staging.

The result takes 201 MB, in 8 chunks, and the disk has a tenth more. With --control no node is killed. It needs
root.
"""

import glob
import os
import shutil
import signal
import subprocess
import sys
import time

import _storage_rig as rig
import numpy as np
import zarr

import treefold

rig.in_own_mount_namespace()
SHAPE, TRIALS = (8, 2048, 3072), 4


def migrate(shot):
    time.sleep(0.5)
    return treefold.Window(np.full((1, *SHAPE[1:]), shot + 1, "f4"), (shot, 0, 0), SHAPE)


if "--caller" in sys.argv:
    image = zarr.create_array("small/image.zarr", shape=SHAPE, chunks=(1, *SHAPE[1:]), dtype="f4", compressors=None)
    try:
        treefold.map_reduce(migrate, treefold.add, range(8), out=image, timeout=100)
    except OSError as error:
        sys.exit(repr(error))
    sys.exit(image[:, -1, -1].tolist() != [*range(1, 9)])


def has_written(node):
    try:
        paths = [path for path in glob.glob(f"/proc/{node.pid}/fd/*") if os.readlink(path).startswith(disk)]
        return sum(os.stat(path).st_size for path in paths) > 24e6
    except OSError:
        return False


disk = rig.small_disk("small", str(int(1.1 * 4 * np.prod(SHAPE))))
for _ in range(1 if rig.CONTROL else TRIALS):
    with rig.nodes(2, memory="2GB") as (_, node):
        caller = subprocess.Popen([sys.executable, __file__, "--caller"], stderr=subprocess.PIPE, text=True)
        while not rig.CONTROL and caller.poll() is None:
            if has_written(node):
                node.send_signal(signal.SIGKILL)
                break
        said = caller.communicate()[1].strip().splitlines()
    if caller.returncode:
        rig.verdict(f"the job failed with {said[-1:]}")
    shutil.rmtree(f"{disk}/image.zarr")
rig.verdict("")
