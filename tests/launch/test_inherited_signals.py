"""What one process does with signals does not matter to those that it starts."""

import operator
import os
import signal
import subprocess
import sys

import pytest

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


@pytest.mark.parametrize("variables", [{}, {"PBS_JOBID": "7"}])
def test_fns_programs_can_trap_a_batch_systems_warnings_and_outlive_them_only_in_its_jobs(monkeypatch, variables):
    def fn(name):
        trapping = subprocess.check_output(f"trap 'echo trapped' {name}; kill -{name} $$", shell=True, text=True)
        return [(trapping, subprocess.call(f"kill -{name} $PPID $$", shell=True) == 0)]

    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    with treefold.Cluster.local(workers=1, memory="1GB") as cluster:
        assert cluster.map_reduce(fn, operator.add, ["USR1", "USR2"]) == [("trapped\n", bool(variables))] * 2


def test_a_warning_that_comes_while_nodes_start_reaches_the_script(tmp_path):
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nkill -USR1 $PPID; exec {sys.executable} "$@"')
    python.chmod(0o755)
    (hosts := tmp_path / "hosts").write_text("localhost:1")
    run = [sys.executable, "-m", "treefold", "run", "--hosts", hosts, "--python", python, "sleep", "60"]
    assert subprocess.run(run).returncode == 128 + signal.SIGUSR1


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="only there is a system call taken up again")
def test_a_withheld_warning_does_not_cut_a_programs_write_short(monkeypatch):
    def fn(nbytes):
        command = [sys.executable, "-c", f"import os; os.write(1, bytes({nbytes}))"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
            first = writer.stdout.read(1)
            writer.send_signal(signal.SIGUSR1)
            return len(first + writer.stdout.read())

    monkeypatch.setenv("PBS_JOBID", "7")
    with treefold.Cluster.local(workers=1, memory="1GB") as cluster:
        assert cluster.map_reduce(fn, operator.add, [10**7] * 2) == 2 * 10**7
