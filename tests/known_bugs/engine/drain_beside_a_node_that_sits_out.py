"""A checkpointed call runs on one node. A second is too small for it, and has not joined the first.

The first is drained, and exits without waiting for its heir, whose --join then finds nobody. --control: no checkpoint.
"""

import atexit
import operator
import subprocess
import sys
import tempfile
import time

from _nodes import node, nodes

import treefold


def fn(item):
    time.sleep(20 * (item == 0))
    return 1


first, small = node("127.0.0.1:0", memory="2GB"), node("127.0.0.1:0", memory="300MB")
with tempfile.TemporaryDirectory() as folder, treefold.Cluster([first, small], min_nodes=2) as cluster:
    checkpoint = None if "--control" in sys.argv else f"{folder}/saved"
    job = cluster.submit(fn, operator.add, range(6), memory_per_item="1GB", checkpoint=checkpoint)
    time.sleep(10)
    atexit.register(subprocess.Popen([sys.executable, "-m", "treefold", "drain", first]).kill)
    time.sleep(32)
    assert nodes[0].poll() is None, "the drained node has exited"
    node("127.0.0.1:0", "--join", first, memory="2GB")
    assert job.result(80) == 6
