"""Expected: a checkpointed script that is killed before its call has returned resumes when it is run again.

Its items append to a log, and the script notes each of its starts there. It is killed while it writes the result to
`out=`. With --control it is killed earlier, once half of the items are saved.
"""

import os
import subprocess
import sys

from _record_nodes import CONTROL, Node, kill, spawn, verdict, wait_for

SCRIPT = """
import time
import numpy as np, treefold, zarr

def note(text):
    with open("run.log", "a") as log:
        print(text, file=log)

def migrate(shot):
    time.sleep(0.3)
    note(f"shot {shot}")
    return np.full((2000, 100), shot, "f4")

def progress(now):
    if now.items_saved >= 32:
        open("half", "w").close()

note("started")
image = zarr.open_array("image.zarr", mode="a", shape=(2000, 100), chunks=(2, 100), dtype="f4")
treefold.map_reduce(migrate, treefold.add, range(64), checkpoint="saved", out=image, progress=progress)
open("returned", "w").close()
assert (image[...] == 2016).all()
"""
with open("job.py", "w") as file:
    file.write(SCRIPT)
node = Node("a", workers=2)
os.environ |= {"TREEFOLD_CLUSTER": node.address, "TREEFOLD_MIN_NODES": "1"}


def is_writing():
    return os.path.exists("half") and sum(len(files) for _, _, files in os.walk("image.zarr")) > 20


first_run = spawn([sys.executable, "job.py"])
assert wait_for((lambda: os.path.exists("half")) if CONTROL else is_writing, 100)
kill(first_run)
assert not os.path.exists("returned")
again = subprocess.run([sys.executable, "job.py"], capture_output=True, text=True, timeout=120)
said = (
    [line for line in again.stderr.splitlines() if line.startswith("treefold.")]
    or again.stderr.splitlines()
    or ["it resumed"]
)
verdict(again.returncode == 0, said[-1][:400])
