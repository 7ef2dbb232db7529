"""mpirun and Grid Engine are the real programs. For PBS and LSF there are only the variables that they document."""

import json
import os
import shlex
import shutil
import subprocess
import sys
import time

import pytest
from sites import TREEFOLD, output, start_grid_engine, start_sshd, wait_until
from users import PIPES, by_host, command_lines, finish, first_report, kill_node, treefold_runs_on, write_script

from testbed import Unavailable
from treefold._launch.allocations import find_allocation
from treefold._launch.hostfile import Host


@pytest.mark.parametrize(
    ("variables", "text", "slots"),
    [
        ({"PBS_NODEFILE": "FILE"}, "a\na\nb\n", {"a": 2, "b": 1}),
        ({"PBS_NODEFILE": "FILE", "NCPUS": "32"}, "a\nb\n", {"a": 32, "b": 32}),
        ({"PBS_NODEFILE": "FILE", "NCPUS": "2"}, "a\na\nb\nb\n", {"a": 2, "b": 2}),
        ({"LSB_MCPU_HOSTS": "a 1 b 16 a 2 "}, "", {"a": 3, "b": 16}),
        ({"PE_HOSTFILE": "FILE"}, "a 4 all.q@a UNDEFINED\nb 2 all.q@b 0,0:0,1\na 1 x.q@a <NULL>\n", {"a": 5, "b": 2}),
        ({"SGE_JOB_SPOOL_DIR": "FILE", "NSLOTS": "1"}, "", {os.uname().nodename: 1}),
        ({"SGE_JOB_SPOOL_DIR": "FILE", "NSLOTS": "3", "PE_HOSTFILE": "FILE"}, "a 2 q@a\nb 1 q@b\n", {"a": 2, "b": 1}),
    ],
)
def test_a_batch_jobs_hosts_and_slots(monkeypatch, tmp_path, variables, text, slots):
    (tmp_path / "hosts").write_text(text)
    for name, value in variables.items():
        monkeypatch.setenv(name, value.replace("FILE", str(tmp_path / "hosts")))
    assert find_allocation().hosts == {Host(name): count for name, count in slots.items()}


@pytest.fixture
def bed(testbed, tmp_path, monkeypatch):
    """Hosts 1 and 2 run sshd, and the `ssh` on the path logs in to them."""
    bed = testbed(3)
    add_program(tmp_path, "ssh", f'exec {shutil.which("ssh")} -F {start_sshd(bed, [1, 2], tmp_path)} "$@"')
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    return bed


def add_program(folder, name, text):
    (folder / name).write_text(f"#!/bin/sh\n{text}\n")
    (folder / name).chmod(0o755)


@pytest.mark.parametrize("scheduler", ["PBS", "LSF"])
def test_run_uses_all_the_hosts_of_a_batch_job(bed, tmp_path, scheduler):
    (tmp_path / "hosts").write_text("host0\nhost1\nhost1\nhost2\n")
    add_program(tmp_path, "blaunch", '[ $# = 2 ] && exec ssh "$@"')
    variable = {"PBS": f"PBS_NODEFILE={tmp_path}/hosts", "LSF": "LSB_MCPU_HOSTS=host0 1 host1 2 host2 1"}[scheduler]
    launcher = bed.popen(0, ["env", variable, *TREEFOLD, "run", write_script(tmp_path)], **PIPES)
    assert by_host(first_report(launcher)["nodes"], "workers") == {"host0": 1, "host1": 2, "host2": 1}
    assert f"the 3 hosts of this {scheduler} job" in finish(launcher, tmp_path)
    wait_until(lambda: not treefold_runs_on(bed, [0, 1, 2]))


def test_a_launcher_that_fails_once_still_starts_its_node(bed, tmp_path):
    add_program(tmp_path, "blaunch", f'mkdir {tmp_path}/tried 2>/dev/null && exit 1; exec ssh "$@"')
    run = ["env", "LSB_MCPU_HOSTS=host1 2 host2 1", *TREEFOLD, "run", write_script(tmp_path)]
    launcher = bed.popen(0, run, **PIPES)
    assert by_host(first_report(launcher)["nodes"], "workers") == {"host1": 2, "host2": 1}
    finish(launcher, tmp_path)


