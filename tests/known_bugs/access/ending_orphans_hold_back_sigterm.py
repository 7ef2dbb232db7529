"""Expected: SIGTERM to `treefold run` reaches its script, whatever programs the script starts.

The loop over an `imap` starts a brief program in the background for each value, about 60 a second. With --control
it waits for each of them.
"""

import signal
import subprocess
import time

from _access_rig import CONTROL, HERE, TREEFOLD, clean_environment, verdict, wait_for

(HERE / "job.py").write_text(f"""
import os, time, treefold
for value in treefold.imap(lambda shot: shot, range(2500)):
    os.system("touch going{"" if CONTROL else " &"}")
    time.sleep(0.01)
print("the script ran to its end")
""")
slowest = 0, 0, ""
for _ in range(3):  # On a busy machine, a pause of 50 ms can let the signal through.
    (HERE / "going").unlink(missing_ok=True)
    command = [*TREEFOLD, "run", "--workers", "1", "--memory", "2GB", "job.py"]
    run = subprocess.Popen(command, env=clean_environment(), stdout=subprocess.PIPE, text=True)
    assert wait_for((HERE / "going").exists, 60)
    time.sleep(1)
    run.send_signal(signal.SIGTERM)
    began, printed = time.monotonic(), run.communicate()[0].strip()
    if (slowest := max(slowest, (time.monotonic() - began, run.returncode, printed)))[0] > 15:
        break
    time.sleep(1)
verdict(slowest[0] <= 15, "run ended {:.1f} s after SIGTERM, with status {}: {}".format(*slowest))
