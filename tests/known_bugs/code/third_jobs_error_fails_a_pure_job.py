"""A pure job runs. A second imports a module in fn and succeeds. A third, which imports nothing, raises.
--cancel: the importer is cancelled. --on-error: the importer has a bad item. --control: no error."""

import operator
import os
import sys
import tempfile
import time
from pathlib import Path

import treefold

with tempfile.TemporaryDirectory() as d:
    os.chdir(d)
    sys.path.insert(0, d)
    Path("solver.py").write_text("GAIN = 1")

    def pure(i):
        Path("begun").touch()
        time.sleep(0 if Path("ended").exists() else 0.1)
        return 1

    def use(i):
        solver = __import__("solver")
        Path("used").touch()
        if "--cancel" in sys.argv:
            time.sleep(0.2)
        return solver.GAIN // (i if "--on-error" in sys.argv else 1)

    with treefold.Cluster.local(nodes=1, workers=1) as c:
        job = c.submit(pure, operator.add, range(1000))
        while not Path("begun").exists():
            time.sleep(0.05)
        if "--cancel" in sys.argv:
            j = c.submit(use, max, range(500))
            while not Path("used").exists():
                time.sleep(0.02)
            j.cancel()
        elif "--on-error" in sys.argv:
            c.map_reduce(use, max, range(3), on_error=lambda *_: 0)
        else:
            n = 1 if "--control" in sys.argv else 0
            js = [c.submit(use, max, [1]), c.submit(lambda i: 1 // i, max, [n])]
            [j.exception() for j in js]
        Path("ended").touch()
        got = job.exception() or job.result()
    os.chdir("/")
print(repr(got)[:110])
sys.exit(got != 1000)
