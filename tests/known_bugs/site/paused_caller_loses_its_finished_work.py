"""Expected: under `up --adapt`, a caller that is paused for 140 s finds its finished items when it goes on.

The pause is SIGSTOP, as from Ctrl-Z or a closed laptop. The control has none. Needs root, Slurm and munge.
"""

import os
import signal
import subprocess
import sys
import time

import _site_rig as rig

rig.enter()
rig.start_slurm(4)
os.environ["TREEFOLD_CLUSTER"] = rig.up("--adapt", "0:2", "--memory", "1GB").address
os.mkdir("runs")
rig.write(
    "caller.py",
    """
    import operator, os, time, treefold
    def fn(item):
        time.sleep(1)
        os.mkdir(f"runs/{item}-{time.time_ns()}")
        return item
    print(treefold.map_reduce(fn, operator.add, range(48)))
""",
)
caller = subprocess.Popen([sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True)
assert rig.holds_within(60, lambda: len(os.listdir("runs")) >= 40)
if not rig.CONTROL:
    caller.send_signal(signal.SIGSTOP)
    time.sleep(140)
    print(f"after the pause, {len(os.listdir('runs'))} items have run, and Slurm has {rig.slurm_jobs()}")
    caller.send_signal(signal.SIGCONT)
printed = caller.communicate(timeout=70)[0].strip()
again = len(os.listdir("runs")) - 48
rig.verdict(
    f"the caller printed {printed!r}" if printed != "1128" else again > 8 and f"{again} of 48 finished items ran again"
)
