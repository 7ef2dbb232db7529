"""`fn` tries an optional module and appends a row, in three calls. With `--control` it can be imported twice."""

import contextlib
import importlib
import operator
import sys
from pathlib import Path

from _compare import CONTROL

import treefold

Path("config.py").write_text("DPI = 1\n")
only_once = "" if CONTROL else "multiprocessing.set_start_method('spawn')"
Path("plots.py").write_text(f"import config, multiprocessing\n{only_once}\n")
sys.path.insert(0, str(Path.cwd()))
importlib.import_module("config")


def shoot(shot):
    with contextlib.suppress(Exception):
        importlib.import_module("plots")
    with open("rows", "a") as rows:
        rows.write(f"{shot}\n")
    return shot


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    for first in 0, 10, 20:
        cluster.map_reduce(shoot, operator.add, range(first, first + 10), retries=0)
sys.exit(len(Path("rows").read_text().split()) != 30)
