import json
import os
import shlex
import sys
import time

import pytest
from sites import TREEFOLD, output, start_slurm, wait_until
from users import PIPES, by_host, command_lines, finish, first_report, kill_node, treefold_runs_on, write_script

from treefold._launch.resources import available_cores
from treefold._launch.slurm_job import own_rack

MIB = 2**20
MACHINES = [1, 2, 3]


@pytest.fixture
def site(testbed, tmp_path):
    bed = testbed(4)
    return bed, start_slurm(bed, [1, 1, 2], tmp_path)


@pytest.mark.parametrize(
    ("address", "pattern", "rack"),
    [
        ("spine.leaf7.cn12", "switch.switch.node", "spine.leaf7"),
        ("leaf7.cn12.example.org", "switch.node", "leaf7"),
        ("cn12.example.org", "node", ""),
        ("", "", ""),
    ],
)
def test_a_nodes_rack_is_its_path_of_switches(monkeypatch, address, pattern, rack):
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", address)
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern)
    assert own_rack() == rack


def lose_machine(bed, slurm, host):
    bed.isolate(host)
    bed.kill(host)
    # What the controller does by itself after SlurmdTimeout, five minutes by default.
    output(bed, 0, [*slurm, "scontrol", "update", f"NodeName=n{host}", "State=DOWN", "Reason=no power"])


@pytest.mark.parametrize(
    ("request_", "memory_mib"),
    [
        ("--nodes=3 --exclusive --mem=1000", [1000, 1000, 1000]),
        ("--ntasks=4 --cpus-per-task=1 --mem-per-cpu=900", [900, 900, 1800]),
        ("--nodes=3 --exclusive --mem=1000 srun --nodes=1 --ntasks=1", [1000, 1000, 1000]),
    ],
)
def test_each_machine_gets_one_node_of_its_allocated_size(site, tmp_path, request_, memory_mib):
    bed, slurm = site
    launcher = bed.popen(0, [*slurm, "salloc", *request_.split(), *TREEFOLD, "run", write_script(tmp_path)], **PIPES)
    seen = first_report(launcher)
    assert by_host(seen["nodes"], "workers") == {"host1": 1, "host2": 1, "host3": min(2, available_cores())}
    assert by_host(seen["nodes"], "memory_bytes") == {f"host{i}": memory_mib[i - 1] * MIB for i in MACHINES}
    assert seen["key"] not in "".join(command_lines(bed, range(4)))
    assert seen["key"] not in finish(launcher, tmp_path)
    wait_until(lambda: not treefold_runs_on(bed, MACHINES))


@pytest.mark.usefixtures("usual_patience")
def test_a_job_survives_the_first_machine(site, tmp_path):
    bed, slurm = site
    salloc = ["salloc", "--no-kill", "--nodes=3", "--exclusive", "--mem=1000"]
    launcher = bed.popen(0, [*slurm, *salloc, *TREEFOLD, "run", write_script(tmp_path)], **PIPES)
    first_report(launcher)
    wait_until((tmp_path / "mapping-on-host1").exists)
    lose_machine(bed, slurm, 1)
    finish(launcher, tmp_path)
    wait_until(lambda: not treefold_runs_on(bed, MACHINES))


@pytest.mark.usefixtures("usual_patience")
def test_a_batch_job_survives_a_machine(site, tmp_path):
    bed, slurm = site
    log = tmp_path / "batch.log"
    command = shlex.join([*TREEFOLD, "run", str(write_script(tmp_path))]) + '; echo "run returned $?"'
    sbatch = ["sbatch", "--no-kill", "--nodes=3", "--exclusive", "--mem=1000", f"--output={log}", "--wrap", command]
    output(bed, 0, [*slurm, *sbatch])
    wait_until((tmp_path / "mapping-on-host2").exists)
    lose_machine(bed, slurm, 2)
    (tmp_path / "go").touch()
    wait_until(lambda: "run returned" in log.read_text())
    assert "right answer: True" in log.read_text() and log.read_text().endswith("run returned 0\n")


def salloc(bed, slurm, request, *command):
    return bed.popen(0, [*slurm, "salloc", "--quiet", *request.split(), *command], **PIPES)


@pytest.mark.usefixtures("usual_patience")
def test_one_step_serves_every_machine_and_outlives_two_of_them(testbed, tmp_path):
    """SITE_MACHINES=64 runs it at size. There are too few ports for an srun for each machine."""
    count = int(os.environ.get("SITE_MACHINES", "4"))
    bed = testbed(count + 1)
    slurm = start_slurm(bed, [1] * count, tmp_path, "SrunPortRange=60001-60008", "WaitTime=1")
    launcher = salloc(bed, slurm, f"--no-kill --nodes={count} --mem=1000", *TREEFOLD, "run", write_script(tmp_path))
    assert len(first_report(launcher)["nodes"]) == count
    assert output(bed, 0, [*slurm, "squeue", "--steps", "--noheader", "--format=%j"]).split() == ["treefold"]
    wait_until(lambda: all((tmp_path / f"mapping-on-host{host}").exists() for host in (1, 2)))
    lose_machine(bed, slurm, 1)
    kill_node(bed, 2)
    stopped = (line.split()[1] for line in launcher.stderr if "has stopped" in line)
    assert {next(stopped), next(stopped)} == {"n1", "n2"}
    time.sleep(2)  # WaitTime would now have ended the step.
    assert "has stopped" not in finish(launcher, tmp_path)
    wait_until(lambda: not treefold_runs_on(bed, range(1, count + 1)))


