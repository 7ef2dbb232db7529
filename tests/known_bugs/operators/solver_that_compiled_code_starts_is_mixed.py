"""EXPECTED: one build. C's `system` runs a solver before any tracer follows. The control uses `os.system`."""

import os
import sys

from _sites_rig import CONTROL, HERE, call, node, write

addresses = []
for build in 1, 2:
    write(f"{build}/solver", f"#!/bin/sh\nexit {build}")
    node(PATH=f"{HERE}/{build}:/usr/bin:/bin")
    addresses.append(os.environ["TREEFOLD_CLUSTER"])
JOB = f"""
import ctypes, operator, os, sys, treefold
def fn(i): return {{{"os" if CONTROL else "ctypes.CDLL(None)"}.system(b"solver")}}
sys.exit(len(treefold.map_reduce(fn, operator.or_, range(2), timeout=90)) > 1)
"""
sys.exit(call(sys.executable, write("job.py", JOB), TREEFOLD_CLUSTER=",".join(addresses), TREEFOLD_MIN_NODES="2"))
