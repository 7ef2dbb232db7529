"""Expected: a connected caller's last inputs, an eighth of a node, are not sent again after another caller's job.

There is no fault. The other caller sends one model of 300 MB to nodes of 500 MB. In the control it sends four of 75
MB, one after another, which push the first caller's model out of the cache as well.
"""

import operator
import subprocess
import sys
import time

import _engine_rig as rig
import numpy as np

rig.enter()
OTHER_CALLER = """
import operator, sys, time, numpy as np, treefold
calls = int(sys.argv[1])
with treefold.Cluster(sys.argv[2:], min_nodes=2) as cluster:
    for _ in range(calls):
        model = np.random.random(37_500_000 // calls)
        cluster.map_reduce(lambda shot: time.sleep(1) or model[shot], operator.add, range(8))
"""
model = np.random.default_rng(1).integers(0, 256, 60_000_000, np.uint8)


def migrate(shot):
    time.sleep(0.3)
    return int(model[shot])


def share_sent():
    before = [node.received_bytes() for node in nodes]
    assert cluster.map_reduce(migrate, operator.add, range(8), timeout=60) == int(model[:8].sum())
    return max(node.received_bytes() - count for node, count in zip(nodes, before, strict=False)) / model.nbytes


with rig.cluster_of(2, mbit=2000, memory="500MB") as (cluster, nodes):
    share_sent()
    calls = "4" if "--control" in sys.argv else "1"
    subprocess.run([sys.executable, "-c", OTHER_CALLER, calls, *(node.address for node in nodes)], check=True)
    again = share_sent()
rig.verdict(again < 0.25, f"{again:.0%} of the unchanged model was sent again")
