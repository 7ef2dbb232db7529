"""Another caller's item takes 330 MB of a node of 500, and so evicts a 60 MB model. --control: it takes 30 MB."""

import operator
import sys
import time

import numpy as np

from tests.memory.gauge import MB, WatchedNode

SIZE = (30 if "--control" in sys.argv else 330) * MB
model = np.random.default_rng(1).integers(0, 256, 60 * MB, np.uint8)


def grow(item):
    held = np.ones(SIZE, np.uint8)
    time.sleep(1)
    return held[item]


with WatchedNode(workers=1, memory=500 * MB) as node, node.connect() as other:
    node.cluster.map_reduce(lambda shot: int(model[shot]), operator.add, range(2))
    other.map_reduce(grow, operator.add, range(2))
    node.cluster.map_reduce(lambda shot: int(model[shot]), operator.add, range(2))
    assert node.cluster.last_report.driver_model_bytes_sent < 0.05 * model.nbytes
