"""In each round fn overwrites a file for each shot, and `cat` reads one. A second run finds the last round's."""

import sys

from _helper import CONTROL, Project

JOB = f"""
import operator, pathlib, subprocess, treefold
def fn(shot):
    return pathlib.Path(f"residual{{shot}}").write_text(str(model))
with treefold.Cluster.local(workers=2) as cluster:
    for model in (1, 2):
        cluster.map_reduce(fn, operator.add, range(8), checkpoint={None if CONTROL else "../saved"!r})
        print(subprocess.getoutput("cat residual0"), end="")
"""
project = Project()
project.write("job.py", JOB)
got = [project.run("job.py") for _ in range(2)]
print(f"got {got}; expected 12 twice")
sys.exit(got != ["12", "12"])
