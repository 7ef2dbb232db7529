"""Expected: a caller that is paused as its job begins does not make another user's job crawl.

It is paused before it has named all its model's blocks. With `--control` it is paused in the map.
"""

import operator
import sys
import time

import numpy as np
import psutil
from _nodes import Nodes, finish

import treefold

FIRST = """
import operator, os, signal, sys, threading, time, numpy as np, treefold
model = np.arange(90_000_000.0)

def pause():
    while not any(job["state"] == sys.argv[2] for job in cluster.status()[0]["jobs"]):
        pass
    os.kill(os.getpid(), signal.SIGSTOP)

cluster = treefold.Cluster(sys.argv[1])
threading.Thread(target=pause).start()
cluster.map_reduce(lambda shot: time.sleep(1) or model[shot], operator.add, range(4))
"""
model = -np.arange(40_000_000.0)
with Nodes() as nodes:
    address, state = nodes.start(workers=4), "ready" if "--control" in sys.argv else "fetching"
    first = psutil.Popen([sys.executable, "-c", FIRST, address, state], env=nodes.env)
    try:
        while first.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.05)
        with treefold.Cluster(address, key=nodes.key) as cluster:
            began = time.monotonic()
            try:
                got = cluster.map_reduce(lambda _: time.sleep(0.01) or model[1], operator.add, range(2000), timeout=45)
            except treefold.JobError as error:
                got = repr(error)
    finally:
        first.kill()
    finish(got == -2000, f"{got} after {time.monotonic() - began:.0f} s", "-2000.0 after about 17 s")