def test_machines_that_cannot_start_a_node_are_named_and_left_out(site, tmp_path):
    """Slurm has yet to notice that n1 is gone, and n2 lacks the Python."""
    bed, slurm = site
    (python := tmp_path / "python").write_text(
        f'#!/bin/sh\n[ $SLURMD_NODENAME = n2 ] && echo not mounted && exit 3\nexec {sys.executable} "$@"'
    )
    python.chmod(0o755)
    bed.kill(1)
    launcher = salloc(
        bed, slurm, "--no-kill -N3 --mem=1000", *TREEFOLD, "run", "--python", python, write_script(tmp_path)
    )
    assert by_host(first_report(launcher)["nodes"], "workers") == {"host3": 1}
    messages = finish(launcher, tmp_path)
    assert "n1 did not start" in messages and "started 1 of 3 nodes" in messages
    assert "n2 did not start (exit status 3)" in messages and "not mounted" in messages


# Each request, with each machine's CPUs in use, MiB and GPUs.
SHARES = {
    "-N2 --gpus=4 --mem=1000": [(2, 1000, 3), (2, 1000, 1)],
    "-N2 --gpus=6 --mem-per-gpu=600": [(2, 2400, 4), (2, 1200, 2)],
    "-N2 -n4 --ntasks-per-node=2 --gpus-per-task=1 --mem=1000": [(2, 1000, 2)] * 2,
    "-N2 --gpus=2 --ntasks-per-gpu=2 --mem=1000": [(2, 1000, 1)] * 2,
    "-N2 --ntasks-per-node=2 --hint=nomultithread --mem-per-cpu=500": [(2, 1000, 0)] * 2,
    "-N2 --ntasks-per-node=1 --threads-per-core=1 --mem-per-cpu=700": [(1, 700, 0)] * 2,
}


def test_each_node_has_its_machines_share_however_the_job_asked(testbed, tmp_path):
    bed = testbed(3)
    slurm = start_slurm(bed, [8, 8], tmp_path, gpus=4)
    (python := tmp_path / "python").write_text(
        f'#!/bin/sh\necho $CUDA_VISIBLE_DEVICES > {tmp_path}/$SLURMD_NODENAME\nexec {sys.executable} "$@"'
    )
    python.chmod(0o755)
    for request, shares in SHARES.items():
        launcher = salloc(bed, slurm, request, *TREEFOLD, "run", "--python", python, *TREEFOLD, "status", "--json")
        printed, messages = launcher.communicate()
        assert "started 2 of 2 nodes" in messages, request
        gpus = [len((tmp_path / name).read_text().replace(",", " ").split()) for name in ("n1", "n2")]
        nodes = zip(json.loads(printed), gpus, strict=True)
        assert [(node["workers"], node["memory_bytes"] / MIB, count) for node, count in nodes] == shares, request

    # A script that starts its own local node reads the same record.
    code = "import treefold; print(treefold.Cluster.local().status()[0]['memory_bytes'])"
    request = "-N1 --gpus=2 --mem-per-gpu=600 srun"
    assert salloc(bed, slurm, request, sys.executable, "-c", code).communicate()[0] == f"{1200 * MIB}\n"


READS_ALL_OF_A_MODEL = """
import time, numpy, treefold
model = numpy.ones(250_000_000, numpy.uint8)
print(treefold.map_reduce(lambda _: (int(model.sum()), time.sleep(1))[0], max, range(12), timeout=60))
"""


@pytest.mark.parametrize(("parameters", "is_told"), [("OverMemoryKill", True), ("OverMemoryKill,UsePss", False)])
def test_a_site_that_polls_memory_does_not_kill_the_job_for_a_shared_model(testbed, tmp_path, parameters, is_told):
    bed = testbed(2)
    polling = "JobAcctGatherType=jobacct_gather/linux", "JobAcctGatherFrequency=1", f"JobAcctGatherParams={parameters}"
    slurm = start_slurm(bed, [6], tmp_path, *polling)
    command = [*TREEFOLD, "run", "--workers=6", sys.executable, "-c", READS_ALL_OF_A_MODEL]
    printed, messages = salloc(bed, slurm, "--mem=1500", *command).communicate()
    assert (printed, "UsePss" in messages) == ("250000000\n", is_told), messages


def test_a_worker_that_is_killed_for_memory_is_not_to_end_the_step(site, tmp_path):
    bed, slurm = site
    (python := tmp_path / "python").write_text(
        f'#!/bin/sh\necho $SLURM_OOM_KILL_STEP > {tmp_path}/choice\nexec {sys.executable} "$@"'
    )
    python.chmod(0o755)
    command = ["env", "SLURM_OOM_KILL_STEP=1", *TREEFOLD, "run", "--python", python, *TREEFOLD, "status"]
    salloc(bed, slurm, "--nodes=1 --mem=1000", *command).communicate()
    assert (tmp_path / "choice").read_text() == "0\n"


def test_slurms_signals_reach_the_nodes(site, tmp_path):
    bed, slurm = site
    launcher = salloc(bed, slurm, "-N3 --mem=1000", *TREEFOLD, "up")
    assert launcher.stdout.readline()
    step = output(bed, 0, [*slurm, "squeue", "--steps", "--noheader", "--format=%i"]).strip()
    output(bed, 0, [*slurm, "scancel", "--signal=TERM", step])
    assert launcher.communicate()[1].count("has stopped (exit status 0)") == 3


def test_an_srun_in_fn_does_what_the_scripts_own_would(site, tmp_path):
    (script := tmp_path / "script.py").write_text(
        "import subprocess, treefold\n"
        "def solve(_): return subprocess.check_output('srun --overlap -N1 -n1 echo 7'.split(), input=b'')\n"
        "print(solve(0), treefold.map_reduce(solve, max, [0]))\n"
    )
    printed, messages = salloc(*site, "--nodes=3 --mem=1000", *TREEFOLD, "run", script).communicate()
    assert printed.split() == [repr(b"7\n")] * 2, messages
