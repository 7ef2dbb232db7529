"""A checkpoint resumes with old values after an input has changed, if `fn` first tried in vain to replace or remove it.

The rename fails because it crosses file systems, and the rmdir because the path is a file. With --control `fn` only
reads the input.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

JOB = """
import contextlib, operator, os, tempfile, treefold

def shot(i):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as default, contextlib.suppress(OSError):
        ATTEMPT
    with open("gain") as file:
        return int(file.read())

with treefold.Cluster.local(workers=1) as cluster:
    print(cluster.map_reduce(shot, operator.add, range(8), checkpoint="saved"))
"""
got = []
for attempt in ["pass"] if "--control" in sys.argv else ["os.rename(default.name, 'gain')", "os.rmdir('gain')"]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.py").write_text(JOB.replace("ATTEMPT", attempt))
        for gain in "12":
            Path(folder, "gain").write_text(gain)
            answer = int(subprocess.check_output([sys.executable, "job.py"], cwd=folder))
        print(f"{attempt}: got {answer}; expected 16")
        got.append(answer)
sys.exit(set(got) != {16})
