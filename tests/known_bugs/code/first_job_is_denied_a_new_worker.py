"""The worker's first job imports a once-only module after another job has. --on-error: sound items are replaced.
--control: the module can be imported twice."""

import operator
import sys
import time
from pathlib import Path

from _compare import CONTROL

import treefold

sys.path.insert(0, str(Path.cwd()))
Path("config.py").write_text("GAIN = 1")
Path("solver.py").write_text(
    "from config import GAIN\nimport multiprocessing\n" + "multiprocessing.set_start_method('spawn')" * (not CONTROL)
)
__import__("config")


def gain(_):
    import solver

    return solver.GAIN


def read(shot):
    Path("begun").touch()
    if Path("ended").exists():
        return gain(shot)
    time.sleep(0.1)
    return 1


with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    job = cluster.submit(
        read, operator.add, range(300), **({"on_error": lambda *_: 0} if "--on-error" in sys.argv else {})
    )
    while not (Path("begun").exists() or job.done()):
        time.sleep(0.05)
    cluster.map_reduce(gain, max, [0])
    Path("ended").touch()
    print(got := job.exception() or job.result())
sys.exit(got != 300)
