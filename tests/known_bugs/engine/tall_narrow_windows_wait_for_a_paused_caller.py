"""The caller is paused during the first item, whose Window is tall and narrow. --control: it is wide."""

import operator
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from _nodes import node

import treefold

WIDTH = 100 if "--control" in sys.argv else 16


def migrate(shot):
    Path("began").touch()
    time.sleep(1)
    Path(f"done-{shot}").touch()
    return treefold.Window(np.ones((9000, WIDTH), "f"), (0, shot + 1), (9000, 3000))


PAUSE = "until [ -e began ]; do sleep 0.05; done; kill -STOP $0; sleep 15; ls | grep -c done-; kill -CONT $0"
with treefold.Cluster(node("127.0.0.1:0")) as cluster:
    pauser = subprocess.Popen(["sh", "-c", PAUSE, str(os.getpid())], stdout=subprocess.PIPE)
    cluster.map_reduce(migrate, operator.add, range(10), timeout=100)
assert int(pauser.communicate()[0]) >= 8
