"""A node stops at an exception in its own decisions, and a supervisor starts it again."""

import operator
import secrets
import socket
import subprocess
import sys
import threading

import pytest

import treefold

NODE = """
import runpy
from treefold._engine.core.node.scheduler import Scheduler
def decide(scheduler, now, real=Scheduler.decide):
    if any(job.admit.name == "doomed" for job in scheduler.jobs.values()):
        raise KeyError("planted")
    return real(scheduler, now)
Scheduler.decide = decide
runpy.run_module("treefold", run_name="__main__")
"""


@pytest.fixture
def address(monkeypatch):
    def supervise():
        while True:
            with lock:
                if is_over:
                    return
                nodes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            nodes[-1].wait()

    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        command = [sys.executable, "-c", NODE, "node", "--listen", address, "--workers", "1"]
        nodes, lock, is_over = [], threading.Lock(), False
        (supervisor := threading.Thread(target=supervise)).start()
        yield address
        with lock:
            is_over = True
            nodes[-1].kill()
        supervisor.join()


def test_a_job_that_keeps_striking_a_bug_ends_by_its_name(address):
    with treefold.Cluster(address, min_nodes=1) as cluster:
        with pytest.raises(
            treefold.JobError, match=r"stopped 3 times .* bug in treefold: KeyError\('planted'\) in decide"
        ):
            cluster.map_reduce(abs, operator.add, range(4), name="doomed")
        assert cluster.map_reduce(abs, operator.add, range(4)) == 6
