"""A module that only fn imports reads a variable, which changes between two calls. --control: no node joins between."""

import operator
import os
import sys
import time
from pathlib import Path

from _nodes import node

import treefold

Path("solver.py").write_text("import os\nGAIN = os.environ['GAIN']")
sys.path.insert(0, os.getcwd())


def fn(_):
    import solver

    time.sleep(0.2)
    return {solver.GAIN}


with treefold.Cluster(first := node("127.0.0.1:0")) as cluster:
    os.environ["GAIN"] = "1"
    assert cluster.map_reduce(fn, operator.or_, range(4)) == {"1"}
    if "--control" not in sys.argv:
        node("127.0.0.1:0", "--join", first)
        while len(cluster.status()) < 2:
            time.sleep(0.1)
    os.environ["GAIN"] = "2"
    assert cluster.map_reduce(fn, operator.or_, range(32)) == {"1"}
