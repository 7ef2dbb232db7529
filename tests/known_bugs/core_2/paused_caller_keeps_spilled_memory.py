"""Expected: a node keeps to --memory when it moves a paused caller's result to disk, to make room for another job.

The caller is paused while it fetches its result. With `--control` it is paused before that, in the map.
"""

import operator
import sys
import time

import numpy as np
import psutil
from _nodes import Nodes, finish

import treefold

LIMIT = 1_000_000_000
FIRST = """
import operator, os, signal, sys, time, psutil, treefold

def fn(item):
    time.sleep(1)
    return b"x" * 300_000_000

def pause(progress):
    if progress.phase == ("map" if "--control" in sys.argv else "reduce"):
        while progress.phase == "reduce" and psutil.Process().memory_info().rss < 100e6:
            time.sleep(0.001)
        os.kill(os.getpid(), signal.SIGSTOP)

treefold.map_reduce(fn, operator.add, range(1), cluster=sys.argv[1], progress=pause)
"""
model = np.arange(100_000_000.0)
with Nodes() as nodes:
    address = nodes.start(workers=1, memory=str(LIMIT))
    first = psutil.Popen([sys.executable, "-c", FIRST, address, *sys.argv[1:]], env=nodes.env)
    try:
        while first.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.05)
        with treefold.Cluster(address, key=nodes.key) as cluster:
            job = cluster.submit(lambda shot: time.sleep(1) or model[shot], operator.add, range(4), timeout=45)
            samples = []
            while not job.done():
                samples.append(nodes.memory(address))
                time.sleep(0.1)
            assert job.result() == 6
    finally:
        first.kill()
    peak = sorted(samples)[-5]
    finish(peak <= LIMIT, f"{peak / 1e6:.0f} MB", f"at most {LIMIT / 1e6:.0f} MB")
