"""A program that items feed through its pipe's name under /proc gets to write their rows, or the job fails.

--control feeds it through `stdin`.
"""

import functools
import pathlib
import subprocess
import sys

import treefold

IS_CONTROL = "--control" in sys.argv


@functools.cache
def loader():
    return subprocess.Popen(["sh", "-c", 'rows=$(cat); sleep 5; echo "$rows" >rows'], stdin=subprocess.PIPE, text=True)


def feed(shot):
    write = loader().stdin.write if IS_CONTROL else pathlib.Path(f"/proc/{loader().pid}/fd/0").write_text
    return write(f"{shot}\n")


(rows := pathlib.Path("rows")).touch()
with treefold.Cluster.local(1, 1) as cluster:
    try:
        cluster.map_reduce(feed, max, range(4), scratch=[loader])
    except treefold.JobError as error:
        print(error)
        sys.exit(IS_CONTROL)
got, expected = len(rows.read_text().split()), 4
print(f"got {got} rows and no error; expected {expected}")
sys.exit(got != expected)
