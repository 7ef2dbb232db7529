"""Each worker maps one item, so none sees that the items' defaults differ. --control: the script has set it."""

import contextlib
import operator
import os
import sys
import time

import treefold


def fn(shot):
    time.sleep(2)
    return [os.environ.setdefault("FIRST_SHOT", str(shot))]


if "--control" in sys.argv:
    os.environ["FIRST_SHOT"] = "0"
with treefold.Cluster.local(workers=2) as cluster, contextlib.suppress(treefold.ImpureFunction):
    assert cluster.map_reduce(fn, operator.add, range(2)) == ["0", "0"]
