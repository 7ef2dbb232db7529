"""A bad item waits for a node that has restarted and that another job then fills. --control: there is no other job."""

import operator
import sys
import time
import warnings
from pathlib import Path

import psutil
from _nodes import node, nodes

import treefold

warnings.simplefilter("ignore")
ready = Path("ready").absolute()


def fn(item):
    Path(f"{(here := psutil.Process().parent().ppid())}.begun").touch()
    while here in first_pids and not ready.exists():
        time.sleep(0.05)
    if item == 5:
        raise FileNotFoundError(item)
    time.sleep(0.1)
    return 1


def colleagues(_):
    ready.touch()
    time.sleep(500)


first = node("127.0.0.1:0")
node("127.0.0.1:0", "--join", first)
large = node("127.0.0.1:0", "--join", first, memory="4GB")
first_pids = [each.pid for each in nodes]
with treefold.Cluster(first, min_nodes=3) as cluster:
    job = cluster.submit(fn, operator.add, range(120), on_error=lambda *_: 0, timeout=100)
    while not Path(f"{nodes[-1].pid}.begun").exists():
        time.sleep(0.05)
    nodes[-1].kill()
    nodes[-1].wait()
    node(large, "--join", first, memory="4GB")
    with treefold.Cluster(first, min_nodes=3) as others:
        other = others.submit(int if "--control" in sys.argv else colleagues, max, [0], memory_per_item="2GB")
        other.add_done_callback(lambda _: ready.touch())
        try:
            assert job.result() == 119
        finally:
            other.cancel()
