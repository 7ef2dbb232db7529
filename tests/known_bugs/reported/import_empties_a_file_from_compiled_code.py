"""A worker's import leaves the results file alone, also if the module opens it through a C library.

With --control the module uses Python's `open`.
"""

import contextlib
import importlib
import operator
import sys
from pathlib import Path

import treefold

START = (
    'open("results.txt", "w").close()' if "--control" in sys.argv else 'ctypes.CDLL(None).creat(b"results.txt", 0o644)'
)
Path("solver.py").write_text(f"import ctypes\n{START}\n\ndef solve(shot):\n    return shot\n")
sys.path.insert(0, ".")
solver = importlib.import_module("solver")
Path("results.txt").write_text("a day's work")
with contextlib.suppress(treefold.JobError):
    treefold.map_reduce(solver.solve, operator.add, range(4))
assert Path("results.txt").read_text() == "a day's work", "the file was emptied"
