"""B5, B2: fn runs a shell script whose server says "ready" with SIGUSR1, as Debian's xvfb-run does. The loop ends in a
second. In a batch job the job hangs, since fn's programs are born with SIGUSR1 and SIGUSR2 ignored, and a shell
cannot trap such a signal. --control: the same with SIGALRM.
"""

import operator
import os
import subprocess
import sys

import treefold

os.environ["PBS_JOBID"] = "7"
SIGNAL = "ALRM" if "--control" in sys.argv else "USR1"
WRAPPER = f"trap : {SIGNAL}; (sleep 0.3; kill -{SIGNAL} $$; exec sleep 60) & wait; kill $!; echo $1"


def render(shot):
    return int(subprocess.check_output(["sh", "-c", WRAPPER, "sh", str(shot)]))


print("loop:", expected := sum(map(render, range(3))))
with treefold.Cluster.local(nodes=1, workers=2) as cluster:
    try:
        print("treefold:", got := cluster.map_reduce(render, operator.add, range(3), timeout=20))
    except treefold.JobTimeout as error:
        sys.exit(f"HUNG: {error}")
sys.exit(got != expected)
