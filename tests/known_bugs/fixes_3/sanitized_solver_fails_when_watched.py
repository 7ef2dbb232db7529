"""A solver built with -fsanitize=address must run under checkpoint= as without. --control has no checkpoint."""

import operator
import subprocess
import sys

import treefold

source = '#include <stdio.h>\nint main() { puts("3"); }'
subprocess.run(["gcc", "-fsanitize=address", "-xc", "-", "-o", "solver"], input=source, text=True, check=True)
options = {} if "--control" in sys.argv else {"checkpoint": "saved"}
with treefold.Cluster.local(nodes=1, workers=1, memory="1GB") as cluster:
    got = cluster.map_reduce(lambda _: int(subprocess.check_output("./solver")), operator.add, range(4), **options)
print(f"got {got}; expected 12")
sys.exit(got != 12)
