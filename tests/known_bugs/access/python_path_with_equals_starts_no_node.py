"""Expected: `treefold run --hosts` starts its nodes although the path of their Python has an equals sign.

Such is an environment made by `conda create -n python=3.11`, or one in a sweep's folder, `lr=0.1/`. With --control
the folder has a dash in its place. Needs root.
"""

import subprocess
import sys

from _access_rig import CONTROL, HERE, verdict
from _access_ssh import Machine, isolate, start_a_job

isolate()
Machine()
(HERE / "seconds").write_text("0")
(environment := HERE / ("python-3.11" if CONTROL else "python=3.11")).symlink_to(sys.prefix)
run = start_a_job("--python", f"{environment}/bin/python", stderr=subprocess.PIPE)
printed, messages = run.communicate(timeout=140)
verdict(printed.strip() == "28", f"status {run.returncode}: {' '.join(messages.split())}")
