"""A job fails if a program that its items have fed, and left open, ends with an error and without their rows.

--control gives the program a file that has room.
"""

import functools
import pathlib
import subprocess
import sys

import treefold

TARGET = "rows" if "--control" in sys.argv else "/dev/full"


@functools.cache
def sorter():
    return subprocess.Popen(["sort", "-o", TARGET], stdin=subprocess.PIPE, text=True)


(rows := pathlib.Path("rows")).touch()
with treefold.Cluster.local(1, 1) as cluster:
    try:
        cluster.map_reduce(lambda shot: sorter().stdin.write(f"{shot}\n"), max, range(4), scratch=[sorter])
    except treefold.JobError as error:
        print(error)
        sys.exit(TARGET == "rows")
got, expected = len(rows.read_text().split()), 4
print(f"got {got} rows and no error; expected {expected}")
sys.exit(got != expected)
