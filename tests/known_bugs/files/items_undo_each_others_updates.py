"""Items that each add a key to one shelf lose none, or are refused. A netCDF 3 file is alike.

--control has one worker.
"""

import operator
import shelve
import sys
import time

import treefold

IS_CONTROL = "--control" in sys.argv


def fn(shot):
    with shelve.open("picks") as shelf:
        shelf[str(shot)] = shot
        time.sleep(0.02)
    return 1


with treefold.Cluster.local(workers=1 if IS_CONTROL else 4) as cluster:
    try:
        expected = cluster.map_reduce(fn, operator.add, range(64))
    except treefold.ImpureFunction:
        sys.exit()
with shelve.open("picks") as shelf:
    got = len(shelf)
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
