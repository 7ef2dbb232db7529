"""An fn whose values depend on its writes raises ImpureFunction, also if singledispatch chooses the method."""

import functools
import operator
import sys

import treefold


class Numbering:
    def __init__(self):
        self.count = 0

    def next(self, item):
        self.count += 1
        return self.count


def make():
    dispatch = functools.singledispatch(lambda item: 0)
    dispatch.register(int, method := Numbering().next)
    return method if "--control" in sys.argv else dispatch


with treefold.Cluster.local(workers=2) as cluster:
    try:
        got = cluster.map_reduce(make(), operator.add, range(200))
    except treefold.ImpureFunction:
        sys.exit(0)
print("got", got, "expected", 20100)
sys.exit(got != 20100)
