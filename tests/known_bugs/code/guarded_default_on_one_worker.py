"""A guarded block takes a value from its item, on one worker that does not begin with 0. --control: no costs."""

import operator
import os
import sys

import treefold


def fn(i):
    if "SHOT" not in os.environ:
        os.environ["SHOT"] = str(i)
    return [os.environ["SHOT"]]


with treefold.Cluster.local(nodes=1, workers=1) as c:
    try:
        got = c.map_reduce(fn, operator.add, range(12), costs=None if "--control" in sys.argv else [1] * 11 + [100])
    except treefold.ImpureFunction:
        sys.exit(print("refused"))
print(got)
sys.exit(got != ["0"] * 12)
