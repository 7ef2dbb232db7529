"""Expected: under `up --adapt 0:6`, an imap whose loop one node can feed does not keep 6 nodes.

An item takes 0.05 s and the loop's body 0.5 s, so a tenth of one core is in use. In the control the loop ends after
5 s. Needs root, Slurm and munge.
"""

import os
import subprocess
import sys
import time

import _site_rig as rig

rig.enter()
rig.start_slurm(8)
os.environ["TREEFOLD_CLUSTER"] = address = rig.up("--adapt", "0:6", "--memory", "1GB").address
rig.write(
    "caller.py",
    f"""
    import time, treefold
    for value in treefold.imap(lambda item: time.sleep(0.05) or item, range({10 if rig.CONTROL else 100_000})):
        time.sleep(0.5)
""",
)
subprocess.Popen([sys.executable, "caller.py"])
time.sleep(60)
if not rig.holds_within(70, lambda: len(rig.slurm_jobs()) < 6):
    busy = sum(job["running"] for row in rig.status(address) for job in row.get("jobs", ()))
    rig.verdict(f"after 130 s Slurm still runs {len(rig.slurm_jobs())} nodes for it, and {busy} items are running")
rig.verdict(None)
