"""Two views of one array in a value still share their element after an `op` that writes in place, or are refused.

With --control they are not far apart.
"""

import functools
import sys

import numpy as np

import treefold

STEP = 1 if "--control" in sys.argv else 1000


def gradient(shot):
    flat = np.ones(4 * STEP)
    return {"all": flat[::STEP], "first": flat[:1]}


def add(left, right):
    left["all"] += right["all"]
    return left


try:
    got = treefold.map_reduce(gradient, add, range(8))
except treefold.JobError as error:
    print(f"refused: {error}")
else:
    assert got["first"] == functools.reduce(add, map(gradient, range(8)))["first"], got
