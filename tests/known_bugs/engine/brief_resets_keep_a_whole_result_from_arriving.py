"""As root. A result of the user's own op needs 16 s on a link that is reset every 10 s. --control: op is a sum."""

import contextlib
import os
import secrets
import subprocess
import sys
import time

from testbed.bed import Testbed

CALLER = """
import operator, sys, numpy as np, treefold
op = operator.add if "--control" in sys.argv else lambda a, b: np.where(a > b, a, b)
with treefold.Cluster(sys.argv[1], min_nodes=2) as cluster:
    cluster.map_reduce(lambda i: np.random.default_rng(i).random(5_000_000), op, range(4), timeout=100)
"""
NODE = [sys.executable, "-m", "treefold", "node", "--workers=1", "--memory=2GB", "--listen"]
env = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32)}
with Testbed(3) as bed:
    bed.set_rate(0, 20)
    addresses = [f"{bed.address(host)}:7420" for host in (1, 2)]
    for host, address in enumerate(addresses, 1):
        bed.popen(host, [*NODE, address], env=env, stdout=subprocess.DEVNULL)
    caller = bed.popen(0, [sys.executable, "-c", CALLER, ",".join(addresses), *sys.argv[1:]], env=env)
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            sys.exit(caller.wait(10))
        undo = bed.reset(0)
        time.sleep(0.3)
        undo()
