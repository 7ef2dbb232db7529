"""Items drain a generator that a cached dict holds, and each worker gets all of it. With --control it is a list."""

import functools
import operator
import sys
import time

import treefold

is_control = "--control" in sys.argv
survey = functools.cache(lambda: {"shots": [*range(8)] if is_control else (shot for shot in range(8))})


def count(item):
    time.sleep(0.3)
    return len([*survey()["shots"]])


with treefold.Cluster.local(workers=2) as cluster:
    try:
        assert cluster.map_reduce(count, operator.add, range(8)) == sum(map(count, range(8)))
    except treefold.ImpureFunction:
        assert not is_control
