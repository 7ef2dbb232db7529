"""A short soak with a busy neighbour keeps every promise. Its timing varies, so it does not fail every time.

It has broken `sick_nodes_end_no_job` and `ended_jobs_are_freed`, and its neighbour can break `no_hang`.
"""

import subprocess
import sys

options = ["--minutes=2", "--seed=8000002", "--nodes=4", "--drivers=3", "--out=record"]
sys.exit(subprocess.call([sys.executable, "-m", "soak", *options]))
