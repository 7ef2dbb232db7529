"""Expected: the node of a broken ssh login is started again, also when the launcher's messages cannot be written.

The reader of `treefold run`'s standard error goes after the first line, as a killed `tee` does. A full disk has the
same effect. Then the login breaks. With --control the reader stays. Needs root.
"""

import subprocess

from _access_rig import CONTROL, HERE, verdict
from _access_ssh import Machine, isolate, login_of, start_a_job

isolate()
Machine()
(HERE / "seconds").write_text("1")
run = start_a_job(stderr=subprocess.PIPE)
run.stderr.readline()
if not CONTROL:
    run.stderr.close()
login_of(run).kill()
printed = run.stdout.read().strip()
run.wait()
verdict(printed == "28", f"the job gave {printed} for 28")
