"""A repair of persisted values that begins in an outage of 5 s fails its call. --control: there is no outage."""

import sys
import threading
import time
from pathlib import Path

from _nodes import node, nodes

import treefold

outage = Path("outage").absolute()


def load(item):
    if outage.exists():
        raise OSError("the storage is away")
    time.sleep(0.05)
    return item


first = node("127.0.0.1:0")
node("127.0.0.1:0", "--join", first)
with treefold.Cluster(first, min_nodes=2) as cluster:
    values = cluster.persist(load, range(24))
    if "--control" not in sys.argv:
        outage.touch()
        threading.Timer(5, outage.unlink).start()
    nodes[1].kill()
    assert cluster.map_reduce(int, treefold.add, values, timeout=60) == 276
