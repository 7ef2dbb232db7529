"""EXPECTED: one build. Only a child imports a package, by a computed name. In the control it has a version."""

import os
import sys

from _sites_rig import CONTROL, HERE, call, node, write

addresses = []
for build in 1, 2:
    write(f"{build}/site-packages/gains.py", f"print({build})")
    if CONTROL:
        write(f"{build}/site-packages/gains-{build}.dist-info/METADATA", f"Name: gains\nVersion: {build}\n")
        write(f"{build}/site-packages/gains-{build}.dist-info/RECORD", "gains.py,,\n")
    node(PYTHONPATH=f"{HERE}/{build}/site-packages")
    addresses.append(os.environ["TREEFOLD_CLUSTER"])
JOB = """
import operator, subprocess, sys, time, treefold
def fn(i):
    time.sleep(0.3)
    return {subprocess.check_output([sys.executable, "-c", "__import__('GAINS'.lower())"])}
sys.exit(len(treefold.map_reduce(fn, operator.or_, range(16), timeout=90)) > 1)
"""
sys.exit(call(sys.executable, write("job.py", JOB), TREEFOLD_CLUSTER=",".join(addresses), TREEFOLD_MIN_NODES="2"))
