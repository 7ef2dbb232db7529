"""Round 0's table is moved aside by `mv`, round 1 starts a new one, and `cat` joins them. --control is not killed."""

import pathlib
import subprocess
import sys
import tempfile
import time

JOB = """
import operator, os, signal, sys, time, treefold
def watch(p):
    if sys.argv[1] == "kill" and p.items_saved >= 16: os.kill(os.getpid(), signal.SIGKILL)
def fn(i):
    time.sleep(0.15)
    with open("rows", "a") as f: print(i, file=f)
    return 1
with treefold.Cluster.local(nodes=1, workers=2) as c:
    os.system("rm -f rows")
    c.map_reduce(fn, operator.add, range(48), checkpoint="saved", progress=watch)
    os.system("mv rows first")
    c.map_reduce(fn, operator.add, range(48, 96), checkpoint="saved")
    os.system("cat first >> rows")
print(len(set(open("rows"))))
"""
with tempfile.TemporaryDirectory() as d:
    pathlib.Path(d, "job.py").write_text(JOB)

    def run(how):
        return subprocess.run([sys.executable, "job.py", how], cwd=d, capture_output=True, text=True, timeout=150)

    if "--control" not in sys.argv:
        assert run("kill").returncode == -9
        time.sleep(2)
    if "InputChanged" in (last := run("whole")).stderr:
        print("refused once")
        last = run("whole")
print(last.stdout.strip(), "rows of 96")
sys.exit(last.stdout.strip() != "96")
