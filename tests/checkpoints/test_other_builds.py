"""A node with another build of a program sits out, and so stops no resume."""

import contextlib
import operator
import os
import secrets
import subprocess
import sys

import pytest

import treefold
from tests.checkpoints.test_what_resumed_items_left import restart
from tests.usercode.test_programs_builds import build


@contextlib.contextmanager
def node_with(solver, version, key):
    build(own := solver.with_suffix(f".{version}"), version)
    machine = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" "$1"; shift; exec "$@"', own, solver]
    command = [*machine, sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", "1"]
    with subprocess.Popen(command, env=os.environ | {"TREEFOLD_KEY": key}, stdout=subprocess.PIPE, text=True) as node:
        try:
            yield node.stdout.readline().split()[-1]
        finally:
            node.terminate()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.filterwarnings("ignore:.*sat the job out")
def test_a_restart_goes_on_with_the_build_that_made_the_save(tmp_path):
    def call(addresses, count):
        with treefold.Cluster(addresses, min_nodes=len(addresses), key=key) as cluster:
            total = cluster.map_reduce(subprocess.call, operator.add, [solver] * count, checkpoint=tmp_path / "saved")
            restart()
            return total, cluster.last_report.items_resumed

    (solver := tmp_path / "solver").touch()
    with node_with(solver, 1, key := secrets.token_hex(32)) as first, node_with(solver, 2, key) as other:
        assert call([first], 8) == (8, 0)
        assert call([other, first], 16) == (16, 8)
