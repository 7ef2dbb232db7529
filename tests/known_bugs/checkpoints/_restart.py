import pathlib
import subprocess
import sys
import tempfile

CONTROL = "--control" in sys.argv
HEAD = """
import glob, operator, os, pathlib, shutil, signal, sys, time
import treefold
def watch(p):
    if sys.argv[1] == "kill" and p.items_saved >= 32: os.kill(os.getpid(), signal.SIGKILL)
def call(fn):
    with treefold.Cluster.local(nodes=1, workers=2) as c:
        slow = lambda i: (time.sleep(0.08), fn(i), 1)[2]
        c.map_reduce(slow, operator.add, range(96), checkpoint="saved", progress=watch)
        print("resumed", c.last_report.items_resumed, file=sys.stderr)
"""


def restart(body):
    """Kills a run once a third is saved (not with --control), runs it again, and gives what that prints."""
    import time

    with tempfile.TemporaryDirectory() as d:
        pathlib.Path(d, "job.py").write_text(HEAD + body)
        if not CONTROL:
            assert subprocess.run([sys.executable, "job.py", "kill"], cwd=d, timeout=100).returncode == -9
            time.sleep(2)
        return subprocess.run(
            [sys.executable, "job.py", "whole"], cwd=d, stdout=subprocess.PIPE, text=True, timeout=100
        ).stdout.strip()
