"""After a restart on another machine, items lock a new file and the caller the old one. --control: one machine."""

import subprocess
import sys
from pathlib import Path

JOB = """
import fcntl, operator, os, sys, treefold

def fn(shot):
    with open("lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        fcntl.flock(lock, fcntl.LOCK_UN)
    return shot

with open("lock", "a") as callers, treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(fn, operator.add, range(int(sys.argv[1])), checkpoint="saved")
    assert os.path.samestat(os.fstat(callers.fileno()), os.stat("lock"))
"""

Path("job.py").write_text(JOB)
machine = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--mount-proc"]
subprocess.run([*machine, sys.executable, "job.py", "4"], check=True)
subprocess.run([sys.executable, "job.py", "8"], check=True)
