"""A plug-in that `fn` loads by name enters itself in a registry that the job uses. --control: no other thread."""

import contextlib
import importlib
import operator
import sys
import tempfile
from multiprocessing.pool import ThreadPool
from pathlib import Path

import treefold

HAS_A_POOL = "--control" not in sys.argv
folder = tempfile.TemporaryDirectory()
sys.path.insert(0, folder.name)
Path(folder.name, "steps.py").write_text("NAMES = []\n")
Path(folder.name, "agc.py").write_text("import steps\nsteps.NAMES.append(__name__)\nGAIN = 2\n")
steps, _ = map(importlib.import_module, ["steps", "agc"])


def shoot(name):
    with ThreadPool(1) if HAS_A_POOL else contextlib.nullcontext():
        return importlib.import_module(name).GAIN * len(steps.NAMES)


with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(shoot, operator.add, ["agc"] * 4) == 8
