"""An item that fails on one node and kills the other kills it over three times. --control: it only fails."""

import operator
import sys
import time
import warnings

import psutil
from _nodes import node, nodes

import treefold

warnings.simplefilter("ignore")
first = node("127.0.0.1:0")
sturdy_pid, is_deadly = nodes[0].pid, "--control" not in sys.argv
frail = node("127.0.0.1:0", "--join", first)


def fn(item):
    if item == 20:
        if (own := psutil.Process().parent().parent()).pid != sturdy_pid and is_deadly:
            assert "node" in own.cmdline()
            own.kill()
            time.sleep(5)
        raise MemoryError(item)
    time.sleep(0.2)
    return 1


with treefold.Cluster(first, min_nodes=2) as cluster:
    job = cluster.submit(fn, operator.add, range(60), on_error=lambda *_: 0, timeout=220)
    while not job.done():
        if nodes[-1].poll():
            node(frail, "--join", first)
        time.sleep(1)
    assert job.result() == 59
    assert len(nodes) - 2 <= 3
