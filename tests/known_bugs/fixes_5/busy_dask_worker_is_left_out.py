"""from_dask starts a node on a Dask worker that has a free thread, though its other thread's task is slow to yield.

That task holds the GIL for 2.5 s at a time, as a large pickle, sort or merge does. --control: no such task.
"""

import ctypes
import operator
import time

from _nodes import CONTROL, verdict, workspace
from distributed import Client

import treefold


def other_work():
    while True:
        ctypes.PyDLL(None).usleep(2_500_000)  # keeps the GIL, and burns no core
        time.sleep(0.0001)


if __name__ == "__main__":
    options = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0", "silence_logs": 50}
    with workspace(), Client(n_workers=1, threads_per_worker=2, memory_limit="4GB", **options) as client:
        task = None if CONTROL else client.submit(other_work)
        time.sleep(1)
        began = time.monotonic()
        try:
            with treefold.Cluster.from_dask(client, workers=1) as cluster:
                got = cluster.map_reduce(abs, operator.add, range(10))
        except treefold.JobError as error:
            got = repr(error)
        print(f"after {time.monotonic() - began:.0f} s")
    verdict(got == 45, got, 45)
