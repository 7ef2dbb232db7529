"""A module changes a copy of a store in memory, and never the file. It needs PyTables. `--control` only reads."""

import importlib
import operator
import sys
from pathlib import Path

import tables
from _compare import CONTROL

import treefold

with tables.open_file("survey.h5", "w") as file:
    file.create_array("/", "shots", [7])
Path("survey.py").write_text(f"""
import tables
with tables.open_file("survey.h5", "a", driver="H5FD_CORE", driver_core_backing_store=0) as file:
    file.root.shots[0] {"" if CONTROL else "= 0"}
del file
def shoot(shot):
    return shot
""")
sys.path.insert(0, str(Path.cwd()))
with treefold.Cluster.local(workers=2) as cluster:
    sys.exit(cluster.map_reduce(importlib.import_module("survey").shoot, operator.add, range(8)) != 28)
