"""Expected: under `from_dask`, a job finishes on a new Dask worker after its machine has gone silent.

The only machine freezes, which is how a lost spot instance or a power cut looks, and Dask gets a sound one at once.
The job has as many items left as the lost machine had cores. In the control that machine is killed, and so refuses.
"""

import operator
import signal
import time

import _stress_dask as dask
from _stress_rig import CONTROL, signal_all, verdict

import treefold


def shot(number):
    time.sleep(5)
    return number


client = dask.connect()
first = dask.worker(client, "127.0.0.2", threads=4)
cluster = treefold.Cluster.from_dask(client)
job = cluster.submit(shot, operator.add, range(4), timeout=200)
time.sleep(2)
signal_all(first, signal.SIGKILL if CONTROL else signal.SIGSTOP)
dask.worker(client, "127.0.0.3", threads=4)
try:
    verdict(job.result() == 6, f"the result is {job.result()}")
except treefold.JobError as error:
    answer = client.submit(abs, -1, workers=["127.0.0.3"]).result(20)
    verdict(False, f"Dask's new worker runs tasks: {answer == 1}, but the job raised {error!r}")
