"""A call with one unreadable shot ends within seconds on the node that is left, after the other has been drained.

`treefold drain` has returned before the call begins. With --control no node is drained.
"""

import operator
import sys
import time
import warnings

import _record_nodes as rig

import treefold

a = rig.Node("a", workers=2)
b = rig.Node("b", join=a, workers=2)
warnings.simplefilter("ignore")


def migrate(shot):
    if shot == 13:
        raise OSError("shot 13 cannot be read")
    return shot


with treefold.Cluster(a.address, min_nodes=2) as cluster:
    assert cluster.map_reduce(abs, operator.add, range(20)) == 190
    if not rig.CONTROL:
        assert rig.spawn([sys.executable, "-m", "treefold", "drain", b.address]).wait() == 0
    began, waits = time.monotonic(), set()
    got = cluster.map_reduce(
        migrate,
        operator.add,
        range(20),
        on_error=lambda shot, error: 0,
        progress=lambda now: waits.add(now.waiting_for),
    )
    took = time.monotonic() - began
    rig.verdict(got == 190 - 13 and took < 20, f"{got} after {took:.0f} s, waiting for {sorted(filter(None, waits))}")
