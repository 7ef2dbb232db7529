"""Items may each add a Zarr attribute, if they open the group under a lock.

--control lists the group in ignore_files=.
"""

import fcntl
import sys
import tempfile
import time

import zarr

import treefold


def note(shot):
    time.sleep(0.5)
    with open(f"{folder}/lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        zarr.open_group(survey).attrs[str(shot)] = shot
    return shot


with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(1, 2) as cluster:
    zarr.create_group(survey := f"{folder}/survey")
    cluster.map_reduce(note, max, range(16), ignore_files=[survey] if "--control" in sys.argv else [])
    sys.exit(len(zarr.open_group(survey).attrs) != 16)
