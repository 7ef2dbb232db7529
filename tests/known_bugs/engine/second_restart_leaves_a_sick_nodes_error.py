"""Without `on_error`, the only sound node is not asked after its second restart. --control: it restarts once."""

import operator
import sys
import time
import warnings
from pathlib import Path

import psutil
from _nodes import node, nodes

import treefold

warnings.simplefilter("ignore")
restarted = Path("restarted").absolute()


def fn(item):
    here = psutil.Process().parent().ppid()
    Path(f"{here}.begun").touch()
    while not restarted.exists():
        time.sleep(0.05)
    if item % 5 == 4 and here == sick_pid:
        raise FileNotFoundError(item)
    return item


sick, sick_pid = node("127.0.0.1:0"), nodes[-1].pid
sound = node("127.0.0.1:0", "--join", sick)
with treefold.Cluster(sick, min_nodes=2) as cluster:
    job = cluster.submit(fn, operator.add, range(20), timeout=120)
    for _ in range(1 if "--control" in sys.argv else 2):
        while not Path(f"{nodes[-1].pid}.begun").exists():
            assert not job.done()
            time.sleep(0.05)
        nodes[-1].kill()
        nodes[-1].wait()
        node(sound, "--join", sick)
    restarted.touch()
    assert job.result() == 190
