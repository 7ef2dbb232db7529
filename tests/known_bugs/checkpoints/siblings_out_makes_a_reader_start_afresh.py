"""A checkpointed job reads one array of a consolidated Zarr group (format 3). Meanwhile another job stores into
another array of it with out=. Every byte that the first read is the same, but it starts afresh.

Exits 1 on the bug, 0 with --control (the other job assigns its result itself).
"""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CONTROL = "--control" in sys.argv
os.chdir(top := tempfile.mkdtemp(prefix="saves-"))
atexit.register(shutil.rmtree, top, True)
Path("job.py").write_text(r"""
import operator, os, sys, time
import numpy as np, treefold
def die_once_saved(progress):
    if sys.argv[1] == "first" and progress.items_saved >= 8:
        os._exit(9)
import zarr
if sys.argv[1] == "make":
    group = zarr.open_group("survey.zarr", mode="w")
    group.create_array("traces", data=np.ones((160, 100)), chunks=(1, 100))
    group.create_array("image", shape=(300, 100), chunks=(1, 100), dtype="f8")
    zarr.consolidate_metadata("survey.zarr")
    sys.exit()
def fn(shot):
    time.sleep(.05)
    return zarr.open_group("survey.zarr", mode="r")["traces"][shot]
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    if sys.argv[1] in ("out", "assign"):
        image = zarr.open_array("survey.zarr/image", mode="r+")
        time.sleep(2)
        options = {"out": image} if sys.argv[1] == "out" else {}
        for _ in range(3):
            result = cluster.map_reduce(lambda i: np.ones((300, 100)), operator.add, range(2), **options)
            if result is not image:
                image[:] = result
    else:
        progress = lambda p: p.items_saved >= 128 and die_once_saved(p)
        cluster.map_reduce(fn, operator.add, range(160), checkpoint="saved", progress=progress)
print("resumed", treefold.last_report().items_resumed, file=sys.stderr)
""")


def run(*args):
    done = subprocess.run([sys.executable, "job.py", *args], capture_output=True, text=True, timeout=120)
    print(
        args,
        "status",
        done.returncode,
        *[line[:400] for line in done.stderr.splitlines() if line[:1] != " "][-4:],
        sep="\n   ",
    )
    time.sleep(1)
    return done


def resumed(done):
    return done.returncode == 0 and "resumed 0" not in done.stderr


run("make")
other = subprocess.Popen([sys.executable, "job.py", "assign" if CONTROL else "out"])
assert run("first").returncode == 9 and other.wait() == 0
sys.exit(not resumed(run("second")))
