"""Expected: after the caller's machine loses power, a checkpointed script that is run again gives the uninterrupted
run's result.

Each item keeps its state in a file that is named after it, which is safe while two attempts never overlap. No node
has any fault. With --control the caller is only killed, so that its kernel closes the connections. It needs root.
"""

import os
import subprocess
import sys
import time

from _record_nodes import CONTROL, Host, Network, Node, kill, spawn, verdict, wait_for

SCRIPT = """
import operator, os, time
import treefold

def migrate(shot):
    with open(f"spill/shot{shot}.bin", "w+b", buffering=0) as state:
        state.write(bytes(1))
        for step in range(20):
            time.sleep(1 if shot >= 32 else 0.02)
            os.pwrite(state.fileno(), bytes([os.pread(state.fileno(), 1, 0)[0] + 1]), 0)
        return os.pread(state.fileno(), 1, 0)[0]

def progress(now):
    if now.items_saved >= 32:
        open("has_saved", "w").close()

print(treefold.map_reduce(migrate, operator.add, range(36), checkpoint="saved", progress=progress))
"""
with open("job.py", "w") as file:
    file.write(SCRIPT)
os.mkdir("spill")
network = Network()
first = Node("a", workers=4, host=Host(network))
second = Node("b", first, workers=4, host=Host(network))
os.environ |= {"TREEFOLD_CLUSTER": first.address, "TREEFOLD_MIN_NODES": "2"}

login = Host(network)
first_run = spawn([*login.enter, sys.executable, "job.py"])
assert wait_for(lambda: os.path.exists("has_saved"))
time.sleep(1)
if not CONTROL:
    login.isolate()
kill(first_run)
time.sleep(5)
again = subprocess.run([sys.executable, "job.py"], capture_output=True, text=True, timeout=180)
print(again.stderr)
verdict(
    again.stdout.strip() == "720", f"{again.stdout.strip() or 'an error'} for 720, with exit status {again.returncode}"
)
