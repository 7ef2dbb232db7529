"""Outputs under a cached `mkdtemp()` folder go to workers' own folders, with no error, if fn reads them back.

A refusal would do. `--control` captures the folder.
"""

import functools
import operator
import sys
import tempfile
from pathlib import Path

import treefold


@functools.cache
def run_folder():
    return Path(tempfile.mkdtemp(dir=top))


def fn(name):
    path = (captured or run_folder()) / name
    path.write_text(name)
    return len(path.read_bytes())


with tempfile.TemporaryDirectory() as top, treefold.Cluster.local(workers=2) as cluster:
    folder = run_folder()
    captured = folder if "--control" in sys.argv else None
    try:
        cluster.map_reduce(fn, operator.add, ["a", "b"])
    except treefold.NotSerializable:
        sys.exit(0)
    assert sorted(each.name for each in folder.iterdir()) == ["a", "b"]
