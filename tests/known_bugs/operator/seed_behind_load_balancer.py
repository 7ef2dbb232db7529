"""A caller that finds four healthy nodes through one round-robin address runs a 1 s job in under 8 s.

It loses no node. Needs root.
"""

import os
import secrets
import subprocess
import sys
import time

from testbed import Testbed

CALLER = """
import operator, time, numpy as np, treefold
cluster = treefold.Cluster("10.99.9.9:7420", min_nodes=4)
for call in range(3):
    model = np.arange(1_000_000.0) + call
    total = cluster.map_reduce(lambda i: (time.sleep(0.2), model * i)[1], operator.add, range(12), timeout=60)
    assert np.array_equal(total, model * 66)
    report = cluster.last_report
    lost = [node.note for node in report.nodes if node.outcome != "ok"]
    assert report.wall_s < 8 and not lost, f"{report.wall_s:.0f} s, {report.rounds} rounds, lost: {lost}"
"""
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
with Testbed(5) as bed:
    node = [
        sys.executable,
        "-m",
        "treefold",
        "node",
        "--listen",
        "0.0.0.0:7420",
        "--join",
        "host1:7420",
        "--workers",
        1,
    ]
    for i in (1, 2, 3, 4):
        bed.popen(i, node, stdout=subprocess.PIPE).stdout.readline()
    time.sleep(3)
    backends = ", ".join(f"{i}: {bed.address(i + 1)}" for i in range(4))
    rules = f"""add table ip nat; add chain ip nat out {{ type nat hook output priority -100; }}
    add rule ip nat out ip daddr 10.99.9.9 dnat to numgen inc mod 4 map {{ {backends} }}"""
    assert bed.popen(0, ["nft", rules]).wait() == 0
    sys.exit(bed.popen(0, [sys.executable, "-c", CALLER]).wait())
