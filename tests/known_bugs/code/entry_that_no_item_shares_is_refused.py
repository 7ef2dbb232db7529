"""No two items share an entry of a cache that draws, and the job is refused. `--control` has no cache."""

import functools
import operator
import random
import sys

import treefold

cache = functools.lru_cache(maxsize=8) if "--control" not in sys.argv else lambda function: function
noise = cache(lambda key: random.random())


def derived_key(i):
    random.seed(i)
    return [noise(f"shot{i}")]


def emptied(i):
    getattr(noise, "cache_clear", int)()
    random.seed(i)
    return [noise("site")]


def draws_afterwards(i):
    random.seed(i)
    return [noise(i) + random.random()]


with treefold.Cluster.local(workers=2) as cluster:
    for fn in (derived_key, emptied, draws_afterwards):
        got = cluster.map_reduce(fn, operator.add, [3, 1, 4, 5])
        assert got == treefold.serial_map_reduce(fn, operator.add, [3, 1, 4, 5])
