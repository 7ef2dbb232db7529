"""Items make sure of a work folder with mkdir, and only some use it. The script removes it as it ends. Nothing has
changed for the restart, which starts afresh.

Exits 1 on the bug, 0 with --control (every item uses the folder).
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
os.chdir(top := tempfile.mkdtemp(prefix="t-saves-"))
atexit.register(shutil.rmtree, top, True)
Path("job.py").write_text(r"""
import operator, os, sys, time
import numpy as np, treefold
def die_once_saved(progress):
    if sys.argv[1] == "first" and progress.items_saved >= 8:
        os._exit(9)
import contextlib, shutil, tempfile
every = int(sys.argv[2])
def fn(shot):
    with contextlib.suppress(FileExistsError):
        os.mkdir("work")
    if shot % every == 0:  # a large one
        with tempfile.NamedTemporaryFile(dir="work") as file:
            file.write(b"wavefield")
    time.sleep(.05)
    return shot
def interrupt(progress):
    if sys.argv[1] == "first" and progress.items_saved >= 8:
        raise KeyboardInterrupt
try:
    with treefold.Cluster.local(nodes=1, workers=2) as cluster:
        cluster.map_reduce(fn, operator.add, range(40), checkpoint="saved", progress=interrupt)
finally:
    shutil.rmtree("work")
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


every = "1" if CONTROL else "10"
assert run("first", every).returncode
sys.exit(not resumed(run("second", every)))
