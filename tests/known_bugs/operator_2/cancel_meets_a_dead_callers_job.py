"""`treefold cancel NAME` must end the only running job of that name, also after its first caller was killed.

A script is killed 8 s into its job and started again, as a requeue does. --control ends the first by Ctrl-C.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

import _nodes as nodes

JOB = """
import operator, sys, time, treefold
def fn(item):
    open("running " + sys.argv[2], "w").close()
    time.sleep(0.1)
    return 1
try:
    treefold.map_reduce(fn, operator.add, range(400), name="line 7", cluster=sys.argv[1])
except (treefold.JobCancelled, KeyboardInterrupt) as error:
    print(type(error).__name__)
"""
with nodes.workspace(), nodes.node() as node:
    Path("job.py").write_text(JOB)

    def start(label):
        job = subprocess.Popen([sys.executable, "job.py", node.address, label], stdout=subprocess.PIPE, text=True)
        assert nodes.wait_for(Path(f"running {label}").exists, 30)
        return job

    signal.signal(signal.SIGINT, signal.default_int_handler)
    first = start("first")
    time.sleep(8)
    first.send_signal(signal.SIGINT if nodes.CONTROL else signal.SIGKILL)
    first.wait()
    second = start("second")
    said = subprocess.run([*nodes.TREEFOLD, "cancel", "line 7", node.address], capture_output=True, text=True)
    second.kill() if said.returncode else None
    got = second.communicate(timeout=40)[0].strip() or said.stderr.strip()
nodes.verdict(got == "JobCancelled", got, "JobCancelled")
