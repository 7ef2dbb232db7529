"""Each round appends to one table, which the script then reads. A resumed round finds later rounds' rows too.

With --control each round has a table of its own.
"""

import subprocess
import sys
import tempfile

JOB = f"""
import os, treefold
def fn(shot):
    with open(table, "a") as rows:
        return rows.write(f"{{step}} {{shot}}\\n")
with treefold.Cluster.local(workers=2) as cluster:
    for step in range(2):
        table = f"rows{{step * {"--control" in sys.argv}}}"
        cluster.map_reduce(fn, max, range(8), checkpoint="saved")
        print(len(open(table).readlines()), flush=True)
os._exit(1)
"""
with tempfile.TemporaryDirectory() as folder:
    first, again = (subprocess.run([sys.executable, "-c", JOB], cwd=folder, capture_output=True) for _ in range(2))
assert first.stdout, first.stderr
assert again.stdout == first.stdout or b"InputChanged" in again.stderr, (first.stdout, again.stdout)
