"""A program that ignores a variable, or `op`, gets it from an earlier item. `--control` lists it in `scratch=`."""

import operator
import os
import subprocess
import sys

import treefold


def other_program_first(i):
    subprocess.run(["true"], check=True)
    os.environ["SHOT"] = str(i)
    return int(subprocess.check_output(["printenv", "SHOT"]))


def sets_a_constant(i):
    os.environ["MODE"] = "sum"
    return i


def reads_it(a, b):
    return a + b if os.getenv("MODE", "sum") == "sum" else max(a, b)


options = {"scratch": [os.environ]} if "--control" in sys.argv else {}
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(other_program_first, operator.add, range(12), **options) == 66
    assert cluster.map_reduce(sets_a_constant, reads_it, range(12), **options) == 66
