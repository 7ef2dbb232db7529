"""A `cKDTree` whose two holders die at once cannot be repaired, since equal trees pickle differently.

--control: the points are persisted instead.
"""

import operator
import sys

import numpy as np
import psutil
from scipy.spatial import cKDTree

import treefold

wrap = np.asarray if "--control" in sys.argv else cKDTree
with treefold.Cluster.local(nodes=3, workers=1) as cluster:
    values = cluster.persist(lambda k: wrap(np.random.default_rng(k).random((30_000, 3))), range(48), rebalance=False)
    for node in [child for child in psutil.Process().children() if child.children()][-2:]:
        node.kill()
    assert cluster.map_reduce(lambda _: 1, operator.add, values) == 48
