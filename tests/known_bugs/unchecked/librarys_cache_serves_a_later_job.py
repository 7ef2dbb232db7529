"""`filecmp` keeps its verdicts in a warm worker, after the caller has cleared its own. `--control` runs one job."""

import filecmp
import os
import pathlib
import sys
import tempfile

import treefold

folder = tempfile.TemporaryDirectory()
first, second = (pathlib.Path(folder.name, name) for name in "ab")


def are_equal(cluster, text):
    first.write_text("1"), second.write_text(text)
    os.utime(first, (0, 0)), os.utime(second, (0, 0))
    filecmp.clear_cache()
    return cluster.map_reduce(lambda _: filecmp.cmp(first, second, shallow=False), max, [0])


with treefold.Cluster.local(workers=1) as cluster:
    assert "--control" in sys.argv or are_equal(cluster, "1")
    sys.exit(int(are_equal(cluster, "2")))
