"""Expected: a job with a tunnel to each of two heads finishes when one head is lost.

Earlier in the job, the tunnel to the other head broke, and was started again 5 s later. In the control it did not
break. Needs root and sshd.
"""

import os
import subprocess
import sys
import time

import _site_rig as rig

rig.enter()
there, ssh = rig.laptop(), rig.start_sshd()
both = f"{rig.INSIDE}:7420,{rig.INSIDE}:7421"
heads = [rig.node("--listen", f":{port}", "--join", both, "--workers", "0") for port in (7420, 7421)]
for _ in range(2):
    rig.node("--listen", ":0", "--join", both, "--workers", "1")
tunnels = [rig.tunnel(there, ssh, port) for port in (7420, 7421)]
rig.write(
    "caller.py",
    """
    import operator, pathlib, time, treefold
    def fn(item):
        pathlib.Path("begun").touch()
        time.sleep(0.5)
        return item
    print(treefold.map_reduce(fn, operator.add, range(100)))
""",
)
os.environ["TREEFOLD_CLUSTER"] = "localhost:7420,localhost:7421"
caller = subprocess.Popen(
    [*there, sys.executable, "caller.py"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
)
assert rig.holds_within(60, lambda: os.path.exists("begun"))
if not rig.CONTROL:
    tunnels[1].kill()
    time.sleep(5)
    rig.tunnel(there, ssh, 7421)
time.sleep(5)
heads[0].kill()
time.sleep(3)
print(rig.treefold("status", before=there).stdout)  # A new process on the laptop reaches every node.
if not rig.holds_within(195, lambda: caller.poll() is not None):
    rig.verdict("the job, which had 20 s of work left, has not ended after 195 s")
last = caller.stdout.read().splitlines()[-1]
rig.verdict(last != "4950" and last)
