"""A job only sleeps while another's `fn` imports a module. With `--control` the script imports the modules too."""

import importlib
import operator
import sys
import time
from pathlib import Path

from _compare import CONTROL

import treefold

Path("config.py").write_text("GAIN = 1\n")
Path("filters.py").write_text("GAIN = 1\n")
Path("solver.py").write_text("from config import GAIN\n")
sys.path.insert(0, str(Path.cwd()))
for name in ["config", "filters", "solver"] if CONTROL else ["config"]:
    importlib.import_module(name)


def gain_of(name):
    return importlib.import_module(name).GAIN


def pure(_):
    Path("begun").touch()
    time.sleep(0 if Path("ended").exists() else 0.1)
    return 1


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(gain_of, max, ["filters"])
    job = cluster.submit(pure, operator.add, range(1000))
    while not (Path("begun").exists() or job.done()):
        time.sleep(0.05)
    cluster.map_reduce(gain_of, max, ["solver"])
    Path("ended").touch()
    sys.exit(job.result() != 1000)
