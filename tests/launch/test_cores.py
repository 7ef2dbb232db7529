"""OpenMP's variables must not put all workers on one core."""

import ctypes.util
import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 2 or not ctypes.util.find_library("gomp"), reason="needs two cores and libgomp"
)

PROGRAM = """
import ctypes, operator, os, sys, treefold
from treefold._launch.resources import available_cores

when, name, value = sys.argv[1:]
cores, count = frozenset(os.sched_getaffinity(0)), available_cores()
if when != "in fn":
    os.environ[name] = value
if when == "bound caller":
    ctypes.CDLL("libgomp.so.1")
    assert len(os.sched_getaffinity(0)) == 1

def fn(item):
    if when == "in fn":
        os.environ[name] = value
    ctypes.CDLL("libgomp.so.1")
    return {frozenset(os.sched_getaffinity(0))}

assert available_cores() == count
with treefold.Cluster.local(nodes=2, workers=2) as cluster:
    for threads in (1, 2):
        assert cluster.map_reduce(fn, operator.or_, range(8), threads_per_worker=threads) == {cores}
"""


@pytest.mark.parametrize(
    ("when", "name", "value"),
    [
        ("at the start", "OMP_PROC_BIND", "true"),
        ("in the script", "OMP_PLACES", "threads"),
        ("in fn", "OMP_PROC_BIND", "close"),
        ("bound caller", "OMP_PROC_BIND", "spread"),
        ("bound caller", "GOMP_CPU_AFFINITY", " ".join(map(str, os.sched_getaffinity(0)))),
    ],
)
def test_workers_may_use_every_core(when, name, value):
    environment = os.environ | ({name: value} if when == "at the start" else {})
    subprocess.run([sys.executable, "-c", PROGRAM, when, name, value], env=environment, check=True, timeout=60)
