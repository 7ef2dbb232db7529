"""`treefold up --adapt` on a real Slurm."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import psutil
import pytest
from sites import TREEFOLD, output, start_slurm, wait_until
from users import PIPES, command_lines, treefold_runs_on

import treefold
from testbed.environments import Environment
from tests.nodes import test_head
from tests.nodes.test_head import start  # noqa: F401 (a fixture)
from tests.sharing.gates import Gates
from treefold._driver.adapter import _unbegun, _use
from treefold._engine.wire.protocol import Drain
from treefold._launch.slurm_queue import _seconds

# The command, after the seconds for which an idle node is kept.
IMPATIENT = """
import sys, treefold.__main__, treefold._driver.adapter as adapter
adapter.IDLE_NODE_S, adapter.SQUEUE_S = float(sys.argv.pop(1)), 2.0
sys.exit(treefold.__main__.main())
"""

# Slurm's limits are whole minutes, and the notice of a 1-minute job is too short for a busy machine to start a node in.
# With the 5 s, a limit of five minutes is reached only if the time that a job has used counts.
FIVE_MINUTES_NOTICE = "adapter.BatchJob.notices_left = lambda job, now: (job.ends_at - now + 5) / 300"
# After each look, it leaves a file for each job whose node it has seen.
NOTES_WHO_JOINED = """
def look(self, real=adapter.Adapter._look):
    real(self)
    for job in self._adapting._joined:
        (self._queue._folder / f"joined {job}").touch()
adapter.Adapter._look = look
"""

# It prints whether each call's sum has the tree's bits.
CALLER = """
import operator, pathlib, sys, time
import numpy as np, treefold

gates, count, calls = pathlib.Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])

def image(shot):
    return np.random.default_rng(shot).standard_normal(50_000) * model[shot]

def migrate(shot):
    with open(gates / f"arrived {shot}", "a") as attempts:
        attempts.write("x")
    time.sleep(0.06)
    while not ((gates / "open").exists() or (gates / f"open {shot}").exists()):
        time.sleep(0.05)
    return image(shot)

for call in range(calls):
    model = np.random.default_rng(call).standard_normal(200_000)
    total = treefold.map_reduce(migrate, operator.add, range(count))
    print(total.tobytes() == treefold.serial_map_reduce(image, operator.add, range(count)).tobytes())
