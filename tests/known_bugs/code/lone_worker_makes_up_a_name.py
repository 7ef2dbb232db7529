"""The only worker's cached function makes up a name, and the script another. With --control the script is first."""

import functools
import os
import sys

import treefold


@functools.cache
def run_name():
    return f"run-{os.getpid()}"


if "--control" in sys.argv:
    run_name()
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    try:
        sys.exit(cluster.map_reduce(lambda _: run_name(), max, range(4)) != run_name())
    except treefold.ImpureFunction as error:
        print("refused:", error)
