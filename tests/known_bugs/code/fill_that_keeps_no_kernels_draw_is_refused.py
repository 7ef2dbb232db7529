"""A cache's fill draws in a kernel from the item's seed, and keeps nothing. With --control it is filled beforehand."""

import functools
import operator
import sys

import numba
import numpy as np

import treefold

seed, draw = numba.njit(lambda shot: np.random.seed(shot)), numba.njit(lambda: np.random.rand())


@functools.cache
def weights():
    made = np.array([draw()])
    made[:] = 3
    return made


def fn(shot):
    seed(shot)
    return [draw() + weights()[0]]


if "--control" in sys.argv:
    weights()
assert treefold.map_reduce(fn, operator.add, range(12)) == functools.reduce(operator.add, map(fn, range(12)))
