"""A cached value that the first call has made keeps the model of that time, as in a loop, or the job is refused.

The same goes for a `cached_property` and a numba kernel's globals. --control fills the cache in the caller.
"""

import functools
import operator
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
velocity = 1


@functools.cache
def starting_model():
    return velocity


def fn(shot):
    return velocity - starting_model()


if IS_CONTROL:
    starting_model()
treefold.map_reduce(fn, operator.add, range(8))
velocity = 2
try:
    got, expected = treefold.map_reduce(fn, operator.add, range(8)), 8
except treefold.ImpureFunction:
    sys.exit()
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
