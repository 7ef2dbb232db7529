"""A paused node comes back with its item done. The other is killed while it repeats that, so the file stays empty.

--control: no node is killed.
"""

import operator
import os
import signal
import sys
import time
from pathlib import Path

import psutil
from _nodes import node, nodes

import treefold

first = node("127.0.0.1:0")
node("127.0.0.1:0", f"--join={first}")
shot, again = Path("shot").absolute(), Path("again").absolute()


def migrate(item):
    if item:
        time.sleep(3)
    else:
        is_a_repeat = shot.exists()
        with shot.open("w") as file:
            if is_a_repeat:
                again.touch()
                time.sleep(8)
            file.write(str(psutil.Process().parent().ppid()))
    return bytes(1_000_000)


with treefold.Cluster(first, min_nodes=2) as cluster:
    job = cluster.submit(migrate, operator.add, range(2), rebalance=False, timeout=100)
    while not (shot.exists() and shot.read_text()):
        time.sleep(0.05)
    time.sleep(0.5)
    os.kill(paused := int(shot.read_text()), signal.SIGSTOP)
    while not (again.exists() or job.done()):
        time.sleep(0.05)
    os.kill(paused, signal.SIGCONT)
    if "--control" not in sys.argv:
        next(each for each in nodes if each.pid != paused).kill()
    job.result()
    sys.exit(0 if shot.read_text() else "the file of an item that counts is empty")