"""


class Site:
    def __init__(self, bed, machines, folder):
        self.bed, self.folder = bed, folder
        self.slurm = [*start_slurm(bed, [1] * machines, folder), f"XDG_STATE_HOME={folder}/state"]

    def up(self, adapt, sbatch, *options, idle_s=4, change=""):
        program = IMPATIENT.replace("sys.exit", f"{change}\nsys.exit")
        # These variables would hide its jobs from squeue, and give its nodes no memory.
        shell = [*self.slurm, "SQUEUE_PARTITION=other", "SLURM_MEM_PER_NODE=1", "env", "--default-signal"]
        words = ["up", "--adapt", adapt, "--sbatch", sbatch, "--ports=7420", *options]
        up = self.bed.popen(0, [*shell, sys.executable, "-c", program, idle_s, *words], **PIPES)
        assert up.stdout.readline() == "export TREEFOLD_CLUSTER=host0:7420\n", up.stderr.read()
        return up

    def call(self, user, items, calls=1, host=0, python=sys.executable):
        gates, shell = Gates(self.folder / user), ["env", "TREEFOLD_CLUSTER=host0:7420", f"LOGNAME={user}"]
        script = [python, "-c", CALLER, self.folder / user / "gates", items, calls]
        caller = self.bed.popen(host, [*shell, *script], **PIPES)
        caller.gates, caller.calls = gates, calls
        return caller

    def attempts(self, user):
        return sum(len(path.read_text()) for path in (self.folder / user).glob("gates/arrived *"))

    def queue(self, field="%T"):
        lines = output(self.bed, 0, [*self.slurm, "squeue", "-h", "-tPENDING,RUNNING", f"--format={field}"])
        return sorted(lines.splitlines())

    def status(self):
        return json.loads(output(self.bed, 0, [*TREEFOLD, "status", "--json", "host0:7420"]))


@pytest.fixture
def site(testbed, tmp_path):
    return lambda machines, others=0: Site(testbed(1 + machines + others), machines, tmp_path)


def finish(caller):
    caller.gates.open_all()
    printed, messages = caller.communicate()
    assert printed == "True\n" * caller.calls, messages
    return messages


def read_until(up, words):
    return next(line for line in up.stderr if words in line)


def test_a_day_of_several_users_from_no_nodes_to_many_and_back(site):
    """Ann runs a loop of calls, Bob has another numpy, Cat's laptop reaches only the head, and Dan's job is stopped."""
    site, machines, laptop = site(4, others=1), [1, 2, 3, 4], 5
    for machine in machines:
        site.bed.cut(laptop, machine)
    up = site.up("0:4", "--time=4:00:00 --mem=2000", "--workers=2", change=NOTES_WHO_JOINED)
    assert [row["workers"] for row in site.status()] == [0] and not site.queue()

    callers = {
        "ann": site.call("ann", 96, calls=3),
        "bob": site.call("bob", 96, python=Environment(site.folder / "venv", numpy=2).python),
        "cat": site.call("cat", 96, host=laptop),
        "dan": site.call("dan", 96),
    }
    for caller in callers.values():
        caller.gates.open(range(1, 96))  # Each job's first shot lasts until the peak is over.
    wait_until(lambda: all(0 in each.gates.arrived() for each in callers.values()))
    callers["eve"] = site.call("eve", 8)  # Hers keep the rest of the cluster wanted.
    wait_until(lambda: len(site.status()) == 5 and all(each.gates.arrived() for each in callers.values()))

    at_the_peak = site.queue("%i")
    wait_until(lambda: all((site.folder / f"state/treefold/joined {job}").exists() for job in at_the_peak))
    for pid in site.bed.pids(2):
        with contextlib.suppress(psutil.NoSuchProcess):
            if "--join=host0:7420" in psutil.Process(pid).cmdline():
                os.kill(pid, signal.SIGKILL)
    wait_until(lambda: {*site.queue("%i")} - {*at_the_peak})
    [dans] = [call for row in site.status() for call in row.get("calls", ()) if call["owner"].startswith("dan@")]
    output(site.bed, laptop, [*TREEFOLD, "cancel", dans["id"], "host0:7420"])
    assert "JobCancelled" in callers.pop("dan").communicate()[1]
    for caller in callers.values():
        caller.gates.open_all()
    for caller in callers.values():
        finish(caller)

    wait_until(lambda: not site.queue() and not treefold_runs_on(site.bed, machines))
    assert "only its head" in finish(site.call("cat", 8, host=laptop))
    wait_until(lambda: not site.queue())
    up.send_signal(signal.SIGINT)
    assert "before its node joined" not in up.communicate()[1] and up.returncode == 0


def test_when_it_is_killed_its_nodes_finish_their_job_and_leave_slurm(site):
    site = site(2)
    up, caller = site.up("0:3", "--mem-per-cpu=1000"), site.call("ann", 16, calls=2)
    wait_until(lambda: len(caller.gates.arrived()) >= 2 and site.queue() == ["PENDING", "RUNNING", "RUNNING"])
    key = (site.folder / "config/treefold/key").read_text().strip()
    assert key not in "".join(command_lines(site.bed, range(3)))
    assert not any(key.encode() in path.read_bytes() for path in site.folder.glob("state/hash.*/job.*/*"))
    up.kill()
    wait_until(lambda: not any("--workers=0" in line for line in command_lines(site.bed, [0])))
    assert "lost node" not in finish(caller)
    wait_until(lambda: not site.queue() and not treefold_runs_on(site.bed, [1, 2]))


def test_a_restart_keeps_the_nodes_and_ctrl_c_ends_them(site):
    site = site(1)
    up = site.up("2:2", "--exclusive", "--memory=1GB", idle_s=600)  # A node waits no longer for its next head.
    wait_until(lambda: len(site.status()) == 2 and site.queue() == ["PENDING", "RUNNING"])
    processes = psutil.process_iter(["ppid", "cmdline"])  # This passes over an squeue that ends meanwhile.
    [head] = [each for each in processes if each.info["ppid"] == up.pid and "--workers=0" in str(each.info["cmdline"])]
    head.kill()
    read_until(up, "the head at host0:7420 was started again")
    up.terminate()
    assert (up.wait(), site.queue("%i %T")) == (0, ["2 RUNNING"])  # The check of the options took a number.
    up = site.up("1:1", "--exclusive", "--memory=1GB")
    finish(site.call("ann", 4))
    assert site.queue("%i") == ["2"]
    up.send_signal(signal.SIGINT)
    assert (up.wait(), site.queue()) == (0, [])
    wait_until(lambda: not treefold_runs_on(site.bed, [0, 1]))


def test_a_head_of_another_protocol_leaves_the_earlier_nodes_to_finish_their_jobs(site):
    site = site(2)
    up, caller = site.up("0:1", "--exclusive", "--memory=1GB", idle_s=600), site.call("ann", 4)
    wait_until(caller.gates.arrived)
    up.terminate()
    assert up.wait() == 0
    up = site.up("0:1", "--exclusive", "--memory=1GB", change="adapter.VERSION = 1000")
    up.send_signal(signal.SIGINT)  # It cancels every job that it takes for its own.
    assert up.wait() == 0 and "2" in site.queue("%i")
    finish(caller)


def test_on_a_full_cluster_nodes_are_replaced_before_their_time_limit_and_no_work_is_lost(site):
    site = site(2)
    up, caller = site.up("0:2", "--time=60 --mem=1000", change=FIVE_MINUTES_NOTICE), site.call("ann", 4000)
    read_until(up, "asked Slurm")

    def work_until(condition):
        wait_until(lambda: caller.gates.open(caller.gates.arrived()) or condition())

    def limit_the_first_to(minutes):
        for job in (2, 3):
            output(site.bed, 0, [*site.slurm, "scontrol", "update", f"JobId={job}", f"TimeLimit={minutes}"])

    work_until(lambda: sum(job["items_done"] > 5 for row in site.status() for job in row["jobs"]) == 2)
    limit_the_first_to(10)
    work_until(lambda: site.queue("%i %T") == ["2 RUNNING", "3 RUNNING", "4 PENDING", "5 PENDING"])
    assert not any(row["leaving"] for row in site.status())
    limit_the_first_to(5)
    work_until(lambda: not {"2", "3"} & {*site.queue("%i")})
    ended = output(site.bed, 0, [*site.slurm, "squeue", "-h", "-tall", "-j2,3", "--format=%T"]).split()
    assert {*ended} <= {"COMPLETED", "COMPLETING"} and len(ended) == 2
    caller.kill()
    messages = caller.communicate()[1]
    assert "has left" in messages and "lost node" not in messages
    wait_until(lambda: not site.queue())
    assert site.attempts("ann") == len(caller.gates.arrived()) > 10


def test_bad_options_are_refused_at_once_and_a_node_that_cannot_start_is_named(site, tmp_path):
    site = site(1)
    for sbatch, error in {"-p nowhere": "nvalid partition", "stray": "not permitted", "-N 4": "cannot have -N"}.items():
        up = site.bed.popen(0, [*site.slurm, *TREEFOLD, "up", "--adapt=1:1", "--sbatch", sbatch], **PIPES)
        printed, messages = up.communicate()
        assert (up.returncode, printed, site.queue()) == (1, "", []) and error in messages

    text = "it's $(touch ran); `touch ran` %j"
    (python := tmp_path / text).write_text("#!/bin/sh\necho not mounted; exit 3")
    python.chmod(0o755)
    up = site.up("1:1", f'--comment "{text}"', "--python", python)
    read_until(up, "ended before its node joined")
    assert up.stderr.readline() == "  not mounted\n"
    assert text in output(site.bed, 0, [*site.slurm, "squeue", "-h", "-tall", "--format=%k"]).splitlines()
    assert not [*tmp_path.rglob("ran")] and not os.path.exists("ran")


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ("--adapt 3:2", "the fewest and the most"),
        ("--adapt 0:0", "the fewest and the most"),
        ("--sbatch --exclusive", "needs --adapt"),
        ("--adapt 0:2 --nodes 2", "takes no --nodes"),
    ],
)
def test_options_that_make_no_sense_are_refused(options, error):
    done = subprocess.run([*TREEFOLD, "up", *options.split()], **PIPES)
    assert done.returncode and error in done.stderr


def test_squeues_times():
    times = {"0:07": 7, "59:00": 3540, "4:00:01": 14401, "2-01:00:00": 176400, "UNLIMITED": 0}
    assert {text: _seconds(text) for text in times} == times


@pytest.mark.parametrize(("state", "stays"), [("ready", True), ("failed", False)])
def test_a_silent_callers_results_keep_their_node_until_the_job_is_cancelled(state, stays):
    job = {"id": "a", "running": 0, "items_done": 48, "caller_silent": True, "state": state}
    row = {"address": "cn1", "jobs": [job], "workers": 1, "gpus": 0, "idle_s": 90, "leaving": False}
    assert _use(row).is_in_use == stays


def test_a_node_that_was_taken_for_idle_stays_if_it_has_got_work(tmp_path):
    with treefold.Cluster.local(workers=1, memory="1GB") as cluster:
        job = cluster.submit((gates := Gates(tmp_path)).enter, max, range(4))
        wait_until(gates.arrived)
        [link] = cluster._session.links.by_node.values()
        cluster._loop.call(link.send, Drain(only_if_idle=True))
        [row] = cluster.status()
        gates.open_all()
        assert not row["leaving"] and job.result() == 3


def test_an_imap_whose_loop_is_behind_wants_no_more_nodes(start):  # noqa: F811
    start(head := start())
    with treefold.Cluster(head.address) as cluster, contextlib.closing(cluster.imap(abs, range(10**9))) as values:
        next(values)
        [call] = wait_until(lambda: test_head.calls(cluster))
        wait_until(lambda: not _unbegun(rows := cluster.status()) and "'caller_silent': True" not in str(rows))
        [node] = [row for row in cluster.status() if row["workers"]]
        node["jobs"][0]["running"] = node["idle_s"] = 0
        assert _use(node).is_in_use and not _use(node, ahead={call["id"]}).is_in_use


@pytest.mark.filterwarnings("ignore:.*the job out")
@pytest.mark.parametrize("is_saved", [False, True])
def test_the_head_knows_which_nodes_cannot_serve_a_call(start, tmp_path, is_saved):  # noqa: F811
    small, _ = start(head := start()), start(head, memory="3GB")
    options = {"memory_per_item": "1.5GB", "checkpoint": tmp_path / "saved" if is_saved else None}
    with treefold.Cluster(head.address, min_nodes=2) as cluster:
        job = cluster.submit(Gates(tmp_path).enter, max, range(4), **options)
        wait_until(lambda: [call.unfit for call in _unbegun(cluster.status())] == [[small.address]])
        job.cancel()
