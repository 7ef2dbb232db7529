"""Expected: two processes that take turns at one memory map, under `fcntl.lockf`, both leave their sums in it.

The manual says to give such a target to one process at a time. So each locks the file, calls `map_reduce` with the
map's values as `initial` and the map as `out`, and unlocks. With --control the lock is `fcntl.flock`'s.
"""

import fcntl
import os
import subprocess
import sys
import time

import _outside_rig as rig
import numpy as np

import treefold

CELLS, ITEMS = 20_000_000, 4
lock = fcntl.flock if rig.CONTROL else fcntl.lockf


def shot(item):
    time.sleep(0.5)
    return np.ones(CELLS, "f4")


if "--add" in sys.argv:
    with treefold.Cluster.local(workers=1) as cluster, open("stack.f4", "r+b") as file:
        stack = np.memmap(file, "f4", "r+")
        os.mkdir(f"ready/{os.getpid()}")
        while len(os.listdir("ready")) < 2:
            time.sleep(0.05)
        lock(file, fcntl.LOCK_EX)
        cluster.map_reduce(shot, treefold.add, range(ITEMS), initial=np.array(stack), out=stack)
        lock(file, fcntl.LOCK_UN)
    sys.exit()

os.mkdir("ready")
np.zeros(CELLS, "f4").tofile("stack.f4")
callers = [subprocess.Popen([sys.executable, *sys.argv, "--add"]) for _ in range(2)]
try:
    statuses = [each.wait(100) for each in callers]
finally:
    for each in callers:
        each.kill()
if any(statuses):
    rig.verdict(f"the callers ended with {statuses}")
stored = np.fromfile("stack.f4", "f4")
short = np.count_nonzero(stored != 2 * ITEMS)
rig.verdict(f"both calls succeeded, but {short} cells hold {stored.min()} for {2 * ITEMS}" if short else "")
