"""A node with another build of a program, or of another kind, sits out, and so stops no resume."""

import contextlib
import operator
import os
import secrets
import subprocess
import sys
import time

import pytest

import treefold
from tests.checkpoints.test_what_resumed_items_left import restart
from tests.older_processor import OLDER_BLAS, OLDER_NUMPY
from tests.usercode.test_programs_builds import build


@contextlib.contextmanager
def node_with(solver, version, key, **variables):
    build(own := solver.with_suffix(f".{version}"), version)
    machine = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" "$1"; shift; exec "$@"', own, solver]
    command = [*machine, sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", "1"]
    with subprocess.Popen(
        command, env=os.environ | {"TREEFOLD_KEY": key} | variables, stdout=subprocess.PIPE, text=True
    ) as node:
        try:
            yield node.stdout.readline().split()[-1]
        finally:
            node.terminate()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.filterwarnings("ignore:.*sat the job out")
@pytest.mark.parametrize(
    ("variables", "same_inputs"),
    [({}, False), ({}, True), ({**(OLDER_BLAS or OLDER_NUMPY), "SITE_ARCH": "old"}, False)],
)
def test_a_restart_goes_on_with_the_build_that_made_the_save(tmp_path, variables, same_inputs):
    if variables and os.uname().machine != "x86_64":
        pytest.skip("it names an x86 kernel")

    def fn(shot):
        version = subprocess.call([solver])
        time.sleep(0.3 * (shot >= 8 and version == 1))  # Left to itself, a call takes the first build that it hears of.
        return version

    def call(addresses, count):
        with treefold.Cluster(addresses, min_nodes=len(addresses), key=key) as cluster:
            total = cluster.map_reduce(
                fn, operator.add, range(count), checkpoint=tmp_path / "saved", same_inputs=same_inputs
            )
            restart()
            return total, cluster.last_report.items_resumed

    (solver := tmp_path / "solver").touch()
    with node_with(solver, 1, key := secrets.token_hex(32)) as first, node_with(solver, 2, key, **variables) as other:
        assert call([first], 8) == (8, 0)
        assert call([other, first], 16) == (16, 8)


@pytest.mark.parametrize(
    "change",
    [
        "ln -sfn v2 current",
        "cd env/lib/*/site-packages; mkdir x-1.dist-info; cd x-*; (echo Name: x; echo Version: 1) >METADATA; >RECORD",
    ],
)
def test_a_vouched_restart_goes_on_with_a_new_build(cluster, tmp_path, change):
    def call(count):
        options = {"checkpoint": tmp_path / "saved", "same_inputs": True}
        total = cluster.map_reduce(subprocess.call, operator.add, [f"{tmp_path}/current/solver"] * count, **options)
        restart()
        return total, cluster.last_report.items_resumed

    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "env"], check=True)
    for version in ("v1", "v2"):
        (solver := tmp_path / version / "solver").parent.mkdir()
        solver.write_text(f"#!{tmp_path}/env/bin/python\nexit(1)  # {version}")
        solver.chmod(0o755)
    (tmp_path / "current").symlink_to("v1")
    for count in (2, 4):  # To the first call, the solver may be so new that its items might have written it.
        assert call(count)[0] == count
    subprocess.run(change, shell=True, cwd=tmp_path, check=True)
    assert call(8) == (8, 4)
