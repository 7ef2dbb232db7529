"""EXPECTED: one build. C's `system` starts the solver, so no tracer follows it. The control uses `os.system`."""

import os
import sys

from _sites_rig import CONTROL, HERE, call, node, write

addresses = []
for build in 1, 2:
    write(f"{build}/solver", f"#!/bin/sh\nsleep 0.3; exit {build}")
    node(PATH=f"{HERE}/{build}:/usr/bin:/bin")
    addresses.append(os.environ["TREEFOLD_CLUSTER"])
JOB = f"""
import ctypes, operator, os, sys, treefold
def fn(i): return {{{"os" if CONTROL else "ctypes.CDLL(None)"}.system(b"solver")}}
sys.exit(len(treefold.map_reduce(fn, operator.or_, range(24), timeout=90)) > 1)
"""
sys.exit(call(sys.executable, write("job.py", JOB), TREEFOLD_CLUSTER=",".join(addresses), TREEFOLD_MIN_NODES="2"))
