"""A line that a submitted job's first task writes to a module's log outlives the caller's next line.

The module has opened the log with "w", and a library keeps it. With --control the caller writes after the job.
"""

import sys
import time
from pathlib import Path

import treefold

Path("survey.py").write_text("import warnings\nwarnings.shots_log = open('shots.log', 'w', 1)\n")
sys.path.insert(0, ".")
import survey  # noqa: E402


def migrate(shot):
    survey.warnings.shots_log.write("the item's line\n")
    while not Path("go").exists():
        time.sleep(0.01)
    return shot


with treefold.Cluster.local(1, 1) as cluster:
    job = cluster.submit(migrate, max, [0])
    while not (Path("shots.log").read_text() or job.done()):
        time.sleep(0.01)
    if "--control" in sys.argv:
        Path("go").touch()
        job.result()
    survey.warnings.shots_log.write("the caller's line\n")
    Path("go").touch()
    job.result()
assert (text := Path("shots.log").read_text()) == "the item's line\nthe caller's line\n", text
