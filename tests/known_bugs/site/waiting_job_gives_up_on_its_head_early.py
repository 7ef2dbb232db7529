"""Expected: a job that waits at a head for its first node outlives a partition of 85 s.

The manual allows three minutes. In the control the partition lasts 30 s. Needs root.
"""

import os
import subprocess
import sys
import time

import _site_rig as rig

rig.enter()
there = rig.laptop()
head = rig.node("--listen", ":7420", "--advertise", rig.INSIDE, "--workers", "0")
os.environ["TREEFOLD_CLUSTER"] = f"{rig.OUTSIDE}:7420"
rig.write("caller.py", "import operator, treefold; print(treefold.map_reduce(abs, operator.add, range(100)))")
caller = subprocess.Popen(
    [*there, sys.executable, "caller.py"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
)
assert rig.holds_within(60, lambda: any(row.get("calls") for row in rig.status(head.address)))
rig.cut_off(there)
time.sleep(30 if rig.CONTROL else 85)
rig.reconnect(there)
rig.node("--listen", ":0", "--join", head.address, "--workers", "2")
last = caller.communicate(timeout=90)[0].splitlines()[-1]
rig.verdict(last != "4950" and repr(last))
