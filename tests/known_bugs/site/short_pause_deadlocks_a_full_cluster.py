"""Expected: under `up --adapt`, a job finishes after its caller was paused for 35 to 52 s.

Its items are arrays, which nodes fetch as they go. Slurm has room for one node, with no time limit. The pause is
SIGSTOP, as from Ctrl-Z. In the control it lasts 15 s. Needs root, Slurm and munge.
"""

import os
import signal
import subprocess
import sys

import _site_rig as rig


def leaving():
    return sum(row.get("leaving", 0) for row in rig.status(address))


rig.enter()
rig.start_slurm(1)
os.environ["TREEFOLD_CLUSTER"] = address = rig.up("--adapt", "0:2", "--memory", "1GB").address
os.mkdir("runs")
rig.write(
    "caller.py",
    """
    import operator, os, time, numpy as np, treefold
    def fn(shot):
        time.sleep(0.5)
        os.mkdir(f"runs/{time.time_ns()}")
        return int(shot[0])
    print(treefold.map_reduce(fn, operator.add, [np.full(500_000, shot) for shot in range(60)]))
""",
)
caller = subprocess.Popen([sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True)
assert rig.holds_within(60, lambda: len(os.listdir("runs")) >= 15)
caller.send_signal(signal.SIGSTOP)
rig.holds_within(15 if rig.CONTROL else 52, lambda: leaving() == 1)
caller.send_signal(signal.SIGCONT)
if not rig.holds_within(120, lambda: caller.poll() is not None):
    print(rig.treefold("status", "--job", "fn").stdout)
    rig.verdict(
        f"25 s of work has not ended 120 s later: {leaving()} node is leaving, and Slurm has {rig.slurm_jobs()}"
    )
rig.verdict((printed := caller.stdout.read().strip()) != "1770" and f"the caller failed, and printed {printed!r}")
