"""A speculation's loser stalls after it has handed its batch to a gzip file. With --control it is a plain file."""

import functools
import gzip
import operator
import os
import sys
import tempfile
import time
from pathlib import Path

import treefold

folder = tempfile.TemporaryDirectory()
os.chdir(folder.name)
opener = open if "--control" in sys.argv else gzip.open


class Writer:
    def __init__(self):
        self.file, self.rows = opener(f"{os.getpid()}.out", "wt"), []

    def add(self, row):
        self.rows.append(row)
        if len(self.rows) >= 3:
            self.file.write("".join(self.rows))
            self.rows = []

    def __del__(self):
        self.file.write("".join(self.rows))
        self.file.close()


writer = functools.cache(Writer)


def record(item):
    writer().add(f"{item} ")
    return not writer().rows


def fn(item):
    if record(item) and item > 8 and not Path("stalled").exists():
        Path("stalled").touch()
        time.sleep(25)
        Path("waited for").touch()
    time.sleep(0.1)
    return item


with treefold.Cluster.local(nodes=2, workers=1) as cluster:
    assert cluster.map_reduce(fn, operator.add, range(40), scratch=[writer], speculate=True) == 780
assert not Path("waited for").exists()
