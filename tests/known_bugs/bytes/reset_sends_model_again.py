"""A node that never restarts gets each job's model once, also if the caller's connections are reset for 4 s (B3, N1).

One caller submits two jobs, each with its own model of 150 MB, to a node of 600 MB that has room for both. When both
models have arrived and the first long items are running, a firewall at the caller answers with resets for 4 s. No chunk
is in flight then. The bytes are the kernel's count on the node's link. Needs root. --control has no resets.
"""

import operator
import os
import secrets
import subprocess
import sys
import time

import numpy as np

import treefold
from testbed import Testbed

MODEL_BYTES = 150_000_000


def job(cluster, seed):
    model = np.random.default_rng(seed).integers(0, 256, MODEL_BYTES, np.uint8)

    def fn(shot):
        return time.sleep(12) or int(model[shot])

    return cluster.submit(fn, operator.add, range(1), timeout=150), int(model[0])


if "--caller" in sys.argv:
    with treefold.Cluster(sys.argv[-1], min_nodes=1) as cluster:
        jobs = [job(cluster, seed) for seed in range(2)]
        while sum(each["running"] > 0 for each in cluster.status()[0]["jobs"]) < 2:
            time.sleep(0.1)
        print("mapping", flush=True)
        assert all(each.result() == expected for each, expected in jobs)
    sys.exit(0)

os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
with Testbed(2, 2000) as bed:
    address = f"{bed.address(1)}:7420"
    options = ["--listen", address, "--workers", "2", "--memory", "600MB"]
    node = bed.popen(1, [sys.executable, "-m", "treefold", "node", *options], stdout=subprocess.DEVNULL)
    caller = bed.popen(0, [sys.executable, __file__, "--caller", address], stdout=subprocess.PIPE)
    assert caller.stdout.readline()
    before = bed.bytes(1)[0]
    if "--control" not in sys.argv:
        nft = bed.command(0, ["nft", "-f", "-"])
        rule = 'iifname "eth0" tcp flags & rst == 0 reject with tcp reset'
        table = f"table ip firewall {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(nft, input=table, text=True, check=True)
        time.sleep(4)
        subprocess.run(nft, input="flush ruleset", text=True, check=True)
    assert caller.wait(170) == 0 and node.poll() is None
    again = bed.bytes(1)[0] - before
print(f"the node had {before / 1e6:.0f} MB for both models, and then got {again / 1e6:.0f} MB more, expected under 5")
sys.exit(again > 5e6)
