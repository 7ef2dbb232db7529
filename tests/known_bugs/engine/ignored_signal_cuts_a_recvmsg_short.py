"""A `recvmsg` that waits for all its bytes, and has room for ancillary data, gets them in a worker that is traced.

--control leaves no such room.
"""

import os
import signal
import socket
import sys
import time
from pathlib import Path

from _nodes import node

import treefold

room = 0 if "--control" in sys.argv else 64


def receive(_):
    while "TracerPid:\t0\n" in Path("/proc/self/status").read_text():
        time.sleep(0.02)
    source, sink = socket.socketpair()
    if not (child := os.fork()):
        for _ in range(10):
            sink.send(b"x")
            time.sleep(0.05)
            os.kill(os.getppid(), signal.SIGCHLD)
        os._exit(0)
    data = source.recvmsg(10, room, socket.MSG_WAITALL)[0]
    os.waitpid(child, 0)
    return len(data)


with treefold.Cluster(node("127.0.0.1:0")) as cluster:
    got = cluster.map_reduce(receive, max, [0])
print(f"got {got} bytes; expected 10")
sys.exit(got != 10)
