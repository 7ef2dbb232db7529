"""A program that fn starts has the `OMP_NUM_THREADS` that the user's module has set for it.

With --control the variable has another name.
"""

import importlib
import operator
import sys
from pathlib import Path

import treefold

NAME = "SOLVER_THREADS" if "--control" in sys.argv else "OMP_NUM_THREADS"
Path("solver.py").write_text(
    f"import os, subprocess\nos.environ['{NAME}'] = '3'\n\n"
    f"def solve(shot):\n    return int(subprocess.check_output('echo ${NAME}', shell=True))\n"
)
sys.path.insert(0, ".")
got = treefold.map_reduce(importlib.import_module("solver").solve, operator.add, range(4))
assert got == 12, got
