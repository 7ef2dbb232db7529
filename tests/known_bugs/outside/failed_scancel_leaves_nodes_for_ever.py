"""Expected: `up --adapt 0:4` gives its idle nodes back, although one `scancel` has timed out.

Slurm has room for two of the four nodes, so two jobs stay queued. The first `scancel` fails as it does when the
controller is busy, and all later ones are the real one's. With --control none fails.
"""

import os
import shutil
import time
from pathlib import Path

import _outside_rig as rig
import _outside_slurm as slurm

slurm.enter()

import treefold  # noqa: E402


def shot(item):
    time.sleep(0.5)
    return item


slurm.start_slurm(cpus=2)
if not rig.CONTROL:
    (folder := Path("bin").absolute()).mkdir()
    (folder / "scancel").write_text(
        f"#!/bin/sh\nif mkdir {folder}/failed 2>/dev/null; then echo 'the controller timed out' >&2; exit 1; fi\n"
        f'exec {shutil.which("scancel")} "$@"\n'
    )
    (folder / "scancel").chmod(0o755)
    os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"
with treefold.Cluster(slurm.start_head("--adapt", "0:4", "--workers", "1")) as cluster:
    assert cluster.map_reduce(shot, treefold.add, range(50), timeout=90) == 1225
is_empty = slurm.holds_within(100, lambda: not slurm.jobs())
rig.verdict("" if is_empty else f"100 s after the last call, Slurm still has the jobs {slurm.jobs()}")
