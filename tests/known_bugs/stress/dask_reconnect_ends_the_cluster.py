"""Expected: a job under `from_dask` finishes after the client's connection to Dask's scheduler was reset once.

The client goes through a relay, as through a tunnel or a load balancer, which drops its connections once and takes
new ones at once. Dask's client reconnects by itself, and no worker or machine fails. In the control nothing is
dropped.
"""

import contextlib
import operator
import socket
import threading
import time

import _stress_dask as dask
from _stress_rig import CONTROL, verdict
from distributed import Client

import treefold

server, ends = socket.create_server(("127.0.0.1", 0)), []


def pump(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def relay():
    with contextlib.suppress(OSError):
        while True:
            pair = server.accept()[0], socket.create_connection(("127.0.0.1", 8786))
            ends.extend(pair)
            for way in (pair, pair[::-1]):
                threading.Thread(target=pump, args=way, daemon=True).start()


def shot(number):
    time.sleep(0.3)
    return number


with dask.connect() as direct:
    dask.worker(direct, "127.0.0.2")
threading.Thread(target=relay, daemon=True).start()
client = Client(f"tcp://127.0.0.1:{server.getsockname()[1]}")
cluster = treefold.Cluster.from_dask(client)
job = cluster.submit(shot, operator.add, range(100), timeout=150)
time.sleep(3)
for end in [] if CONTROL else ends[:]:
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)
try:
    verdict(job.result() == 4950, f"the result is {job.result()}")
except treefold.JobError as error:
    works = client.submit(abs, -1).result(20) == 1
    verdict(False, f"Dask's client is {client.status}, and its worker runs tasks: {works}; the job raised {error!r}")
