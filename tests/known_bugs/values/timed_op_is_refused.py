"""`op` writes nothing, but its decorated helper uses psutil. With --control it has `check_op=False`."""

import contextlib
import pathlib
import sys
import tempfile

import psutil

import treefold


@contextlib.contextmanager
def within_memory():
    yield
    assert psutil.Process().memory_info().rss < 8e9


def best(a, b):
    with within_memory():
        return max(a, b)


with tempfile.TemporaryDirectory() as d, treefold.Cluster.local(nodes=1, workers=2) as c:
    paths = [f"{d}/{i:02}" for i in range(16)]
    for each in paths:
        pathlib.Path(each).touch()
    assert c.map_reduce(
        lambda p: (int(p[-2:]), p), best, paths, **({"check_op": False} if "--control" in sys.argv else {})
    ) == (15, paths[-1])
