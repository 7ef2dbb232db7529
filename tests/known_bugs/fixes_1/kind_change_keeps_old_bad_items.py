"""After a resumed job starts again on another kind of node, `bad_items` is true of its result.

Item 1 was replaced in the first run, and succeeds when it is mapped again. With --control no node is lost.
"""

import json
import subprocess
import sys
import time

from _nodes import Nodes, finish
from _saving import CONTROL, environment, folder

SCRIPT = """
import json, operator, os, signal, sys, time, warnings
import treefold
warnings.simplefilter("ignore")

def fn(item):
    time.sleep(0.1)
    if item == 1 and time.time() < UNTIL:
        raise ValueError("the database is busy")
    return [1]

def watch(progress):
    if sys.argv[1] == "killed" and progress.items_saved:
        os.kill(os.getpid(), signal.SIGKILL)
    if sys.argv[1] == "whole" and progress.phase == "map":
        open("mapping", "w").close()

with treefold.Cluster(sys.argv[2:]) as cluster:
    options = {"on_error": lambda item, error: [0], "checkpoint": "saved", "progress": watch}
    value = cluster.map_reduce(fn, operator.add, range(96), **options)
    print(json.dumps([[at for at, each in enumerate(value) if not each], list(cluster.last_report.bad_items)]))
"""
with Nodes() as nodes, folder() as place:
    first, other = nodes.start(), nodes.start(env={"OPENBLAS_CORETYPE": "Nehalem"})
    (place / "job.py").write_text(SCRIPT.replace("UNTIL", str(until := time.time() + 10)))
    given = {"cwd": place, "env": environment(TREEFOLD_KEY=nodes.key), "stdout": subprocess.PIPE}
    assert subprocess.run([sys.executable, "job.py", "killed", first], timeout=60, **given).returncode == -9
    time.sleep(max(until - time.time(), 0))
    again = subprocess.Popen([sys.executable, "job.py", "whole", first, other], **given)
    while not (place / "mapping").exists() and again.poll() is None:
        time.sleep(0.05)
    if not CONTROL:
        nodes.kill(first)
    replaced, listed = json.loads(again.communicate(timeout=100)[0])
finish(listed == replaced, f"bad_items {listed}", f"{replaced}, which the result has")
