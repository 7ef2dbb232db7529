"""Three equal jobs at once import a module that registers a colour map. --control: it registers none."""

import operator
import os
import sys
import time
from pathlib import Path

from _compare import CONTROL

import treefold

sys.path.insert(0, str(Path.cwd()))
Path("config.py").write_text("GAIN = 1")
Path("plots.py").write_text(
    "from config import GAIN\nimport matplotlib as m\n"
    + "m.colormaps.register(m.colormaps['gray'], name='seis')" * (not CONTROL)
)
__import__("config")


def fn(_):
    __import__("plots")
    time.sleep(0.1)
    return {os.getpid()}


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    began = time.time()
    jobs = [cluster.submit(fn, operator.or_, range(15)) for _ in range(3)]
    workers = set().union(*(job.result() for job in jobs))
print(len(workers), "workers for 45 items,", round(time.time() - began), "s")
sys.exit(len(workers) > 6)
