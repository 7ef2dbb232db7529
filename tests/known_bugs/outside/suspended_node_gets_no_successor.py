"""Expected: under `up --adapt 0:4`, a job finishes on another node after Slurm has suspended its only one.

Sites with PreemptMode=SUSPEND do that for as long as a more urgent job runs. Here `scontrol suspend` does, and
Slurm has room for three more nodes. With --control the node's job is cancelled, as under PreemptMode=CANCEL.
"""

import os
import time
from pathlib import Path

import _outside_rig as rig
import _outside_slurm as slurm

slurm.enter()

import treefold  # noqa: E402

BEGUN = os.path.abspath("begun")
TIMEOUT_S = float(os.environ.get("TIMEOUT_S", 150))


def shot(item):
    Path(BEGUN).touch()
    time.sleep(15)
    return item


slurm.start_slurm(cpus=8)
with treefold.Cluster(slurm.start_head("--adapt", "0:4", "--workers", "2", "--sbatch", "-c 2")) as cluster:
    job = cluster.submit(shot, treefold.add, [1, 2], timeout=TIMEOUT_S)
    assert slurm.holds_within(60, Path(BEGUN).exists), "no item has begun"
    slurm.output(*(["scancel"] if rig.CONTROL else ["scontrol", "suspend"]), ",".join(slurm.jobs()))
    try:
        problem = "" if job.result() == 3 else "a wrong sum"
    except treefold.JobError as error:
        problem = f"{type(error).__name__} after {TIMEOUT_S:.0f} s, and Slurm has only the jobs {slurm.jobs()}"
rig.verdict(problem)
