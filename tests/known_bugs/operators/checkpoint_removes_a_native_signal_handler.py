"""C10 ("Then the script's handler runs"), L1 ("runs an unchanged script"): a script has
faulthandler.register(SIGUSR1), the usual way to ask a batch job where it is. Under `treefold run`, after one call
with checkpoint=, SIGUSR1 kills the script. --control: no checkpoint=.
"""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = f"""
import faulthandler, operator, signal, time, treefold
faulthandler.register(signal.SIGUSR1)
treefold.map_reduce(abs, operator.add, range(20), checkpoint={None if "--control" in sys.argv else "saved"!r})
print("mapped", flush=True)
time.sleep(5)
print("finished")
"""
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder), Path("s.py").write_text(SCRIPT)
    argv = [sys.executable, "-m", "treefold", "run", "--workers", "1", "s.py"]
    run = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert run.stdout.readline() == "mapped\n"
    run.send_signal(signal.SIGUSR1)
    out, errors = run.communicate(timeout=60)
print("status", run.returncode, "| the handler ran:", has_run := "most recent call first" in errors)
sys.exit(0 if has_run and out == "finished\n" else "KILLED, and its handler did not run")
