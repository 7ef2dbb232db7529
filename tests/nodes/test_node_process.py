"""What a node's own process must get right, whatever it was started with."""

import contextlib
import operator
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys

import numpy as np
import psutil
import pytest

import treefold

ROUND_UPWARD = """
import ctypes, platform
ctypes.CDLL("libm.so.6").fesetround(0x800 if platform.machine() == "x86_64" else 0x400000)
"""


@contextlib.contextmanager
def node_and_cluster(prelude="", **variables):
    key = secrets.token_hex(32)
    program = f"{prelude}\nfrom treefold._cli import main\nmain('node --listen 127.0.0.1:0 --workers 2'.split())"
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    environment = os.environ | variables | {"TREEFOLD_KEY": key}
    with subprocess.Popen([sys.executable, "-c", program], env=environment, **pipes) as node:
        try:
            address = node.stdout.readline().split()[-1]
            with treefold.Cluster(address, key=key) as cluster:
                yield node, cluster, lambda: treefold.Cluster(address, key=key)
        finally:
            node.terminate()


def test_it_adds_with_the_serial_bits_whatever_floating_point_state_it_began_in():
    def fn(item):
        return np.random.default_rng(item).random(1 << 20, np.float32) / np.float32(3)

    with node_and_cluster(ROUND_UPWARD) as (_, cluster, _):
        total = cluster.map_reduce(fn, operator.add, range(8))
    assert total.tobytes() == treefold.serial_map_reduce(fn, operator.add, range(8)).tobytes()


def test_it_outlives_its_temporary_folder_when_another_caller_connects(tmp_path):
    (folder := tmp_path / "tmp").mkdir()
    with node_and_cluster(TMPDIR=str(folder)) as (_, cluster, connect):
        assert cluster.map_reduce(abs, operator.add, range(10)) == 45
        shutil.rmtree(folder)
        with connect() as other:
            with contextlib.suppress(treefold.JobError):
                cluster.map_reduce(abs, operator.add, range(10), timeout=20)
            assert other.status()[0]["workers"] == 2


def test_it_logs_each_job_with_its_owner_and_outcome():
    with node_and_cluster() as (node, cluster, _):
        cluster.map_reduce(abs, operator.add, range(10))
        with pytest.raises(ZeroDivisionError):
            cluster.map_reduce(lambda item: 1 / item, operator.add, range(1))
        lines = [node.stderr.readline() for _ in range(4)]
    first, second, *outcomes = sorted(lines, key=lambda line: "says its caller" in line)
    assert f"pid {os.getpid()} succeeded after" in outcomes[0] and "failed with ZeroDivisionError" in outcomes[1]
    assert f"pid {os.getpid()} ended after" in first
    assert "10 of its 10 items ran here" in first
    assert f"pid {os.getpid()} failed with ZeroDivisionError" in second


def test_a_death_before_fn_is_not_put_down_to_an_item():
    def setup():
        os.kill(os.getpid(), signal.SIGKILL)

    with node_and_cluster() as (_, cluster, _), pytest.raises(treefold.WorkerCrashed, match="outside fn, as in setup"):
        cluster.map_reduce(abs, operator.add, range(4), setup=setup, timeout=60)


def test_one_that_cannot_listen_leaves_no_zygote_and_no_folder(tmp_path):
    environment = os.environ | {"TREEFOLD_KEY": secrets.token_hex(32), "TMPDIR": str(tmp_path)}
    with socket.create_server(("127.0.0.1", 0)) as taken:
        command = [sys.executable, "-m", "treefold", "node", "--listen", f"127.0.0.1:{taken.getsockname()[1]}"]
        assert subprocess.run(command, env=environment).returncode == 1
    assert not [each for each in psutil.process_iter(["cmdline"]) if f"{tmp_path}/" in str(each.info["cmdline"])]
    assert not os.listdir(tmp_path)
