"""A library reads only GEOMETRY, and a restart with another GEO starts afresh. --control: GEO stays the same."""

import os
import subprocess
import sys
from pathlib import Path

JOB = """
import ctypes, operator, treefold

with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    cluster.map_reduce(lambda shot: ctypes.CDLL("./kernel.so").f(), operator.add, range(4), checkpoint="saved")
    print(cluster.last_report.items_resumed)
"""

Path("job.py").write_text(JOB)
Path("kernel.c").write_text('#include <stdlib.h>\nint f(void) { return !getenv("GEOMETRY"); }')
subprocess.run(["cc", "-shared", "-fPIC", "kernel.c", "-o", "kernel.so"], check=True)
for value, resumed in ("1", 0), ("1" if "--control" in sys.argv else "2", 4):
    assert int(subprocess.check_output([sys.executable, "job.py"], env=os.environ | {"GEO": value})) == resumed
