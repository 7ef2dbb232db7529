"""L1, C10: "SIGUSR1 and SIGUSR2 reach the command". One that comes while `treefold run` starts its nodes is dropped,
and the script runs on as if unwarned. The manual's batch script then sits in its trap until the limit, and is not
requeued. --control: the signal comes once the script has begun.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCRIPT = """
import operator, time, treefold
open("begun", "w").close()
treefold.map_reduce(lambda i: time.sleep(0.1) or i, operator.add, range(2000), checkpoint="saved")
"""
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder), Path("s.py").write_text(SCRIPT)
    run = subprocess.Popen(
        [sys.executable, "-m", "treefold", "run", "--workers", "1", "s.py"], stderr=subprocess.DEVNULL
    )
    is_time = (
        Path("begun").exists if "--control" in sys.argv else Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text
    )
    for _ in range(6000):
        if is_time():
            break
        time.sleep(0.005)
    run.send_signal(signal.SIGUSR1)
    try:
        print("status", run.wait(100))
    except subprocess.TimeoutExpired:
        run.kill(), run.wait(), time.sleep(2)
        sys.exit("DROPPED: the script still runs 100 s after SIGUSR1")
