"""Expected: calls that store into separate slices of one memory map each leave their result's bits there.

Eight jobs are submitted, each with `out=volume[k]`. The file lies on a file system that has no fallocate(2), as NFS
before 4.2 has none. Here that is ramfs. With --control it is tmpfs, which has the call. Up to 15 trials are made.
"""

import os

import _outside_rig as rig

rig.in_own_namespaces("--mount")

import numpy as np  # noqa: E402

import treefold  # noqa: E402

SLICES, CELLS, ITEMS = 8, 4_000_000, 4
folder = rig.mounted("tmpfs" if rig.CONTROL else "ramfs", "disk")


def shot(item):
    return np.full(CELLS, 1.1 + item, "f4")


def trial(cluster, path):
    volume = np.lib.format.open_memmap(path, "w+", "f4", (SLICES, CELLS))
    jobs = [cluster.submit(shot, treefold.add, range(k, k + ITEMS), out=volume[k]) for k in range(SLICES)]
    for job in jobs:
        job.result(timeout=150)
    stored = np.load(path, mmap_mode="r")
    os.remove(path)
    for k in range(SLICES):
        wanted = treefold.serial_map_reduce(shot, treefold.add, range(k, k + ITEMS))
        if len(wrong := np.flatnonzero(stored[k] != wanted)):
            at = wrong[0]
            return f"every call succeeded, but volume[{k}, {at}] is {stored[k, at]} for {wanted[at]}"
    return ""


with treefold.Cluster.local(workers=2) as cluster:
    for number in range(1, 16):
        if problem := trial(cluster, f"{folder}/volume.npy"):
            problem = f"trial {number}: {problem}"
            break
rig.verdict(problem)
