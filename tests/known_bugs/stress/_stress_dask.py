"""A Dask scheduler and its workers, each a process of its own, in a network namespace with no route out. It needs
root.
"""

import os
import subprocess
import sys

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
os.environ["PATH"] += ":/usr/sbin:/sbin"
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

from _stress_rig import listens, start, until  # noqa: E402
from distributed import Client  # noqa: E402

SCHEDULER = "tcp://127.0.0.1:8786"
_LOG = open("dask.log", "a")  # noqa: SIM115


def connect():
    options = ["--host", "127.0.0.1", "--no-dashboard"]
    start(sys.executable, "-m", "distributed.cli.dask_scheduler", *options, stdout=_LOG, stderr=_LOG)
    assert until(lambda: listens(8786))
    return Client(SCHEDULER)


def worker(client, host, *more, threads=2):
    known = set(client.nthreads())
    options = [
        "--host",
        host,
        "--nthreads",
        threads,
        "--memory-limit",
        "2GB",
        "--no-dashboard",
        "--local-directory",
        "d",
    ]
    command = [sys.executable, "-m", "distributed.cli.dask_worker", SCHEDULER, *options, *more]
    process = start(*command, stdout=_LOG, stderr=_LOG, env=os.environ | {"TMPDIR": os.getcwd()})
    assert until(lambda: client.nthreads().keys() - known)
    return process
