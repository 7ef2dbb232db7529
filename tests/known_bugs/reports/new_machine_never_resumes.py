"""Expected: a checkpoint resumes on a replacement spot machine that was started from the same image.

The job's own module imports matplotlib.pyplot at its top, for a function that no item calls. Each run begins with
an empty home folder, as a new machine or container does. The first is killed once it has saved 16 of its 32 items.
With --control the module does not import matplotlib.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import _reports_rig as rig

rig.isolate()
Path("survey.py").write_text(
    "import matplotlib.pyplot as plt\n" * (not rig.CONTROL)
    + """import time
import numpy as np

def migrate(shot):
    time.sleep(0.5)
    return np.full(10, float(shot))

def show(image):
    plt.plot(image)
"""
)
Path("job.py").write_text("""import operator, os, sys
import survey, treefold

def preempt(progress):
    if sys.argv[1] == "first" and progress.items_saved >= 16:
        print(progress.items_saved, flush=True)
        os._exit(9)

with treefold.Cluster.local(workers=2) as cluster:
    image = cluster.map_reduce(survey.migrate, operator.add, range(32), checkpoint="saved", progress=preempt)
    assert image[0] == 496
    print(cluster.last_report.items_resumed)
""")
home, counts = Path("home").absolute(), []
for machine in ("first", "second"):
    shutil.rmtree(home, ignore_errors=True)
    home.mkdir()
    kept = {name: value for name, value in os.environ.items() if not name.startswith(("XDG_", "MPL", "PYTHONHASHSEED"))}
    done = subprocess.run(
        [sys.executable, "job.py", machine], env=kept | {"HOME": str(home)}, capture_output=True, text=True, timeout=110
    )
    print(done.stderr.strip())
    counts.append(int(done.stdout))
saved, resumed = counts
rig.verdict(resumed >= saved, f"{saved} items were saved, and the next machine resumed {resumed}")
