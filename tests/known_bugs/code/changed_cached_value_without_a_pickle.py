"""Workers see what the caller has done to a cached value that has no pickle, or the job is refused.

The same goes for a cached `ctypes.CDLL`, `fits.open` or `splu`. --control adds the row in the cached function.
"""

import functools
import operator
import sqlite3
import sys

import treefold

IS_CONTROL = "--control" in sys.argv


@functools.cache
def database():
    connection = sqlite3.connect(":memory:")
    connection.executescript("create table dead(shot);" + "insert into dead values (3);" * IS_CONTROL)
    return connection


def fn(shot):
    return 0 if database().execute("select 1 from dead where shot = ?", (shot,)).fetchone() else shot


database().execute("insert into dead values (3)")
try:
    got, expected = treefold.map_reduce(fn, operator.add, range(8)), 25
except treefold.ImpureFunction:
    sys.exit()
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
