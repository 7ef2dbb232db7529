"""On a node that forbids ptrace, an import's trial ends early, and the import itself then empties a file from C.

The trial is a fork, which cannot fetch a module whose name is computed.
"""

import contextlib
import importlib
import operator
import sys
from pathlib import Path

import _no_ptrace  # noqa: F401

import treefold

Path("solver.py").write_text("""
import ctypes, importlib
importlib.import_module(open("plugin").read())
ctypes.CDLL(None).creat(b"results", 0o644)
def solve(shot): return shot
""")
Path("plugin").write_text("acoustic")
Path("acoustic.py").touch()
sys.path.insert(0, ".")
with treefold.Cluster.local(workers=1) as cluster:
    solver = importlib.import_module("solver")
    Path("results").write_text("a day's work")
    with contextlib.suppress(treefold.JobError):
        cluster.map_reduce(solver.solve, operator.add, range(4))
assert Path("results").read_text() == "a day's work", "the file was emptied"
