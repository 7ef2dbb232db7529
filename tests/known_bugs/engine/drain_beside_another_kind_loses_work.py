"""A drained node does not wait for an heir of its kind while one of another is there. --control: none is."""

import operator
import os
import secrets
import subprocess
import sys
import time
import warnings
from pathlib import Path

import treefold

TREEFOLD = [sys.executable, "-m", "treefold"]
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
warnings.simplefilter("ignore")
nodes = []


def node(*options, **variables):
    command = [*TREEFOLD, "node", "--listen=127.0.0.1:0", "--workers=1", "--memory=1GB", *options]
    nodes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | variables))
    return nodes[-1].stdout.readline().split()[-1]


def fn(item):
    time.sleep(0.2)
    Path(f"{item} {secrets.token_hex(4)}.mapped").touch()
    return item


try:
    seed = first = node()
    if "--control" not in sys.argv:
        seed = node("--join", first, OPENBLAS_CORETYPE="Nehalem")
    with treefold.Cluster(first, min_nodes=len(nodes)) as cluster:
        job = cluster.submit(fn, operator.add, range(60), timeout=120)
        while len([*Path().glob("*.mapped")]) < 20:
            time.sleep(0.05)
        nodes.append(subprocess.Popen([*TREEFOLD, "drain", first]))
        time.sleep(6)
        node("--join", seed)
        assert job.result() == 1770
finally:
    for each in nodes:
        each.kill()
assert len([*Path().glob("*.mapped")]) == 60
