"""After a node's loss, a call over quick persisted values ends within seconds, since the other node has idle cores.

Another call is waiting for one slow value to be computed again. With --control that call is not made.
"""

import operator
import time

import _record_nodes as rig

import treefold

a = rig.Node("a", workers=1)
b = rig.Node("b", join=a, workers=1)
with treefold.Cluster(a.address, min_nodes=2) as cluster:
    slow = cluster.persist(lambda shot: time.sleep(40) or shot, range(2))
    quick = cluster.persist(lambda shot: time.sleep(0.1) or shot, range(8))
    c = rig.Node("c", join=a, workers=4)
    rig.wait_for(lambda: len(cluster.status()) == 3)
    b.kill()
    job = None if rig.CONTROL else cluster.submit(abs, operator.add, slow)
    time.sleep(4)
    began = time.monotonic()
    got = cluster.map_reduce(abs, operator.add, quick, priority=5)
    took = time.monotonic() - began
    rig.verdict(got == 28 and took < 15, f"{got} after {took:.0f} s")
