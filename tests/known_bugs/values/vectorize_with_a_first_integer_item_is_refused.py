"""Items are 0, 0.25, 0.5, ... Control: the first is 0.0."""

import operator
import sys
import time

import numba

import treefold

CONTROL = "--control" in sys.argv


@numba.vectorize
def square(x):
    return x * x


items = [0.0 if CONTROL else 0] + [k / 4 for k in range(1, 40)]
with treefold.Cluster.local(workers=2) as cluster:
    got = cluster.map_reduce(lambda x: time.sleep(0.1) or float(square(x)), operator.add, items)
sys.exit(got != sum(float(square(x)) for x in items))
