"""As root. Items name a 60 MB global, and the link is reset for 4 s once the node has it. --control: fn names it."""

import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

from testbed.bed import Testbed

CALLER = """
import operator, sys, time, numpy as np, treefold, earth
earth.vp = np.random.default_rng().integers(0, 256, 60_000_000, np.uint8)
named = lambda name: (int(earth.vp[0]), time.sleep(8))[0]
late = lambda name: (int(getattr(earth, name)[0]), time.sleep(8))[0]
with treefold.Cluster(sys.argv[1], min_nodes=1) as cluster:
    cluster.map_reduce(named if "--control" in sys.argv else late, operator.add, ["vp"] * 2)
"""
NODE = [sys.executable, "-m", "treefold", "node", "--workers=2", "--memory=8GB", "--listen"]
env = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32)}
Path("earth.py").touch()
with Testbed(2) as bed:
    bed.popen(1, [*NODE, address := f"{bed.address(1)}:7420"], env=env, stdout=subprocess.DEVNULL)
    caller = bed.popen(0, [sys.executable, "-c", CALLER, address, *sys.argv[1:]], env=env, cwd=os.getcwd())
    while bed.bytes(1)[0] < 60e6 and caller.poll() is None:
        time.sleep(0.1)
    time.sleep(2)
    undo = bed.reset(1)
    time.sleep(4)
    undo()
    assert caller.wait() == 0
    assert bed.bytes(1)[0] < 1.2 * 60e6
