"""initial has None for the gradient, beside two arrays. --control: beside one array and a number."""

import functools
import sys

import numpy as np

import treefold


class Gradient:
    def __init__(self, shot):
        self.flat = np.full(6, float(shot))
        self.vp, self.vs = self.flat[:3], self.flat[3:]


def zero():
    return 0.0 if "--control" in sys.argv else np.zeros(2)


def fn(shot):
    return np.ones(2), zero() + 1, Gradient(shot)


def op(total, part):
    if total[2] is not None:
        total[2].flat += part[2].flat
    return total[0] + part[0], total[1] + part[1], total[2] or part[2]


want = functools.reduce(op, map(fn, range(40)), (np.zeros(2), zero(), None))[2].vs
with treefold.Cluster.local(workers=2) as cluster:
    got = cluster.map_reduce(fn, op, range(40), initial=(np.zeros(2), zero(), None))[2].vs
print(got, "for", want)
sys.exit(not np.array_equal(got, want))
