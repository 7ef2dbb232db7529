"""Items that each read on from one cached file are refused. They break condition A.

--control seeks first.
"""

import functools
import operator
import pathlib
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
pathlib.Path("records").write_bytes(bytes(range(64)))


@functools.cache
def records():
    return open("records", "rb")


def fn(shot):
    if IS_CONTROL:
        records().seek(shot)
    return records().read(1)[0]


with treefold.Cluster.local(nodes=2, workers=1) as cluster:
    try:
        got, expected = cluster.map_reduce(fn, operator.add, range(64)), sum(range(64))
    except treefold.ImpureFunction:
        sys.exit()
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
