"""One of three Windows of four columns has a NaN, so it is stored in another order. --control: none has."""

import sys

import numpy as np

import treefold

LAST = 1.0 if "--control" in sys.argv else np.nan


def migrate(shot):
    return treefold.Window(np.full((9000, 4), LAST if shot == 2 else 1.0, "f"), (0, 16 * shot + 1), (9000, 1100))


with treefold.Cluster.local(nodes=3, workers=1) as cluster:
    cluster.map_reduce(migrate, np.add, range(3), rebalance=False)
    assert cluster.last_report.reduction == "striped"
