"""On a node that forbids ptrace, an import empties a file from C only in its third run, which follows the trial."""

import contextlib
import importlib
import operator
import sys
from pathlib import Path

import _no_ptrace  # noqa: F401

import treefold

Path("solver.py").write_text("""
import ctypes, os
with open("runs", "a") as runs:
    runs.write("x")
if os.path.getsize("runs") == 3:
    ctypes.CDLL(None).creat(b"results", 0o644)
def solve(shot): return shot
""")
sys.path.insert(0, ".")
solver = importlib.import_module("solver")
Path("results").write_text("a day's work")
with (
    treefold.Cluster.local(workers=2 if "--control" in sys.argv else 1) as cluster,
    contextlib.suppress(treefold.JobError),
):
    cluster.map_reduce(solver.solve, operator.add, range(4))
assert Path("results").read_text() == "a day's work", "the file was emptied"
