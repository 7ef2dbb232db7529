"""A worker's import leaves the results file alone, also through a C library on a node that forbids ptrace."""

import contextlib
import importlib
import operator
import sys
from pathlib import Path

import _no_ptrace  # noqa: F401

import treefold

Path("solver.py").write_text("import ctypes\nctypes.CDLL(None).creat(b'results', 0o644)\ndef solve(shot): return shot")
sys.path.insert(0, ".")
solver = importlib.import_module("solver")
Path("results").write_text("a day's work")
with contextlib.suppress(treefold.JobError):
    treefold.map_reduce(solver.solve, operator.add, range(4))
assert Path("results").read_text() == "a day's work", "the file was emptied"
