"""A caller that is paused while it fetches its result keeps none of the node's memory, and still gets the result."""

import operator
import os
import signal
import subprocess
import sys

import psutil

from tests.memory.gauge import MB, WatchedNode, wait_until
from tests.memory.workloads import distinct_model

CALLER = """
import operator, os, signal, sys, psutil, treefold

def pause(progress, own=psutil.Process(), paused=[]):
    if progress.phase == "reduce" and not paused:
        while own.memory_info().rss < before + 20e6:
            pass
        paused.append(os.kill(os.getpid(), signal.SIGSTOP))

with treefold.Cluster(sys.argv[1]) as cluster:
    before = psutil.Process().memory_info().rss
    result = cluster.map_reduce(lambda item: b"x" * 300_000_000, operator.add, range(1), progress=pause)
assert result == b"x" * 300_000_000
"""


def test_a_result_that_goes_to_disk_while_it_is_sent_frees_its_memory():
    model = distinct_model(800 * MB)
    with WatchedNode(workers=1, memory=1000 * MB) as node:
        command = [sys.executable, "-c", CALLER, node.address]
        with subprocess.Popen(command, env=os.environ | {"TREEFOLD_KEY": node.key}) as caller:
            try:
                wait_until(lambda: psutil.Process(caller.pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE))
                assert node.cluster.map_reduce(lambda item: model[item], operator.add, range(4)) == 6
                assert node.memory_bytes() <= 1000 * MB
            finally:
                caller.send_signal(signal.SIGCONT)
        assert caller.returncode == 0
