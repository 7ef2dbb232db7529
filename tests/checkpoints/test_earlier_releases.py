"""Saves that earlier releases really wrote. Their source comes from git, and runs in this environment.

So it passes for the installed build, and only the save's own facts decide whether a job resumes.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import treefold

JOB = """
import os, pathlib, signal, sys, time, numpy as np, survey, treefold
model = np.arange(1000.0)
def migrate(shot):
    time.sleep(0.05)
    pathlib.Path(f"out/{shot}").write_text("done")
    with open("out/rows", "a") as rows:
        print(shot, file=rows)
    return {"image": model * survey.gain() / (shot + 1), "shots": treefold.Collect(shot)}
def watch(progress):
    if sys.argv[1:] and progress.items_saved:
        os.kill(os.getpid(), signal.SIGKILL)
with treefold.Cluster.local(1, 2) as cluster:
    found = cluster.map_reduce(migrate, treefold.add, range(64), checkpoint="saved", progress=watch)
    assert len({*open("out/rows")}) == 64 == len(os.listdir("out")) - 1
    print(cluster.last_report.items_resumed)
image = treefold.serial_map_reduce(lambda shot: model * survey.gain() / (shot + 1), np.add, range(64))
assert found["shots"] == [*range(64)] and found["image"].tobytes() == image.tobytes()
"""


def unpack(commit, folder):
    command = f'git -C "$(git rev-parse --show-toplevel)" archive {commit}:src'
    archive = subprocess.run(command, shell=True, cwd=Path(__file__).parent, capture_output=True)
    if archive.returncode:
        pytest.skip("needs the repository's history")
    folder.mkdir()
    subprocess.run(["tar", "x"], input=archive.stdout, cwd=folder, check=True)
    for compiled in Path(treefold.__file__).parent.glob("_native/*.so"):
        shutil.copy(compiled, folder / "treefold/_native")


@pytest.mark.parametrize("commit", ["90993cce", "f0e4781", "b040fc4"])
def test_a_killed_job_of_an_earlier_release(tmp_path, commit):
    """It can be read and is kept. It is not resumed, since its items' outputs were never synced."""
    unpack(commit, release := tmp_path / "release")
    (project := tmp_path / "project").joinpath("out").mkdir(parents=True)
    (project / "job.py").write_text(JOB)
    (project / "survey.py").write_text("GAIN = 3\ndef gain(): return GAIN")
    command = [sys.executable, "-B", "job.py"]
    killed = subprocess.run([*command, "kill"], cwd=project, env=os.environ | {"PYTHONPATH": str(release)})
    assert killed.returncode == -signal.SIGKILL

    saved, (entry,) = treefold.read_checkpoint(project / "saved"), project.glob("saved/job-*")
    assert saved.count == 64 and saved.value["shots"] == [*saved.items] != []
    done = subprocess.run(command, cwd=project, capture_output=True, text=True)
    assert not done.returncode, done.stderr
    assert int(done.stdout) == 0 and "starting afresh, since" in done.stderr and [*entry.glob("*.value")]
