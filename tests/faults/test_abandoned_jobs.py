"""However a job is abandoned, nothing of it stays on the nodes but its cached inputs."""

import contextlib
import signal
import subprocess
from concurrent.futures import CancelledError
from pathlib import Path

import main_thread
import psutil
import pytest
from stage import MBIT, PHASES, SEED
from traced_job import MB, wait_until

import treefold
from testbed.cluster import _connect
from testbed.driver import Driver, DriverExited, kept
from tests.deadlines import PUT_OFF_S, restore_deadlines


def submit_and_keep(cluster, *args, **options):
    kept()["job"] = cluster.submit(*args, **options)
    return kept()["job"].result()


def start_a_child(trace, item):
    if len(trace.read("finished")) < 8:
        return
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}  # as for a server, which no task waits for
    trace.note("children", subprocess.Popen(["sleep", "600"], **pipes).pid)


ENDINGS = {
    "driver_killed": ({}, lambda driver: driver.process.kill(), DriverExited),
    "cancel": ({"call": submit_and_keep}, lambda driver: driver.run(lambda: kept()["job"].cancel()), CancelledError),
    "timeout": ({"timeout": PUT_OFF_S + 12}, lambda driver: driver.run(restore_deadlines), treefold.JobTimeout),
    "ctrl_c": (
        {"call": main_thread.map_reduce},
        lambda driver: driver.process.send_signal(signal.SIGINT),
        KeyboardInterrupt,
    ),
}


def shared_bytes(pid):
    """What the kernel has allocated to a process's files in memory and its nameless ones on disk."""
    files = {}
    for fd in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if str(fd.readlink()).endswith("(deleted)"):
                files[fd.stat().st_ino] = fd.stat().st_blocks * 512
    return sum(files.values())


def open_connections(pid):
    return sum(line.split()[3] in ("01", "08") for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines())


@pytest.mark.parametrize("phase", ["admission", "broadcast", "map", "striped_round", "whole_round"])
@pytest.mark.parametrize("ending", ENDINGS)
def test_nothing_is_left_behind(stage, ending, phase):
    options, end, error = ENDINGS[ending]
    cluster, bed = stage.cluster, stage.bed
    cluster.driver.process.kill()
    cluster.driver = Driver(bed, cluster.driver.log, cluster.env, program=main_thread.PROGRAM)
    cluster.driver.run(_connect, cluster.address(SEED), len(stage.hosts))
    daemons = [cluster.processes[host].pid for host in stage.hosts]

    with PHASES[phase](stage, before_item=start_a_child if phase == "map" else None, **options):
        for host in stage.hosts:
            bed.set_rate(host, 1)  # so that the job would go on for minutes
        end(cluster.driver)
        with pytest.raises(error):
            stage.call.result()
    for host in stage.hosts:
        bed.set_rate(host, MBIT)

    held = [pid for _, _, pid in stage.trace.read("held")]
    wait_until(lambda: not any(map(psutil.pid_exists, held)))
    wait_until(lambda: all(shared_bytes(pid) < stage.job.model_bytes + MB for pid in daemons))
    if ending != "driver_killed":
        wait_until(lambda: not any(row["jobs"] for row in cluster.run(lambda connection: connection.status())))
        stage.check_usable()
        cluster.run(lambda connection: connection.close())
    wait_until(lambda: all(len(bed.pids(host)) == 2 for host in stage.hosts))  # the node and its zygote
    wait_until(lambda: sum(map(open_connections, daemons)) == 2 * (len(daemons) - 1))  # members' to the seed
    cluster.driver = cluster.start_driver()
    assert not any(row["jobs"] for row in cluster.run(lambda connection: connection.status()))
    stage.check_usable()
