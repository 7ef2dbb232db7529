"""A speculation's loser closes its files while its item holds finished items' rows, which it has left blanks for.

--control: no item is slow.
"""

import functools
import operator
import os
import sys
import time
from pathlib import Path

import treefold

IS_SLOW = "--control" not in sys.argv


class Writer:
    def __init__(self):
        self.file, self.rows = open(f"{os.getpid()}.out", "w"), []  # noqa: SIM115

    def __del__(self):
        self.file.write("".join(self.rows))
        self.file.close()


writer = functools.cache(Writer)


def take():
    batch, writer().rows = writer().rows, [""] * len(writer().rows)
    return batch


def put(batch):
    writer().rows = batch


def fn(item):
    batch = take()
    if IS_SLOW and len(batch) == 2 and not Path("slow").exists():
        Path("slow").touch()
        time.sleep(20)
    time.sleep(0.1)
    put([*batch, f"{item} "])
    return item


with treefold.Cluster.local(nodes=2, workers=1) as cluster:
    cluster.map_reduce(fn, operator.add, range(40), scratch=[writer], speculate=True)
assert len({word for path in Path().glob("*.out") for word in path.read_text().split()}) == 40
