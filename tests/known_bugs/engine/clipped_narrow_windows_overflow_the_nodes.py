"""Expected: narrow Windows of one shape and type are summed striped, so that the image may be larger than a node.

Each shot images 16 columns, and those at the two edges are clipped, as the manual asks. Each of four nodes of 400
MB touches 100 MB of a 400 MB image. In the control the two edge shots are moved inwards, and not clipped.
"""

import operator
import sys
import time

import numpy as np

import treefold

DEPTH, WIDTH, APERTURE = 4000, 24_992, 16
COUNT = WIDTH // APERTURE + 1
is_control = "--control" in sys.argv


def columns_of(shot):
    first = APERTURE * shot - APERTURE // 2
    if is_control:
        first = min(max(first, 0), WIDTH - APERTURE)
    return max(first, 0), min(first + APERTURE, WIDTH)


def migrate(shot):
    time.sleep(0.002)
    first, stop = columns_of(shot)
    return treefold.Window(np.ones((DEPTH, stop - first), np.float32), (0, first), (DEPTH, WIDTH))


wanted = np.zeros(WIDTH, np.float32)
for shot in range(COUNT):
    wanted[slice(*columns_of(shot))] += 1
with treefold.Cluster.local(nodes=4, workers=2, memory="400MB") as cluster:
    try:
        image = cluster.map_reduce(migrate, operator.add, range(COUNT), timeout=200)
    except treefold.JobError as error:
        sys.exit(f"FAILED: reduced {cluster.last_report.reduction}: {error!r}"[:300])
if not (image == wanted).all():
    sys.exit("FAILED: a wrong sum")
print("ok")
