"""Expected: a caller goes on through the head when a firewall begins to refuse its direct way to the nodes.

The head's port stays open. In the control the firewall refuses the nodes' ports from the start. Needs root.
"""

import os
import subprocess
import sys

import _site_rig as rig


def close_the_nodes_ports():
    chain = "chain in { type filter hook input priority 0; iifname out0 tcp dport != 7420 reject with tcp reset; }"
    subprocess.run(["nft", f"table inet wall {{ {chain}; }}"], check=True)


rig.enter()
there = rig.laptop()
subprocess.run([*there, "ip", "route", "add", rig.INSIDE, "via", rig.OUTSIDE], check=True)
head = rig.node("--listen", f"{rig.INSIDE}:7420", "--workers", "0")
for _ in range(2):
    rig.node("--listen", ":0", "--join", head.address, "--workers", "1")
os.environ["TREEFOLD_CLUSTER"] = head.address
rig.write(
    "caller.py",
    """
    import operator, pathlib, time, treefold
    def fn(item):
        pathlib.Path("begun").touch()
        time.sleep(0.2)
        return item
    print(treefold.map_reduce(fn, operator.add, range(100)))
""",
)
if rig.CONTROL:
    close_the_nodes_ports()
caller = subprocess.Popen([*there, sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True)
assert rig.holds_within(60, lambda: os.path.exists("begun"))
if not rig.CONTROL:
    close_the_nodes_ports()
if not rig.holds_within(190, lambda: caller.poll() is not None):
    second = subprocess.run([*there, sys.executable, "caller.py"], stdout=subprocess.PIPE, text=True, timeout=30)
    rig.verdict(f"a job of 10 s has not ended after 190 s, while a new process beside it gets {second.stdout.strip()}")
rig.verdict((printed := caller.stdout.read().strip()) != "4950" and f"the caller failed, and printed {printed!r}")
