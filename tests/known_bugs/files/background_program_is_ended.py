"""A program that fn starts and does not wait for writes its file, as after a loop.

--control waits.
"""

import glob
import operator
import os
import sys
import time

import treefold

IS_CONTROL = "--control" in sys.argv


def fn(shot):
    return os.system(f"(sleep 1; echo >{shot}.out)" + "&" * (not IS_CONTROL))


with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(fn, operator.add, range(4))
time.sleep(2)
got, expected = len(glob.glob("*.out")), 4
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
