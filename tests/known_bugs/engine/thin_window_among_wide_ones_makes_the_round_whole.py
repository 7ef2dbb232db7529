"""Of three Windows one is 16 bytes wide, away from the edge, so it is stored in another order. --control: none is."""

import sys

import numpy as np

import treefold

LAST = 40 if "--control" in sys.argv else 4


def migrate(shot):
    return treefold.Window(np.ones((9000, LAST if shot == 2 else 40), "f"), (0, 16 * shot), (9000, 1100))


with treefold.Cluster.local(nodes=3, workers=1) as cluster:
    cluster.map_reduce(migrate, np.add, range(3), rebalance=False)
    assert cluster.last_report.reduction == "striped"
