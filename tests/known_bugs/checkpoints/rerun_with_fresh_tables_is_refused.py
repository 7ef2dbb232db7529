"""No fault. Each round starts its table with `rm`, and the script reads the last. It is run four times.
--control removes the table with Python."""

import pathlib
import subprocess
import sys
import tempfile

CLEAR = 'pathlib.Path("rows").unlink(missing_ok=True)' if "--control" in sys.argv else 'os.system("rm -f rows")'
JOB = f"""
import operator, os, pathlib, treefold
def fn(i):
    with open("rows", "a") as f: print(i, file=f)
    return 1
with treefold.Cluster.local(nodes=1, workers=2) as c:
    for start in (0, 100):
        {CLEAR}
        c.map_reduce(fn, operator.add, range(start, start + 48), checkpoint="saved")
print(len(set(open("rows"))))
"""
with tempfile.TemporaryDirectory() as d:
    pathlib.Path(d, "job.py").write_text(JOB)
    runs = [
        subprocess.run([sys.executable, "job.py"], cwd=d, capture_output=True, text=True, timeout=150) for _ in range(4)
    ]
print(seen := [each.stdout.strip() or each.stderr.splitlines()[-1][:30] for each in runs])
sys.exit(seen != ["48"] * 4)
