"""B5, U5: a caller with umask 077 has fn write files. In a loop only it can read them. On a cluster that its own
account started with `treefold up` or `treefold run`, or on the embedded node after an earlier call, any account
can. --control: the nodes are started under that umask too. Needs root, for a second test account (uid 54321).
"""

import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = """
import operator, os, sys, treefold
def export(name):
    with open(name, "w") as file:
        return file.write("the client's data")
if sys.argv[1] == "embedded":
    treefold.map_reduce(abs, operator.add, [1])
os.umask(0o077)
export("loop.out")
treefold.map_reduce(export, operator.add, [sys.argv[1] + ".out"])
"""
TREEFOLD = [sys.executable, "-m", "treefold"]
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
os.umask(0o077 if "--control" in sys.argv else 0o022)
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
with tempfile.TemporaryDirectory(dir="/tmp") as folder:
    os.chmod(folder, 0o755), os.chdir(folder), Path("s.py").write_text(SCRIPT)
    subprocess.run([sys.executable, "s.py", "embedded"], check=True, timeout=60)
    subprocess.run([*TREEFOLD, "run", "--workers", "1", "s.py", "run"], check=True, timeout=60)
    with subprocess.Popen([*TREEFOLD, "up", "--workers", "1"], stdout=subprocess.PIPE, text=True) as up:
        try:
            os.environ["TREEFOLD_CLUSTER"] = up.stdout.readline().strip().split("=")[1]
            subprocess.run([sys.executable, "s.py", "up"], check=True, timeout=60, umask=0o077)
        finally:
            up.terminate()
    leaked = []
    for name in ("loop.out", "embedded.out", "run.out", "up.out"):
        read = subprocess.run(["cat", name], user=54321, group=54321, extra_groups=[], capture_output=True, text=True)
        print(name, oct(os.stat(name).st_mode & 0o777), "| another account gets:", read.stdout or read.stderr.strip())
        leaked += [name] * bool(read.stdout)
sys.exit(f"LEAKED: {leaked}" if leaked else 0)
