"""Expected: a blocking caller holds at most about two results, also when its job loses two of eight nodes.

The job has no stream and no checkpoint. The script allows three and a half. The control kills no node.
"""

import operator
import resource
import sys
import time

import _engine_rig as rig
import numpy as np

rig.enter()
COUNT, CELLS = 600, 10_000_000


def migrate(shot):
    time.sleep(0.5)
    return np.full(CELLS, shot % 7 + 1, np.float32)


def kill_two(progress):
    for node, share in zip(nodes, (0.1, 0.6), strict=False):
        if progress.items_done > share * COUNT and "--control" not in sys.argv:
            node.process.kill()


def peak_bytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10


with rig.cluster_of(8, mbit=500) as (cluster, nodes):
    before = peak_bytes()
    image = cluster.map_reduce(migrate, operator.add, range(COUNT), progress=kill_two, timeout=200)
    held = (peak_bytes() - before) / image.nbytes
    received = cluster.last_report.driver_partial_bytes_received / image.nbytes
is_right = image[0] == image[-1] == sum(shot % 7 + 1 for shot in range(COUNT))
rig.verdict(is_right and held < 3.5, f"the caller held {held:.1f} results at once, and received {received:.0f}")
