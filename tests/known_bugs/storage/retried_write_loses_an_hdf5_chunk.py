"""Expected: after one failed write, an h5py dataset holds the result, or the call raises the disk's error.

The dataset is chunked, has h5py's default settings and holds an earlier image. One write of its file fails with
EIO, and all others succeed. With --control none fails. It needs root, FUSE and fusepy.
"""

import os

import _storage_disk as disk
import _storage_rig as rig
import h5py
import numpy as np

import treefold

rig.in_own_mount_namespace()
SHAPE = (4096, 2048)


def migrate(shot):
    return np.full(SHAPE, shot, "f4")


os.mkdir(disk.BACK)
with h5py.File(f"{disk.BACK}/image.h5", "w") as file:
    file.create_dataset("image", data=np.full(SHAPE, 7, "f4"), chunks=(128, 128))

with disk.mounted(failing_write=0 if rig.CONTROL else 20) as front, treefold.Cluster.local(1, 2, "2GB") as cluster:
    try:
        with h5py.File(f"{front}/image.h5", "r+") as file:
            cluster.map_reduce(migrate, treefold.add, range(4), out=file["image"], timeout=200)
    except (OSError, RuntimeError, treefold.JobError) as error:
        rig.verdict(repr(error) * rig.CONTROL)

with h5py.File(f"{disk.BACK}/image.h5") as file:
    stored = file["image"][...]
wrong = stored[stored != 6]
rig.verdict(wrong.size and f"the call and the file's close succeeded, but {wrong.size:,} cells are {wrong[0]} for 6.0")
