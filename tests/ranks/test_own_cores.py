"""Which cores a group of ranks, or an `mpiexec` that an item starts, runs on."""

import json
import operator
import os
import secrets
import shutil
import subprocess
import sys

import pytest

import treefold
from treefold._worker.ranks.own_cores import OwnCores, bind_family, numa_domains

DOMAINS = [[0, 1, 2], [3, 4, 5]]


def groups(*sizes):
    prefix = secrets.token_hex(8)
    return [OwnCores(size, DOMAINS, prefix) for size in sizes]


def test_busy_groups_share_no_core_and_keep_to_a_domain_where_they_fit():
    each = groups(2, 2, 2, 2)
    assert [group.claim() for group in each] == [{0, 1}, {3, 4}, {2, 5}, {*range(6)}]
    for group in each:
        group.release()


def test_a_group_returns_to_its_cores_unless_another_has_them():
    first, second, third = groups(3, 3, 3)
    assert (first.claim(), second.claim()) == ({0, 1, 2}, {3, 4, 5})
    first.release()
    second.release()
    assert second.claim() == {3, 4, 5}
    assert third.claim() == {0, 1, 2}
    second.release()
    assert first.claim() == {3, 4, 5}
    first.release()
    third.release()


def test_a_process_is_bound_with_its_descendants():
    assert sorted(core for domain in numa_domains() for core in domain) == sorted(os.sched_getaffinity(0))
    core = max(os.sched_getaffinity(0))
    with subprocess.Popen("sh -c 'echo $$; read _'; :", shell=True, stdin=-1, stdout=-1) as shell:
        child = int(shell.stdout.readline())
        bind_family(shell.pid, {core})
        assert os.sched_getaffinity(child) == {core}


def test_an_items_own_mpiexec_keeps_the_cores_that_it_is_given():
    if not (mpiexec := shutil.which("mpiexec.openmpi")):
        pytest.skip("needs Debian's Open MPI")
    code = "import os; print(sorted(os.sched_getaffinity(0)))"
    command = [mpiexec, "--allow-run-as-root", "-n", "1", sys.executable, "-Sc", code]
    cores = os.sched_getaffinity(0)
    with treefold.Cluster.local(1, 1) as cluster:
        seen = cluster.map_reduce(subprocess.check_output, operator.add, [command])
    assert {*json.loads(seen)} >= cores
