"""The row that UNSTEADY lost, on one worker that begins with another item than 0. --control: no costs."""

import operator
import os
import sys

import treefold


def fn(i):
    return [os.environ.setdefault("SHOT", str(i))]


with treefold.Cluster.local(nodes=1, workers=1) as c:
    try:
        got = c.map_reduce(fn, operator.add, range(12), costs=None if "--control" in sys.argv else [1] * 11 + [100])
    except treefold.ImpureFunction:
        sys.exit(print("refused"))
print(got)
sys.exit(got != ["0"] * 12)
