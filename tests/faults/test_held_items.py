"""An item that waits for a lease is stopped if others need its lock or its memory, unless that would lose data."""

import fcntl
import operator
import os
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

import treefold
from testbed.cluster import BedCluster
from tests.faults.test_leases import is_at_the_fence, mark, until, word_of
from treefold._engine.core.position import LEASE
from treefold._engine.core.timings import ABSENCE_S
from treefold._engine.supervision.lease import now_ns


@pytest.mark.parametrize("fault", ["its node is cut off", "the caller is cut off", "the caller is paused"])
def test_an_item_with_a_lock_is_stopped_only_if_its_node_is_cut_off(testbed, tmp_path, fault):
    def record(shot):
        with open(tmp_path / "lock", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if mark(tmp_path / "first", os.getpid()):
                until(lambda: word_of(os.getpid(), LEASE) < now_ns() and (tmp_path / "struck").is_symlink())
            with open(table, "a") as rows:
                print(shot, os.getpid(), file=rows)
        return 1

    nodes, table = BedCluster(bed := testbed(3), tmp_path), tmp_path / "table"
    call = nodes.submit(lambda cluster: cluster.map_reduce(record, operator.add, range(2)))
    until((tmp_path / "first").is_symlink)
    worker = int(os.readlink(tmp_path / "first"))
    (host,) = (each for each in nodes.hosts if worker in bed.pids(each))
    if fault == "the caller is paused":
        bed.cut(*nodes.hosts), bed.pause(0)
    else:
        bed.isolate(host if fault == "its node is cut off" else 0)
    mark(tmp_path / "struck")
    if fault != "its node is cut off":
        until(lambda: now_ns() > word_of(worker, LEASE) + (ABSENCE_S + 3) * 1e9)
        assert psutil.pid_exists(worker) and is_at_the_fence(worker)
        bed.heal(), bed.resume(0)
    assert call.result() == 2
    shots, writers = np.loadtxt(table, int).T
    assert {*shots} == {0, 1} and (fault != "its node is cut off" or worker not in writers)


SKIPS_OLD_OUTPUTS = """
import os, signal, sys, time, numpy, treefold
from tests.faults.test_leases import has_long_lapsed, mark, until

def fn(caller):
    model = numpy.ones(300 << 17)
    if not os.path.exists("shot"):
        if sys.argv[2] != "None":
            with open("shot", "w") as shot:
                shot.write(sys.argv[2])
        if not os.path.lexists("served"):
            os.kill(caller, signal.SIGSTOP)
            until(lambda: has_long_lapsed(os.getpid()))
        with open("shot", "a") as shot:
            shot.write("rows")

treefold.Cluster(sys.argv[1]).map_reduce(fn, max, [os.getpid()])
"""


@pytest.mark.parametrize("header", [None, "", "header,"])
def test_another_job_gets_its_memory_only_if_it_has_changed_nothing(tmp_path, monkeypatch, header):
    monkeypatch.setenv("TREEFOLD_KEY", os.urandom(32).hex())
    command = [sys.executable, "-m", "treefold", "node", "--listen=127.0.0.1:0", "--workers=2", "--memory=700MB"]
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=variables) as node:
        address = node.stdout.readline().split()[-1]
        command = [sys.executable, "-c", SKIPS_OLD_OUTPUTS, address, str(header)]
        caller, model = (
            subprocess.Popen(command, cwd=tmp_path, env=variables),
            np.random.default_rng().random(400 << 17),
        )
        try:
            until(lambda: any(is_at_the_fence(each.pid) for each in psutil.Process(node.pid).children(recursive=True)))
            with treefold.Cluster(address) as other:
                job = other.submit(lambda at: model[at], operator.add, range(1))
                began = time.monotonic()
                until(job.done if header is None else lambda: job.done() or time.monotonic() > began + ABSENCE_S + 2)
                mark(tmp_path / "served")
                psutil.Process(caller.pid).resume()
                assert caller.wait() == 0 and job.result() == model[0]
            assert (tmp_path / "shot").read_text() == f"{header or ''}rows"
        finally:
            caller.kill(), caller.wait(), node.terminate()
