"""What the process that starts treefold has done with SIGCHLD does not matter."""

import operator
import os
import signal
import subprocess
import sys

import treefold


def test_run_gives_the_scripts_status_where_sigchld_is_ignored():
    run = [sys.executable, "-m", "treefold", "run", "--workers=1", "--memory=1GB", "sh", "-c", "exit 3"]
    assert subprocess.run(["env", "--ignore-signal=CHLD", *run]).returncode == 3


def test_a_node_that_is_started_with_sigchld_blocked_replaces_a_crashed_worker(tmp_path):
    def fn(item):
        if not (tmp_path / "crashed").exists():
            (tmp_path / "crashed").touch()
            os._exit(1)
        return item

    before = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    try:
        cluster = treefold.Cluster.local(workers=1, memory="1GB")
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)
    with cluster:
        assert cluster.map_reduce(fn, operator.add, range(4), timeout=60) == 6
