"""Each item drains a cached generator that no other item uses. --control: it is not cached."""

import functools
import operator
import sys

import treefold


def uncached(i):
    yield from range(i)


rows = uncached if "--control" in sys.argv else functools.lru_cache(uncached)
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(lambda i: sum(rows(i)), operator.add, range(8)) == 56
