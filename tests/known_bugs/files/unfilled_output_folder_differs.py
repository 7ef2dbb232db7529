"""Outputs lie in the folder that a cached function makes up in a job's only worker, or the job is refused.

With --control the caller has called the function before the job.
"""

import functools
import operator
import os
import pathlib
import sys
import tempfile

import treefold

folder = functools.cache(lambda: tempfile.mkdtemp(dir="."))
if "--control" in sys.argv:
    folder()
try:
    with treefold.Cluster.local(workers=1) as cluster:
        cluster.map_reduce(lambda shot: pathlib.Path(folder(), str(shot)).write_text("x"), operator.add, range(4))
except treefold.ImpureFunction:
    sys.exit(0)
assert len(os.listdir(folder())) == 4
