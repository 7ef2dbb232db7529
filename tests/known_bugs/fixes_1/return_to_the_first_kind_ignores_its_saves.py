"""A job that comes back to its first kind of node goes on from what it saved there.

Two nodes of different kinds are killed and restarted in turn. With --control none is.
"""

import operator
import os
import sys
import tempfile
import threading
import time
import warnings

from _nodes import Nodes, finish

import treefold

warnings.simplefilter("ignore")
is_control = "--control" in sys.argv
with Nodes() as nodes, tempfile.TemporaryDirectory(dir=".") as place:
    first, other = nodes.start(), nodes.start(env={"OPENBLAS_CORETYPE": "Nehalem"})
    os.environ["TREEFOLD_KEY"], marks, seen = nodes.key, os.path.abspath(place), []

    def fn(item):
        time.sleep(0.1)
        if item == 0:
            with open(f"{marks}/{'zero'[item:]}", "a") as file:
                file.write("x")
        return 1

    def faults():
        while not seen or seen[-1].items_saved < 64:
            time.sleep(0.05)
        nodes.kill(first)
        while seen[-1].items_saved >= 64:
            time.sleep(0.05)
        while not seen[-1].items_saved:
            time.sleep(0.05)
        nodes.start(first)
        time.sleep(2)
        nodes.kill(other)

    if not is_control:
        threading.Thread(target=faults, daemon=True).start()
    with treefold.Cluster([first, other]) as cluster:
        cluster.map_reduce(fn, operator.add, range(160), checkpoint=f"{place}/saved", progress=seen.append, timeout=90)
    times = os.path.getsize(f"{marks}/zero")
finish(times <= 2, f"item 0 mapped {times} times", "at most once on each kind")
