"""A machine that a host file names twice must get one node, also if it is once called `localhost`.

Otherwise each of its nodes takes all of `--memory`, and by default all the machine. --control uses one name twice.
"""

import subprocess
from pathlib import Path

import _nodes as nodes

with nodes.workspace():
    Path("hosts").write_text(f"localhost\n{'localhost' if nodes.CONTROL else '127.0.0.1'}\n")
    Path("job.py").write_text("import os\nprint(len(os.environ['TREEFOLD_CLUSTER'].split(',')))\n")
    argv = [*nodes.TREEFOLD, "run", "--hosts", "hosts", "--memory", "1GB", "--workers", "1", "job.py"]
    got = int(subprocess.check_output(argv, timeout=50))
nodes.verdict(got == 1, f"{got} nodes", 1)
