"""A seed, or a list as cachetools' value, makes a memo's fills over 3 times slower. `--control` has neither."""

import functools
import operator
import random
import sys
import time

import cachetools

import treefold

square = functools.lru_cache(maxsize=1000)(lambda x: x * x)


@cachetools.cached(cachetools.LRUCache(1000))
def boxed(x, in_a_list):
    return [x] if in_a_list else (x,)


def seeded(is_on, i):
    if is_on:
        random.seed(i)
    return sum(square(i * 20000 + k) for k in range(20000))


def listed(is_on, i):
    return sum(boxed(i * 20000 + k, is_on)[0] for k in range(20000))


def seconds(fn, is_on):
    began = time.monotonic()
    cluster.map_reduce(functools.partial(fn, is_on), operator.add, range(12))
    return time.monotonic() - began


with treefold.Cluster.local(workers=3) as cluster:
    seconds(listed, is_on=False)
    for fn in (seeded, listed):
        assert seconds(fn, "--control" not in sys.argv) < 3 * seconds(fn, is_on=False) + 1
