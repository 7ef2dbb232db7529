"""A cached value is drawn in another thread from the seed of each worker's first item."""

import contextlib
import functools
import operator
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import treefold


@functools.cache
def projection():
    return np.random.rand()


def fn(shot):
    np.random.seed(shot)
    time.sleep(0.2)
    with ThreadPoolExecutor(1) as pool:
        return {pool.submit(projection).result()}


if "--control" in sys.argv:
    fn(0)
with treefold.Cluster.local(workers=3) as cluster, contextlib.suppress(treefold.ImpureFunction):
    assert len(cluster.map_reduce(fn, operator.or_, range(24))) == 1
