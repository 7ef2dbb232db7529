"""A cached function that empties a table in C spares finished items' rows when it is repeated, or is refused.

It has had 100 calls that touched no file. With --control it has had none.
"""

import ctypes
import functools
import operator
import os
import sys
import time
from pathlib import Path

import treefold

QUIET = 0 if "--control" in sys.argv else 100


@functools.cache
def prepare(step):
    if step == QUIET:
        os.close(ctypes.CDLL(None).creat(b"rows.txt", 0o666))


def pick(shot):
    for step in range(QUIET + 1):
        prepare(step)
    time.sleep(0.2)
    if shot == 15 and not Path("crashed").exists():
        Path("crashed").touch()
        os._exit(1)
    with open("rows.txt", "a") as rows:
        print(shot, file=rows)
    return 1


try:
    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(pick, operator.add, range(16))
except treefold.ImpureFunction as error:
    print(f"refused: {error}")
else:
    assert len(rows := {*Path("rows.txt").read_text().split()}) == 16, rows
