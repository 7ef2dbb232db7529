"""A live value that is built again is the first one, or raises, if its server's answer has changed.

The server has a Unix socket. With --control it has a port.
"""

import itertools
import os
import signal
import socket
import sys
import threading

import psutil

import treefold

FAMILY, NAME = (socket.AF_INET, ("127.0.0.1", 0)) if "--control" in sys.argv else (socket.AF_UNIX, "gains.sock")
server = socket.create_server(NAME, family=FAMILY)
address = server.getsockname()


def serve():
    for version in itertools.count(1):
        with server.accept()[0] as connection:
            connection.send(bytes([version]))


def build(shot):
    with socket.socket(FAMILY) as connection:
        connection.connect(address)
        return connection.recv(1)[0]


threading.Thread(target=serve, daemon=True).start()
with treefold.Cluster.local(1, 1) as cluster:
    gains = cluster.persist(build, [0], live=True)
    first, pid = cluster.map_reduce(lambda gain: (gain, os.getpid()), max, gains)
    (worker := psutil.Process(pid)).send_signal(signal.SIGKILL)
    worker.wait()
    try:
        assert (again := cluster.map_reduce(abs, max, gains)) == first, (first, again)
    except treefold.InputChanged as error:
        print(f"refused: {error}")
