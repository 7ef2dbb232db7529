"""An item that imports a module in the middle of a row leaves that row whole. --control: no `buffering=`."""

import importlib
import operator
import sys
import time
from pathlib import Path

import treefold

BUFFERING = -1 if "--control" in sys.argv else 1 << 16
Path("units.py").write_text("NAME = 'ms'")
sys.path.insert(0, str(Path.cwd()))


def wait_for(name):
    while not Path(name).exists():
        time.sleep(0.05)


def pick(shot):
    if shot:
        wait_for("imported")
    with open("rows.txt", "a", buffering=BUFFERING) as rows:
        rows.write(f"{shot} ")
        rows.write(f"{'x' * 9000} ")
        if not shot:
            importlib.import_module("units")
            Path("imported").touch()
            wait_for("written 1")
        rows.write("ms\n")
    Path(f"written {shot}").touch()
    return 1


with treefold.Cluster.local(2, 1) as cluster:
    cluster.map_reduce(pick, operator.add, range(2), timeout=60)
assert (fields := [len(row.split()) for row in Path("rows.txt").read_text().splitlines()]) == [3, 3], fields
