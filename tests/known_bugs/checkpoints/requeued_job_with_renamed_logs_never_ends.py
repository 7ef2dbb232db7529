"""Each run is killed once it has saved 56 more of its 96 items, as by a time limit.

The script clears its logs as it starts, and files them away unread at its end. --control does not clear them.
"""

import pathlib
import subprocess
import sys
import tempfile
import time

import _restart

BODY = f"""
first = []
def watch(p):
    if p.items_saved and not first:
        first.append(p.items_saved if p.items_saved > 40 else 0)
    if first and first[0] + 56 <= p.items_saved < 96:
        os.kill(os.getpid(), signal.SIGKILL)
if {not _restart.CONTROL}:
    shutil.rmtree("logs", ignore_errors=True)
os.makedirs("logs", exist_ok=True)
def log(i):
    with open(f"logs/{{os.getpid()}}.log", "a") as file:
        print(i, file=file)
call(log)
os.rename("logs", f"logs_{{time.time()}}")
"""
with tempfile.TemporaryDirectory() as folder:
    pathlib.Path(folder, "job.py").write_text(_restart.HEAD + BODY)
    for _ in range(6):
        if not subprocess.run([sys.executable, "job.py"], cwd=folder, timeout=100).returncode:
            sys.exit(0)
        time.sleep(1.5)
sys.exit("six runs did not end the job")
