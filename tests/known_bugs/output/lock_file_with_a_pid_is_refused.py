"""`setup` and items may take one lock whose file says who holds it.

--control leaves the file empty.
"""

import fcntl
import os
import sys
import tempfile
import time

import treefold


def take_the_lock():
    with open(f"{folder}/lockfile", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write("" if "--control" in sys.argv else str(os.getpid()))


def migrate(shot):
    take_the_lock()
    os.makedirs(f"{folder}/workers/{os.getpid()}", exist_ok=True)
    while len(os.listdir(f"{folder}/workers")) < 2:
        time.sleep(0.01)
    return shot


with tempfile.TemporaryDirectory() as folder, treefold.Cluster.local(1, 2) as cluster:
    try:
        got = cluster.map_reduce(migrate, max, range(2), setup=take_the_lock, timeout=100)
    except treefold.ImpureFunction as refusal:
        got = refusal
print(f"got {got}; expected 1")
sys.exit(got != 1)
