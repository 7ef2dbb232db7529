"""An unchanged job never resumes if fn runs a Python that makes a file beside itself and then imports a module.

--control imports first.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

STEPS = ["open(f'log{os.getpid()}', 'w')", "import json"][:: -1 if "--control" in sys.argv else 1]
JOB = f"""
import operator, subprocess, sys, treefold
CHILD = {"; ".join(["import os, string, time; time.sleep(0.02)", *STEPS])!r}
fn = lambda item: subprocess.call([sys.executable, "-c", CHILD])
with treefold.Cluster.local(1, 1) as cluster:
    cluster.map_reduce(fn, operator.add, range(4), checkpoint="saved")
    print(cluster.last_report.items_resumed)
"""
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "job.py").write_text(JOB)
    resumed = [int(subprocess.check_output([sys.executable, "job.py"], cwd=folder)) for _ in range(2)]
print(f"resumed {resumed}; expected [0, 4]")
sys.exit(resumed != [0, 4])
