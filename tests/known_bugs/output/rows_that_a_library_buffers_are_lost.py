"""Rows that items hand to a library are written when the script asks it to, or the job is refused.

The library has no `close`, `flush` or exit handler. With --control the items run in a loop.
"""

import importlib
import operator
import os
import sys
from pathlib import Path

import treefold

(folder := Path("site-packages").resolve()).mkdir(exist_ok=True)
(folder / "ledger.py").write_text("""
_rows = []
def add(row): _rows.append(row)
def save(path): open(path, "w").write(" ".join(map(str, _rows)))
""")
sys.path.append(str(folder))
os.environ["PYTHONPATH"] = str(folder)
ledger = importlib.import_module("ledger")


def pick(shot):
    ledger.add(shot)
    return 1


try:
    sum(map(pick, range(8))) if "--control" in sys.argv else treefold.map_reduce(pick, operator.add, range(8))
except treefold.ImpureFunction:
    sys.exit(0)
ledger.save("rows.txt")
assert len(rows := Path("rows.txt").read_text().split()) == 8, rows
