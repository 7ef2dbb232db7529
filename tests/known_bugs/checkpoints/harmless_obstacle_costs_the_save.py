"""EXPECTED: a call resumes although the script has since removed a folder that its items only made sure of.

In the control the folder stays.
"""

import pathlib
import subprocess
import sys

JOB = """
import contextlib, operator, os, treefold

def fn(shot):
    with contextlib.suppress(FileExistsError):
        os.mkdir("work")
    return shot

with treefold.Cluster.local(nodes=1, workers=2) as cluster:
    print(cluster.map_reduce(fn, operator.add, range(16), checkpoint="saved"), cluster.last_report.items_resumed)
"""

pathlib.Path("job.py").write_text(JOB)
assert subprocess.check_output([sys.executable, "job.py"], text=True) == "120 0\n"
if "--control" not in sys.argv:
    pathlib.Path("work").rmdir()
assert subprocess.check_output([sys.executable, "job.py"], text=True) == "120 16\n"
