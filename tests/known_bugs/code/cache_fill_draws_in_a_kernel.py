"""A cached value is drawn in compiled code from the seed of each worker's first item."""

import contextlib
import functools
import operator
import sys
import time

import numba
import numpy as np

import treefold

seed, draw = numba.njit(lambda shot: np.random.seed(shot)), numba.njit(lambda: np.random.rand())


@functools.cache
def projection():
    return draw()


def fn(shot):
    seed(shot)
    time.sleep(0.2)
    return {projection()}


if "--control" in sys.argv:
    fn(0)
with treefold.Cluster.local(workers=3) as cluster, contextlib.suppress(treefold.ImpureFunction):
    assert len(cluster.map_reduce(fn, operator.or_, range(24))) == 1
