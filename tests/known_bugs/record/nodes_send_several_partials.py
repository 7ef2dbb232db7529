"""Each node sends one partial, and no node idles. With --control the items fall into equal subtrees."""

import sys
import time

import treefold

NODES = 2 if "--control" in sys.argv else 3
with treefold.Cluster.local(NODES, 1) as cluster:
    assert cluster.map_reduce(lambda shot: time.sleep(0.1) or 1, treefold.add, range(128)) == 128
    assert (partials := [node.partials for node in cluster.last_report.nodes]) == [1] * NODES, partials
