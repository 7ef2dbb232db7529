"""A caller that was paused as its job began, and is resumed, waits for another user's job although a node is free.

Its model no longer fits on the small node, beside the other's. The large node has room and idle cores, but it gets half
of the model only from the small one, which fetches nothing. With --control both nodes are large.
"""

import operator
import subprocess
import sys
import time

import numpy as np
import psutil
from _helper import Nodes, finish

import treefold

FIRST = """
import operator, os, signal, sys, threading, time, numpy as np, treefold
model = np.arange(120_000_000.0)

def pause():
    while not all(any(job["state"] == "fetching" for job in node["jobs"]) for node in cluster.status()):
        pass
    os.kill(os.getpid(), signal.SIGSTOP)

cluster = treefold.Cluster(sys.argv[1])
while len(cluster.status()) < 2:
    time.sleep(0.1)
threading.Thread(target=pause, daemon=True).start()
print(cluster.map_reduce(lambda shot: model[shot], operator.add, range(4)))
"""
model, done = -np.arange(90_000_000.0), [0]


def shot(i):
    time.sleep(0.2)
    return model[i]


def note(progress):
    done[0] = progress.items_done


with Nodes() as nodes:
    small = nodes.start(memory="4GB" if "--control" in sys.argv else "1400MB")
    large = nodes.start(memory="4GB", join=small)
    first = psutil.Popen([sys.executable, "-c", FIRST, small], env=nodes.env, stdout=subprocess.PIPE, text=True)
    try:
        while first.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.05)
        time.sleep(12)
        with treefold.Cluster(small, key=nodes.key) as second:
            job = second.submit(shot, operator.add, range(4000), progress=note, timeout=100)
            while done[0] < 60 and not job.done():
                time.sleep(0.1)
            first.resume()
            began = time.monotonic()
            try:
                got = first.communicate(timeout=25)[0].strip()
            except subprocess.TimeoutExpired:
                got = "no answer"
            states = [[each["state"] for each in node["jobs"]] for node in second.status()]
            print(f"after {time.monotonic() - began:.0f} s the nodes' jobs are {states}")
            job.cancel()
    finally:
        if first.poll() is None:
            first.kill()
finish(got == "6.0", got, "6.0")
