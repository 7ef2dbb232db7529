"""A SIGCONT does not cut short a `recvmsg` that takes ancillary data. --control has no checkpoint."""

import os
import signal
import socket
import sys
import time

import treefold


def receive(_):
    source, sink = socket.socketpair()
    if not (child := os.fork()):
        for _ in range(10):
            sink.send(b"x")
            time.sleep(0.05)
            os.kill(os.getppid(), signal.SIGCONT)
        os._exit(0)
    data = source.recvmsg(10, 64, socket.MSG_WAITALL)[0]
    os.waitpid(child, 0)
    return len(data)


assert treefold.map_reduce(receive, min, range(2), **({} if "--control" in sys.argv else {"checkpoint": "saved"})) == 10
