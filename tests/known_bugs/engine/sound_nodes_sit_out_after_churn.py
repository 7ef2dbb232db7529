"""A node restarts twice and is then sound. It sits out for a minute, however few nodes the job has left.

--control: it restarts once.
"""

import operator
import sys
import time

from _nodes import node, nodes

import treefold

first = node("127.0.0.1:0")
second = node("127.0.0.1:0", f"--join={first}")


def migrate(shot):
    time.sleep(1)
    return 1


def at_work():
    return sum(any(job["running"] for job in row.get("jobs", ())) for row in cluster.status())


def all_work_within(seconds):
    due = time.monotonic() + seconds
    while not (all_work := at_work() == 2) and time.monotonic() < due:
        time.sleep(0.1)
    return all_work


with treefold.Cluster(first, min_nodes=2) as cluster:
    job = cluster.submit(migrate, operator.add, range(1000))
    for _ in range(1 if "--control" in sys.argv else 2):
        assert all_work_within(30)
        nodes[-1].kill()
        nodes[-1].wait()
        node(second, f"--join={first}")
    complaint = None if all_work_within(30) else f"{at_work()} of 2 sound nodes work, 30 s after the last restart"
    job.cancel()
sys.exit(complaint)
