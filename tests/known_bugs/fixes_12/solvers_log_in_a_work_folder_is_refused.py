"""A job is refused because fn sends a program's chatter to a log in its cached work folder, and does not read it.

`--control` sends it to /dev/null.
"""

import functools
import operator
import os
import subprocess
import sys
import tempfile

import treefold

CONTROL = "--control" in sys.argv


@functools.cache
def work_folder():
    return tempfile.mkdtemp(dir=root)


def solve(shot):
    with open(os.devnull if CONTROL else f"{work_folder()}/solver.log", "w") as log:
        subprocess.run(["echo", "converged"], stdout=log, check=True)
    return shot


with tempfile.TemporaryDirectory() as root, treefold.Cluster.local(workers=2) as cluster:
    solve(0)
    try:
        assert cluster.map_reduce(solve, operator.add, range(20)) == 190
    except treefold.NotSerializable as error:
        sys.exit(f"refused: {error}")
print("right")
