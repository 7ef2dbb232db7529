"""Expected: a folder that only the node's account may not enter gives the loop's answer or an error.

The folder is in the caller's working folder, which the node shares. fn looks into it from C, from a forked pool,
and from a shell's pipeline. In the control the folder is open to all. Needs root.
"""

import ctypes
import multiprocessing
import operator
import os
import subprocess
from pathlib import Path

import _site_rig as rig

import treefold


def in_c(shot):
    return 100 if ctypes.CDLL("libc.so.6").access(f"statics/{shot}.txt".encode(), os.F_OK) == 0 else 1


def in_a_fork(shot):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return 100 if pool.apply(os.path.exists, [f"statics/{shot}.txt"]) else 1


def in_a_pipeline(shot):
    return int(subprocess.run(f"cat statics/{shot}.txt | wc -l", shell=True, check=True, capture_output=True).stdout)


rig.enter()
os.mkdir("statics")
for shot in range(8):
    Path(f"statics/{shot}.txt").write_text("1\n2\n3\n")
os.chown("statics", 54321, 54321)
os.chmod("statics", 0o755 if rig.CONTROL else 0o750)
no_rights = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
node = rig.node("--listen", "127.0.0.1:0", "--workers", "2", before=no_rights)
wrong = []
with treefold.Cluster(node.address) as cluster:
    for fn in (in_c, in_a_fork, in_a_pipeline):
        try:
            got = cluster.map_reduce(fn, operator.add, range(8), timeout=60)
        except (treefold.EnvironmentMismatch, PermissionError) as error:
            assert not rig.CONTROL, error
            continue
        if got != (expected := sum(map(fn, range(8)))):
            wrong.append(f"{fn.__name__} gave {got} for {expected}")
rig.verdict(wrong and f"with no error, {'; '.join(wrong)}")
