"""Unseeded draws in a parallel loop of numba's raise no ImpureFunction if only its pool's threads make them.

`--control` compiles the loop as an ordinary one.
"""

import operator
import os
import sys

os.environ["NUMBA_THREADING_LAYER"] = "workqueue"

import numba
import numpy as np

import treefold


@numba.njit(parallel="--control" not in sys.argv)
def walk(steps):
    total = 0.0
    for _ in numba.prange(steps):
        total += np.random.random()
    return total


if __name__ == "__main__":
    with treefold.Cluster.local(workers=2) as cluster:
        try:
            cluster.map_reduce(walk, operator.add, range(4, 8))
        except treefold.ImpureFunction:
            sys.exit(0)
    sys.exit(1)
