"""EXPECTED: the first value, or a refusal. `build` reads a file under /etc. In the control it lies elsewhere."""

import subprocess
import sys

from _sites_rig import CONTROL, HERE, call, write

subprocess.run(["mount", "-t", "tmpfs", "none", "/etc/opt"], check=True)
JOB = f"""
import contextlib, os, pathlib, sys, treefold
(path := pathlib.Path("{HERE if CONTROL else "/etc/opt"}/gain")).write_text("1")
with treefold.Cluster.local(1, 1) as cluster, contextlib.suppress(treefold.InputChanged):
    gains = cluster.persist(lambda shot: int(path.read_text()), [0], live=True)
    path.write_text("20")
    os.kill(cluster.map_reduce(lambda gain: os.getpid(), max, gains), 9)
    sys.exit(cluster.map_reduce(abs, max, gains) != 1)
"""
sys.exit(call(sys.executable, write("job.py", JOB)))
