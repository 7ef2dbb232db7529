"""Expected: `treefold status` and the node's log do not say that a call succeeded if it raised.

Its `initial` has another shape than the image, so the last step raises ValueError. In the control an item raises
it.
"""

import operator
import subprocess
import sys
import time

import numpy as np
from _stress_rig import CONTROL, Node, verdict

import treefold


def migrate(shot):
    return np.ones(10) + np.ones(11 if CONTROL else 10)


node = Node()
with treefold.Cluster(node.address) as cluster:
    try:
        cluster.map_reduce(migrate, operator.add, range(8), initial=np.zeros(10 if CONTROL else 11))
        verdict(False, "no error")
    except ValueError:
        time.sleep(3)
status = subprocess.run([sys.executable, "-m", "treefold", "status", node.address], capture_output=True, text=True)
lines = [line for line in status.stdout.splitlines() if "migrate" in line]
lines += [line.strip() for line in open(f"node-{node.port}.log") if "items ran here" in line]  # noqa: SIM115
verdict(
    bool(lines) and not any("succeeded" in line for line in lines), f"the call raised ValueError, and they say {lines}"
)
