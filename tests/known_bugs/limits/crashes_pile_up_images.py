"""Under on_error, a sum of 16 MB images over 4,000 shots, of which 80 crash their workers, finishes on nodes of 800 MB.

Each node has 500 MB of disk, for which a private tmpfs stands. With --control those shots raise ValueError instead.
"""

import os
import warnings

import numpy as np
from _limits_rig import CONTROL, Node, verdict

import treefold

SHOTS = 4000
SMALL_DISK = ["unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c"]
SMALL_DISK += ['mount -t tmpfs -o size=500m none "$TMPDIR" && exec "$@"', "sh"]
warnings.simplefilter("ignore")


def migrate(shot):
    if shot % 50 == 7:
        if CONTROL:
            raise ValueError("a corrupt record")
        os._exit(3)
    return np.ones(2_000_000)


first = Node(workers=1, memory="800MB", before=SMALL_DISK)
for _ in range(3):
    Node(first, workers=1, memory="800MB", before=SMALL_DISK)
cluster, right = treefold.Cluster(first.address, min_nodes=4), SHOTS - SHOTS // 50
try:
    image = cluster.map_reduce(migrate, treefold.add, range(SHOTS), on_error=lambda shot, error: None, timeout=180)
except Exception as error:
    verdict(False, repr(error)[:300])
partials = [node.partials for node in cluster.last_report.nodes]
verdict((image == right).all(), f"{image[0]}, and the loop gives {right}; the nodes had {partials} partials")
