"""A run that was killed between two calls keeps its saves while a longer run of the same file ends.

With --control there is no longer run.
"""

import subprocess
import sys
from pathlib import Path

SCRIPT = """
import operator, os, sys
import treefold

with treefold.Cluster.local(1, 1) as cluster:
    for step in range(int(sys.argv[1])):
        if step == 2 and os.path.exists("kill"):
            os.remove("kill")
            os.kill(os.getpid(), 9)
        cluster.map_reduce(lambda shot: shot + step, operator.add, range(8), checkpoint="saved")
        print(cluster.last_report.items_resumed, flush=True)
"""

Path("rounds.py").write_text(SCRIPT)
Path("kill").touch()
for rounds in ["3", "3"] if "--control" in sys.argv else ["3", "5", "3"]:
    resumed = subprocess.run([sys.executable, "rounds.py", rounds], stdout=subprocess.PIPE, text=True).stdout.split()
assert resumed[:2] == ["8", "8"], resumed
