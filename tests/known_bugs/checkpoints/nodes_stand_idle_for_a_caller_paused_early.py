"""Nodes must go on while the caller is paused, even just after the first item. --control: after 64 saved items."""

import os
import signal
import subprocess
import sys
import time

from _saving import CONTROL, folder, verdict

JOB = f"""
import operator, os, signal, time, treefold

def fn(shot, caller=os.getpid()):
    if shot == 1 and {not CONTROL}:
        os.kill(caller, signal.SIGSTOP)
    time.sleep(0.2)
    return open(f"mapped/{{shot}}", "w").close() or 1

def watch(progress):
    if progress.items_saved >= 64:
        os.kill(os.getpid(), signal.SIGSTOP)

with treefold.Cluster.local(nodes=2, workers=2) as cluster:
    cluster.map_reduce(fn, operator.add, range(512), checkpoint="saved", progress=watch)
"""
with folder() as place:
    (place / "mapped").mkdir()
    (place / "job.py").write_text(JOB)
    with subprocess.Popen([sys.executable, "job.py"], cwd=place) as caller:
        os.waitpid(caller.pid, os.WUNTRACED)
        time.sleep(40)
        count = len(os.listdir(place / "mapped"))
        caller.send_signal(signal.SIGKILL)
verdict([f"only {count} of 512 items were mapped"] * (count < 256), f"{count} items were mapped")
