"""A job with no `timeout=` ends, with its result or an error, once only a node of an older kind is left.

It needs a processor on which numpy has a choice. With --control both nodes are alike.
"""

import operator
import os
import time

import _record_nodes as rig

import treefold
from tests.older_processor import OLDER_NUMPY

newer, plain = rig.Node("newer"), dict(os.environ)
os.environ |= {} if rig.CONTROL else OLDER_NUMPY
older = rig.Node("older")
os.environ.clear()
os.environ |= plain
cluster, done = treefold.Cluster([newer.address, older.address], min_nodes=2), []
job = cluster.submit(
    lambda shot: time.sleep(0.2) or shot, operator.add, range(60), progress=lambda now: done.append(now.items_done)
)
assert rig.wait_for(lambda: any(done))
newer.kill()
rig.verdict(rig.wait_for(job.done, 100), f"done: {job.done()}")
