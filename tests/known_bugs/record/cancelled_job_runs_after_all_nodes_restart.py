"""A job that was cancelled while its caller was paused stays cancelled. With --control its node does not restart."""

import signal
import subprocess
import sys
from pathlib import Path

import _record_nodes as rig

JOB = """
import operator, pathlib, sys, time, treefold
fn = lambda shot: pathlib.Path("begun").touch() or time.sleep(0.5) or shot
print(treefold.map_reduce(fn, operator.add, range(20), cluster=sys.argv[1], name="doomed", timeout=100))
"""

node = rig.Node("a")
caller = rig.spawn([sys.executable, "-c", JOB, node.address], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
assert rig.wait_for(Path("begun").exists)
caller.send_signal(signal.SIGSTOP)
subprocess.run([sys.executable, "-m", "treefold", "cancel", "doomed", node.address], check=True)
if not rig.CONTROL:
    node.kill()
    node.start()
caller.send_signal(signal.SIGCONT)
said = caller.communicate()[0].decode()
rig.verdict("JobCancelled" in said, said.splitlines()[-1])
