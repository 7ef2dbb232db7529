"""`treefold submit --sbatch` on a real Slurm, whose faults end only an attempt."""

import json
import re
import shutil

import pytest
from sites import TREEFOLD, output, start_slurm, wait_until

pytestmark = pytest.mark.timeout(600)
SCRIPT = """
import os, time, treefold

def total(count):
    with treefold.Cluster(os.environ["TREEFOLD_CLUSTER"]) as cluster:
        return cluster.map_reduce(abs, treefold.add, range(count))

attempt = os.environ["TREEFOLD_ATTEMPT"].rpartition("/")[2]
print("first", total(10), "resumed", treefold.last_report().items_resumed, "hash", hash("line 7"))
os.mkdir(f"began{attempt}")
while attempt == "1" and not os.path.exists("go"):
    time.sleep(0.01)
print("second", total(20))
"""
FAILS_ONCE = """#!/bin/sh
[ -n "$SLURM_JOB_ID" -o "$1" = requeue ] && mkdir "{folder}/failed-$1" 2>/dev/null && echo timed out >&2 && exit 1
exec {program} "$@"
"""


class Site:
    def __init__(self, bed, folder, *settings):
        self._bed, self._folder = bed, folder
        self._slurm = start_slurm(
            bed, [1], folder, "SchedulerParameters=batch_sched_delay=0,sched_interval=1", *settings
        )
        (folder / "script.py").write_text(SCRIPT)

    def run(self, *words, host=0):
        here = ["env", "-C", self._folder, f"XDG_STATE_HOME={self._folder}"]
        return output(self._bed, host, [*self._slurm, *here, *words]).strip()

    def state_of(self, job):
        return self.run("squeue", "-h", "-j", job, "-o%T")

    def row(self, run, **where):
        return json.loads(self.run(*TREEFOLD, "status", "--run", run, "--json", **where))


def test_a_run_outlasts_preemption_with_a_grace_time_and_failing_commands(testbed, tmp_path):
    site = Site(
        testbed(2),
        tmp_path,
        *("PreemptType=preempt/partition_prio", "PreemptMode=REQUEUE"),
        "PartitionName=low Nodes=ALL PriorityTier=1 PreemptMode=REQUEUE GraceTime=900",
        "PartitionName=high Nodes=ALL PriorityTier=9 PreemptMode=OFF",
    )
    (tools := tmp_path / "bin").mkdir()
    (tools / "scontrol").write_text(FAILS_ONCE.format(folder=tools, program=shutil.which("scontrol")))
    (tools / "scontrol").chmod(0o755)
    options = "--partition=low --mem=2G --export=PATH,SLURM_CONF"
    run = site.run("env", f"PATH={tools}:/usr/bin:/bin", *TREEFOLD, "submit", "--sbatch", options, "script.py")
    wait_until(lambda: (tmp_path / "began1").exists() or site.row(run)["exit_status"] is not None)
    job = site.run("squeue", "-h", "-o%i")
    site.run("sbatch", "--partition=high", "--mem=1G", "--output=/dev/null", "--wrap=true")
    wait_until(lambda: "treefold" not in site.run("squeue", "--steps", "-h", "-o%j"))
    (tmp_path / "go").touch()
    assert wait_until(lambda: {site.state_of(job)} & {"PENDING", ""}) == {"PENDING"}, site.run(*TREEFOLD, "logs", run)
    site.run("scontrol", "update", f"JobId={job}", "StartTime=now+2")  # It would wait two minutes.
    site.run(*TREEFOLD, "wait", run)
    log = site.run(*TREEFOLD, "logs", run)
    (first, again), seconds = re.findall(r"first 45 resumed (\d+) hash (\S+)", log), re.findall(r"second (\d+)", log)
    assert (first, again, seconds) == (("0", first[1]), ("10", first[1]), ["190"]), log
    assert {path.name for path in tools.glob("failed-*")} >= {"failed-show", "failed-requeue"}


def test_a_look_changes_nothing_and_sees_a_jobs_end_from_any_machine(testbed, tmp_path):
    site = Site(testbed(2), tmp_path)
    run = site.run(*TREEFOLD, "submit", "--sbatch", "--mem=2G --hold", "script.py")
    job = site.run("squeue", "-h", "-o%i")
    site.run("scontrol", "update", f"JobId={job}", "JobName=line-7")
    assert site.row(run)["state"] == "waiting"
    site.run("scancel", job)
    before = {*(tmp_path / "treefold/runs").rglob("*")}
    assert site.run("sh", "-c", '"$@"; echo $?', "sh", *TREEFOLD, "wait", run, host=1) == "1"
    assert site.row(run, host=1)["state"] == "stopped"
    assert {*(tmp_path / "treefold/runs").rglob("*")} == before
