"""Expected: under `up --adapt`, a job outlives its nodes' time limit where Slurm runs four of them at a time.

The job takes 110 s on four nodes, and the limit is a minute. MAX is 16, which is more than Slurm grants. In the
control MAX is 4. Needs root, Slurm and munge.
"""

import os
import subprocess
import sys

import _site_rig as rig

ITEMS, WAIT_S = 440, int(os.environ.get("WAIT_S", 210))

rig.enter()
rig.start_slurm(4)
bounds = "0:4" if rig.CONTROL else "0:16"
os.environ["TREEFOLD_CLUSTER"] = address = rig.up("--adapt", bounds, "--memory", "1GB", "--sbatch", "-t 1").address
os.mkdir("runs")
rig.write(
    "caller.py",
    f"""
    import operator, os, time, treefold
    def fn(item):
        time.sleep(1)
        os.mkdir(f"runs/{{item}}-{{time.time_ns()}}")
        return 1
    print(treefold.map_reduce(fn, operator.add, range({ITEMS})))
""",
)
caller = subprocess.Popen([sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True)
if not rig.holds_within(WAIT_S, lambda: caller.poll() is not None):
    done = sum(call["items_done"] for row in rig.status(address) for call in row.get("calls", ()))
    rig.verdict(
        f"no result after {WAIT_S} s: fn has run {len(os.listdir('runs'))} times, and {done} of {ITEMS} items count"
    )
rig.verdict((printed := caller.stdout.read().strip()) != str(ITEMS) and f"the caller failed, and printed {printed!r}")