@pytest.mark.parametrize("ending", ["a host is lost", "the launcher is killed"])
def test_mpirun_starts_the_nodes(bed, tmp_path, ending):
    """With the `mpirun` on the path. It reaches the hosts by ssh here, and by the scheduler's own means at a site."""
    if not (mpirun := shutil.which("mpirun")):
        raise Unavailable("this test needs mpirun")
    (tmp_path / "hosts").write_text("host1 2\nhost2 1\n")
    settings = ["OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", f"HYDRA_LAUNCHER_EXEC={tmp_path}/ssh"]
    run = [*TREEFOLD, "run", "--hosts", tmp_path / "hosts", "--launcher", mpirun, write_script(tmp_path)]
    launcher = bed.popen(0, ["env", *settings, *run], **PIPES)
    seen = first_report(launcher)
    assert by_host(seen["nodes"], "workers") == {"host1": 2, "host2": 1}
    assert seen["key"] not in "".join(command_lines(bed, range(3)))
    wait_until(lambda: all((tmp_path / f"mapping-on-host{host}").exists() for host in (1, 2)))
    if ending == "a host is lost":
        assert all(os.sched_getaffinity(pid) == os.sched_getaffinity(0) for pid in bed.pids(2))
        bed.kill(1)
        finish(launcher, tmp_path)
    else:
        launcher.kill()
    wait_until(lambda: not treefold_runs_on(bed, [0, 1, 2]))


@pytest.mark.parametrize("launcher", ["qrsh", "mpirun"])
def test_a_grid_engine_job_uses_its_slots_with_no_ssh_and_outlives_a_node(testbed, tmp_path, launcher):
    bed = testbed(4)
    sge = start_grid_engine(bed, [1, 2, 2], tmp_path)
    options = ["--launcher", "mpirun --allow-run-as-root"] * (launcher == "mpirun")
    add_program(tmp_path, "a $python", f'exec {sys.executable} "$@"')
    command = shlex.join([*TREEFOLD, "run", "--python", f"{tmp_path}/a $python", *options, str(write_script(tmp_path))])
    (tmp_path / "job").write_text(f'{command}; echo "run returned $?"\n')
    (log := tmp_path / "log").touch()
    output(bed, 0, [*sge, "qsub", "-pe", "mpi", "5", "-V", "-j", "y", "-o", log, tmp_path / "job"])
    wait_until(lambda: len([*tmp_path.glob("mapping-on-*")]) == 3)
    kill_node(bed, next(host for host in (1, 2, 3) if "qrsh_starter" in "".join(command_lines(bed, [host]))))
    wait_until(lambda: "has stopped (exit status 137)" in log.read_text())
    time.sleep(3)  # Grid Engine would now have killed a job that had lost a task.
    (tmp_path / "go").touch()
    wait_until(lambda: "run returned" in log.read_text())
    assert log.read_text().endswith("right answer: True\nrun returned 0\n"), log.read_text()
    (report,) = (json.loads(line) for line in log.read_text().splitlines() if line.startswith("{"))
    assert by_host(report["nodes"], "workers") == {"host1": 1, "host2": 2, "host3": 2}
    wait_until(lambda: not treefold_runs_on(bed, [1, 2, 3]))


def test_workers_inherit_mpis_settings_but_no_rank(monkeypatch):
    rank = {"PMI_FD", "PMI_RANK", "PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid"}
    for name in [*rank, "OMPI_MCA_btl"]:
        monkeypatch.setenv(name, "3")
    code = "import os, treefold; print(*treefold.map_reduce(lambda _: [*os.environ], max, [0]))"
    done = subprocess.run([*TREEFOLD, "run", "--workers", "1", sys.executable, "-c", code], **PIPES)
    assert "OMPI_MCA_btl" in done.stdout and rank.isdisjoint(done.stdout.split())
