import contextlib
import os
import secrets
import subprocess
import sys

import pytest

import treefold
from tests.patience import long_patience
from treefold._launch.local import LocalNodes


@pytest.fixture(scope="module")
def nodes():
    """The environment in which a script finds two nodes of two workers."""
    key = secrets.token_hex(32)
    with contextlib.closing(LocalNodes(2, 2, None, key)) as started:
        yield {"TREEFOLD_CLUSTER": started.address, "TREEFOLD_KEY": key, "TREEFOLD_MIN_NODES": "2"}


@pytest.fixture(scope="module")
def cluster(nodes):
    """Tests that harm a node start their own."""
    with long_patience():
        cluster = treefold.Cluster(nodes["TREEFOLD_CLUSTER"], min_nodes=2, key=nodes["TREEFOLD_KEY"])
    with cluster:
        yield cluster


@pytest.fixture
def start_script(nodes, tmp_path):
    """`start_script(*arguments, **variables)` starts `job.py` in the test's folder. Each has another hash seed."""
    started = []

    def start(*arguments, **variables):
        own = {"PYTHONHASHSEED": str(len(started) + 1), "PYTHONDONTWRITEBYTECODE": "1"}
        command, pipe = [sys.executable, "job.py", *map(str, arguments)], subprocess.PIPE
        environment = os.environ | nodes | own | variables
        started.append(subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=pipe, stderr=pipe, text=True))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.communicate()


@pytest.fixture
def run_script(start_script):
    """It gives what the script printed, and what it said."""

    def run(*arguments, **variables):
        process = start_script(*arguments, **variables)
        printed, said = process.communicate(timeout=200)
        assert process.returncode == 0, said
        return printed, said

    return run
