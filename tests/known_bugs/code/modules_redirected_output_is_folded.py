"""A module points `sys.stdout` at a file, and `fn` prints a row for each shot. `--control` names the file instead."""

import importlib
import operator
import sys
from pathlib import Path

from _compare import CONTROL

import treefold

name = "TABLE" if CONTROL else "sys.stdout"
Path("picker.py").write_text(f"""
import sys
{name} = open("picks.txt", "a", buffering=1)
def pick(shot):
    print(shot % 2, file={name})
    return 1
""")
sys.path.insert(0, str(Path.cwd()))
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(importlib.import_module("picker").pick, operator.add, range(8))
rows = sorted(Path("picks.txt").read_text().splitlines())
print(rows, file=sys.stderr)
sys.exit(rows != ["0"] * 4 + ["1"] * 4)
