"""The caller's machine loses its power, so nothing more reaches its disk and no node is told."""

import operator
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from testbed.cluster import BedCluster, connection
from tests.checkpoints.disks import loop_disk
from tests.memory.gauge import wait_until

OUTPUTS = """
import glob, logging, operator, os, pathlib, sys
import treefold

def in_place(shot):
    with open("out/volume", "r+b") as file:
        os.pwrite(file.fileno(), b"x" * 5000, 5000 * shot)

def in_new_folders(shot):
    os.makedirs(f"out/{shot}/traces")
    pathlib.Path(f"out/{shot}/traces/0").write_text("x" * 5000)

def logged(shot):
    logging.getLogger("picks").warning("x" * 5000)

logging.getLogger("picks").addHandler(logging.FileHandler("out/log"))
write = globals()[sys.argv[1]]
with treefold.Cluster.local(1, 2) as cluster:
    cluster.map_reduce(lambda shot: write(shot) or 0, operator.add, range(8), checkpoint="saved")
    files = filter(os.path.isfile, glob.glob("out/**", recursive=True))
    print(cluster.last_report.items_resumed, sum(open(each).read().count("x") for each in files))
sys.exit()
"""


@pytest.mark.parametrize("how", ["in_place", "in_new_folders", "logged"])
def test_saved_items_outputs_outlast_a_power_cut(tmp_path, how):
    with loop_disk(tmp_path / "disk") as disk:
        (disk.view / "job.py").write_text(OUTPUTS)
        subprocess.run([*disk.enter, "sh", "-c", "mkdir out; head -c 40000 /dev/zero >out/volume; sync -f ."])
        command = [*disk.enter, sys.executable, "-B", "job.py", how]
        assert subprocess.check_output(command) == b"0 40000\n"
        disk.cut_the_power()
        disk.reboot()
        assert subprocess.check_output(command) == b"8 40000\n"


def test_a_restart_first_stops_the_job_of_a_caller_whose_machine_has_died(testbed, tmp_path, usual_patience):
    def call():
        def migrate(shot):
            """It counts the earlier attempts that are still running."""
            if (tmp_path / "restarted").exists():
                return sum(Path(f"/proc/{each.name}/exe").exists() for each in (tmp_path / "attempts").iterdir())
            (tmp_path / f"attempts/{os.getpid()}").touch()
            time.sleep(1000)

        return connection().map_reduce(migrate, operator.add, range(1), checkpoint=tmp_path / "saved")

    (tmp_path / "attempts").mkdir()
    nodes = BedCluster(bed := testbed(3), tmp_path, workers=2, hosts=[1])
    nodes.driver.submit(call)
    wait_until(lambda: os.listdir(tmp_path / "attempts"))
    bed.isolate(0)
    bed.kill(0)
    (tmp_path / "restarted").touch()
    assert nodes.start_driver(2).run(call) == 0
