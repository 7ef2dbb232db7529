"""Expected: a job under `from_dask(client, workers=2)` finishes after Dask has replaced a killed worker.

The machine has two Dask workers of two threads. The one that holds the node is killed, and its nanny starts another
at a new address. With --control there is no `workers=`.
"""

import os
import signal
import time

import _outside_rig as rig
from distributed import Client, LocalCluster

import treefold


def shot(item):
    time.sleep(0.5)
    return item


if __name__ == "__main__":
    rig.in_own_namespaces("--net")
    with (
        LocalCluster(n_workers=2, threads_per_worker=2, host="127.0.0.1", dashboard_address=None) as dask,
        Client(dask) as client,
        treefold.Cluster.from_dask(client, workers=None if rig.CONTROL else 2) as cluster,
    ):
        job = cluster.submit(shot, treefold.add, range(60), timeout=150)
        time.sleep(3)
        os.kill(min(client.run(os.getpid).items())[1], signal.SIGKILL)
        try:
            problem = "" if (total := job.result()) == 1770 else f"the result is {total}"
        except treefold.JobError as error:
            problem = f"Dask has {len(client.nthreads())} workers again, but the job raised {error!r}"
    rig.verdict(problem)
