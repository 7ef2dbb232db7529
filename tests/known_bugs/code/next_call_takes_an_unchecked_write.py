"""A call writes to a module that only `fn` imports, and raises. With --control it does not write."""

import contextlib
import importlib
import sys
from pathlib import Path

from _compare import CONTROL

import treefold

Path("solver.py").write_text("GAIN = 1")
sys.path.insert(0, str(Path.cwd()))


def trial(gain):
    importlib.import_module("solver").GAIN = 1 if CONTROL else gain
    raise ValueError("unstable")


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    with contextlib.suppress(ValueError):
        cluster.map_reduce(trial, max, [2])
    sys.exit(cluster.map_reduce(lambda _: importlib.import_module("solver").GAIN, max, range(4)) != 1)
