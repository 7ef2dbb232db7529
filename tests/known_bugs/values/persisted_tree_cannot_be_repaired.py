"""A lost `cKDTree` fails its repair with `InputChanged`, since two trees of the same points pickle differently.

--control: the points are persisted instead.
"""

import operator
import sys
import time

import numpy as np
import psutil
from scipy.spatial import cKDTree

import treefold

wrap = np.asarray if "--control" in sys.argv else cKDTree


def make(shot):
    time.sleep(0.2)
    return wrap(np.random.default_rng(shot).random((100, 3)))


with treefold.Cluster.local(nodes=2, workers=1) as cluster:
    values = cluster.persist(make, range(16))
    nodes = [child for child in psutil.Process().children() if child.children()]
    nodes[-1].kill()
    assert cluster.map_reduce(lambda _: 1, operator.add, values) == 16
