"""Expected: once `treefold cancel` has succeeded, the job runs no item and raises JobCancelled.

The job waits at a head for nodes. Its caller's network is out for 15 s, during which it is cancelled. Then a node
joins. In the control the network stays up. Needs root.
"""

import os
import subprocess
import sys
import time

import _site_rig as rig

rig.enter()
there = rig.laptop()
head = rig.node("--listen", f"{rig.OUTSIDE}:7420", "--workers", "0")
os.environ["TREEFOLD_CLUSTER"] = head.address
os.mkdir("runs")
rig.write(
    "caller.py",
    """
    import operator, os, treefold
    def fn(item):
        os.makedirs(f"runs/{item}", exist_ok=True)
        return item
    try:
        print(treefold.map_reduce(fn, operator.add, range(20), name="mistake"))
    except treefold.JobCancelled:
        print("JobCancelled")
""",
)
caller = subprocess.Popen([*there, sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True)
assert rig.holds_within(60, lambda: any(row.get("calls") for row in rig.status(head.address)))
if not rig.CONTROL:
    rig.cut_off(there)
time.sleep(2)
cancel = rig.treefold("cancel", "mistake")
time.sleep(13)
if not rig.CONTROL:
    rig.reconnect(there)
time.sleep(15)
rig.node("--listen", f"{rig.OUTSIDE}:0", "--join", head.address, "--workers", "2")
printed, ran = caller.communicate(timeout=90)[0].strip(), len(os.listdir("runs"))
is_wrong = cancel.returncode == 0 and (ran or printed != "JobCancelled")
rig.verdict(
    is_wrong
    and f"the command said {cancel.stdout.strip()!r}, but then {ran} of 20 items ran and the call gave {printed}"
)
