"""A paused node comes back with its item done. A worker is killed while it repeats that, so the file stays empty.

--control: no worker is killed.
"""

import operator
import os
import signal
import sys
import time
from pathlib import Path

import psutil
from _nodes import node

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
                again.write_text(str(os.getpid()))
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
        time.sleep(4)
        os.kill(int(again.read_text()), signal.SIGKILL)
    job.result()
    sys.exit(0 if shot.read_text() else "the file of an item that counts is empty")
