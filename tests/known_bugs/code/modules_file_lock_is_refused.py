"""A module's `filelock.FileLock` has no state to lose. --control: `fn` makes the lock."""

import importlib
import operator
import pathlib
import sys
import tempfile

import treefold

folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
pathlib.Path(folder.name, "shots.py").write_text(f"""
import filelock
LOCK = filelock.FileLock(__file__ + ".lock")
def shoot(i):
    with {"filelock.FileLock(__file__ + '.lock')" if "--control" in sys.argv else "LOCK"}:
        return i
""")
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(importlib.import_module("shots").shoot, operator.add, range(4)) == 6
