"""A job ends although an item holds a lock as its node is cut off. --control takes the lock after the lease's end."""

import fcntl
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from _nodes import node

import treefold

is_a_control = "--control" in sys.argv


def migrate(_):
    with open(state.with_name("lock"), "a") as lock:
        if not is_a_control:
            fcntl.flock(lock, fcntl.LOCK_EX)
        if not state.exists():
            state.write_text("begun")
            psutil.Process(os.getppid()).parent().suspend()
        time.sleep(3)
        fcntl.flock(lock, fcntl.LOCK_EX)
        state.write_text("done")
    return 0


with tempfile.TemporaryDirectory() as folder, treefold.Cluster([node("127.0.0.1:0") for _ in "ab"]) as cluster:
    state = Path(folder, "state")
    cluster.map_reduce(migrate, max, [0], timeout=40)
