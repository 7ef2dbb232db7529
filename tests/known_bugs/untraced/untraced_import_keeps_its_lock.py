"""On a node that forbids ptrace, a program that a module's top level starts cannot remove its own file."""

import importlib
import operator
import sys
from pathlib import Path

import _no_ptrace  # noqa: F401

import treefold

Path("solver.py").write_text("import os\nos.system('touch $$.lock; rm $$.lock')\ndef solve(shot): return shot")
sys.path.insert(0, ".")
treefold.map_reduce(importlib.import_module("solver").solve, operator.add, range(4))
assert not [*Path().glob("*.lock")], "a lock was left"
