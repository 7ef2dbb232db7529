"""A call finishes while one of its two nodes is cut off, if its items take a lock to append to one table.

Each item locks the table, works and appends its row. The node is cut off from the caller and the other node while one
of its items has the lock, and keeps its disk. With --control the items take no lock.
"""

import fcntl
import operator
import os
import time

import _record_nodes as rig

import treefold

network = rig.Network()
a = rig.Node("a", workers=1, host=rig.Host(network))
b = rig.Node("b", join=a, workers=1, host=rig.Host(network))
SHOTS, LOCKS = range(6), not rig.CONTROL
with open("table.csv", "w") as file:
    print("shot", file=file)


def record(shot):
    with open("table.csv", "a") as table:
        if LOCKS:
            fcntl.flock(table, fcntl.LOCK_EX)
        if "node-b-" in os.environ["TMPDIR"]:
            open("b-has-the-lock", "w").close()
        time.sleep(3)
        print(shot, file=table, flush=True)
    return 1


def rows():
    with open("table.csv") as table:
        return len(table.readlines()) - 1


def strike():
    rig.wait_for(lambda: os.path.exists("b-has-the-lock"))
    b.host.isolate()


with treefold.Cluster(a.address, min_nodes=2) as cluster:
    rig.background(strike)
    try:
        got = cluster.map_reduce(record, operator.add, SHOTS, timeout=60)
    except treefold.JobError as error:
        got = repr(error)
    rig.verdict(got == len(SHOTS), f"{got}, with {rows()} rows")
